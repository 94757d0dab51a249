# Slow syncs prevented elections and handovers

**Found by** a model that saw almost no request succeed with one region down and flushes of 550 ms.

**Symptom.** In the simulator, with records durable after up to 1.1 s, writes still failed 10 s after a region had stopped. After its return,
the home had 2 of its 7 groups after 30 s. A first test with 550 ms passed, because it left out the wait for the sync that is already running.

**Cause.** A vote waits for a sync at each end, but its timeout was 0.5 to 1 s, and that of a handover 150 ms. A disk counts as stalled only at 2 s.

**Fix.** A shard measures its syncs, and reports those from 100 ms on in its heartbeat replies. Both timeouts grow by twice the sum of both ends.
The votes for a learner, or during a change of voters, keep their timeout: a voter that loses its disk relies on their expiry.

**Test.** `SlowDiskTest`.

**Cost.** With slow disks, a handover pauses the group's writes for several syncs.

## Syncs above 2 s

A replica whose log counted as stalled neither campaigned nor granted a pre-vote. With syncs of 2.5 s in both survivors, the lost region's groups got no leader.

A stalled replica now takes part after 2 s without a leader, so healthy replicas still win first. The measured sync time is capped at 10 s instead of 2 s.
An unhealthy peer's sync time lengthens the timeouts only if no peer is healthy: when it always counted, one hung disk delayed the healthy replicas' election.
`SlowDiskTest.survivorsElectLeadersWhileSyncsExceedTheStallTime` shows it.
