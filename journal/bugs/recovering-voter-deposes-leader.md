# A recovering voter deposes the only possible leader during a stall

**Found by** a model that tested stalled disks on real processes.

**Symptom.** One region had lost its disk and the log of a second was stalled. Reads and replays succeeded until the first region started on an
empty disk. Then 18 of 18 groups lost their leader until the stall ended. No write was lost.

**Cause.** A follower counts every reachable voter in `needs_leader_for_quorum`, and the leader counted every reachable one as writable.
A recovering voter counts for neither quorum, and its recovery waits for the stalled log.

**Fix.** The leader regards a reachable follower as recovering if that has withheld its support, or has given none since it was unreachable.
During a stall it leaves such a voter out of both quorums. A leader whose own log is stalled steps down only 2 s after it was last needed,
because its follower can reach the returning voter first. Without a reported stall, no decision changes.

**Failed attempt.** With only the claim replies, the 6 groups of the stalled node still lost their leader on real processes: a node is reachable
before it answers claims.

**Tests.** `StalledQuorumTest.recoveringVoterDoesNotDeposeTheOnlyPossibleLeader` and `idleGroupRefusesWritesWithOneStalledAndOneRecoveringFollower`
failed without the fix.

**Cost.** When an intact third region returns, a stalled leader steps down 2 s later, and admits writes meanwhile. By reading, a leader still steps
down if only its follower can reach the recovering voter.
