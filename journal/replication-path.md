# Replication without objects

## Problem

A write took 70 to 80 µs of shard time over its three replicas, against a budget of 20. A follower decoded each entry into
objects and encoded it again for the log, every append and acknowledgement was a tree of messages, each flush visited every
group, and each cutover scanned the whole retained log.

## Options

Only the chosen ones were built, except where a commit is named.

| Question | Rejected | Chosen |
|---|---|---|
| The retained bytes | One growing array per group. Growth copies it on the shard's thread, and moves bytes that views point at. | A ring of 32 KiB chunks, with spares in proportion to recent demand. |
| Terms and addresses | A `long[]` ring that doubles (`5e111ac`). With a backlog of 250,000 entries, a doubling allocates 25 MB. | Rows of 64 bytes in a second ring of chunks. |
| A customer's entries | A hash map, from which compaction must remove every entry. | A chain per bucket that ends at the base. A split gives both halves the old chain, so nothing is rehashed. |
| Zeroing | Every removed byte (`5e111ac`). A dropped backlog has hundreds of MB. | Chunks that are reused, and scrubbed entries. |
| Appends and replies | New classes, or a flatter wire format. | Reused protobuf builders as mutable fields, with a codec of 80 lines. The encoding is unchanged. |
| Checking a frame first | A pool of decoded messages. | Two passes over the bytes. Messages that become objects are parsed once. |
| The far follower | Sending to it every few milliseconds. That saves nothing during an outage, which bounds the load. | |

Raft now merges holders, rewrites its log for a checkpoint and keeps a restarted replica's promise by itself.
`RaftLog` and `PersistentState` are no longer public.

## Measurements

`5e111ac` and its parent, alternately, on an 8-core virtual machine: one jurisdiction of `bank` at 60,000 operations/s with
30,000 customers. Replication is the profile's samples in proposing, peer frames, Raft's flush and compaction, without applying.

| | Parent | `5e111ac` |
|---|---|---|
| Replication, µs per write over three replicas | 25.8, 26.1 | 22.5, 22.7 |
| Whole write, µs | 64, 70 | 71, 70 |
| Allocation per operation, KB | 11.7, 11.4 | 11.3, 11.0 |

**By itself the change gains 13% of replication, and nothing measurable of a whole write.** We had expected far more. That
commit still decoded each entry to apply it; its use is that evaluation and applying could then work on the same bytes.

With those changes too, at 120,000 operations/s on another machine, replication took 15 µs per write in one profile, and a
whole write 42 to 43 µs in two runs of nine nodes. So the budget is missed by a factor of two. The profile is flat: parsing
is about a quarter, and the rest is spread over small methods that each touch a few objects of one group. A shard's 18 groups
get about one entry each per cycle, so we take these for cache misses that no batch amortizes; we did not count misses.
Fewer partitions per shard should help, and were not measured.
