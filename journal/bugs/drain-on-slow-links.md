# A drain failed writes on slow links

**Found by** a model that tested replication.

**Symptom.** On links of 10 Mbit/s, 3 to 217 writes per drain ended as `outcome_unknown`, seconds after a merge.

**Cause.** The entries that follow a merge went over the replication connection with a window of 4 MiB, which is 3.3 s
of such a link. The acknowledgements for the groups that the new node already led waited behind them.

**Fix.** `Replicator` sends an unpaced backlog above 1 MiB on the bulk connection. A first version sent its last MiB on
the replication connection, which cost a round trip and changed the trace of a Raft script. A first test with one
customer did not show the bug: it needs writes in several partitions and homes.

**Test.** `DrainTest.drainOverSlowLinksFailsNoWrite`.

**Cost.** Such a backlog shares its connection with copies. The effect on fast links was not measured.

## Above half of a link

A copy took half of a link. With writes at 60% of each link, their latency grew for 30 s, and 11 failed in
the simulator even with the fix. The test therefore has 45%, at which it also fails without the fix. At 75% no write failed
in one run.

A later series had one run per load. No write failed at 56%, and 1 to 12 did at each of 60, 64, 68, 72, 76 and 80%. At 84 and 88%,
writes failed before the drain. `DrainTest.drainFailsNoWriteAboveHalfOfLinkBandwidth` has seven loads,
because the outcome at one load depends on the simulator's schedule.

A model that tested this fix confirmed it on real processes, with one run per load: 93 of 4,500 writes timed out at 60%, and 174 of
3,674 at 70%. Neither drain finished within its run. The inferred cause is that replication had no priority over copies on a link.

**Fix.** Copies and bulk backlogs to a region pause while the replication connection to it is slow, unless a quorum needs them. A
priority among one shard's connections was rejected, because other shards and the drained node share the link. Pausing only copies passed
at 72 and 70%, and failed at 68%: the backlog after a merge kept 4 MiB in flight. On a slow link it now has one chunk in flight.

**Cost.** A drain or a catch-up on a loaded, slow link gets only the bandwidth that the writes leave.

## Heartbeats used up the rest of the link

After unrelated changes, 3 writes failed at 70%. The first guess was that the pause came too late. But a trace showed a growing queue
between two nodes that exchanged no copy. The test scales values and links by 32, and not heartbeats. At 70% without any drain, that
latency grew too, once heartbeats rose from about 190 to 214 bytes: indexes above 127 take a second byte, and a follower that lagged
because of the queue got a redundant index in each claim, which kept the queue. The simulator amplifies this. It gives each busy
connection a whole share of a 10 ms step, here 195 bytes, however little that uses.

**Fix.** Claims and their replies carry the redundant and the applied index only on request, which a follower makes while it merges or has
detached changes. The replicated index is an offset from the commit index. Sampled heartbeats now have at most 184 bytes, also on a congested link.

**Cost.** Claims have other fields, within version 4 of the node connections. A merging follower gets its first redundant index up to three heartbeats later.

The slowest write took 1.3 to 2.1 s at the test's seven loads, and 1.8 and 1.9 s with another seed at 70 and 72%; the timeout is 4.5 s.
Those drains took 205 to 426 s, and 1,110 and 918 s, since the writes and heartbeats leave almost no bandwidth.

## Handovers failed on the congested link

After unrelated changes, the test failed again at single loads. Traces showed three causes:

| Cause | Fix |
|---|---|
| The successor was still catching up in another partition, so the drained leader handed over to another region, whose links then carried more writes. | A healthy leader waits up to 15 s for the home replica. |
| The drained node's own connections were idle, so it won the group back before the successor's votes arrived: over 25 times in one trace. | It does not campaign for 1 s. |
| Votes waited behind appends for longer than a campaign may last. | Votes use the heartbeats' connection. |

With only the first two, 19 of the 20 loads from 58 to 77% passed. With all three, all 20 did, and 137 of 140 handovers succeeded at the first attempt.
A first version of the second fix never shortened any postponement, which delayed the election after a leader's withdrawal.

## A field of three bytes

The answer of a bootstrap's witness, in every heartbeat reply, made the test fail again. It is now sent only within a region, where it is read, and all seven loads pass.
