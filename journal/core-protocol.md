# Decisions in the protocol core

These were settled by reasoning before the first run, so they have no numbers of their own. Bugs that testing found in
them are in `bugs.md`.

## Shards instead of a shared node

**Problem.** The starting design had one log and one heartbeat per node, and one event loop per core. Every write would
cross threads twice.

**Choice.** A node is N independent shards, and shard i talks only to shard i. Nothing on the request path is shared. It
costs N heartbeats per node pair and N syncs per node, and it fixes N for the cluster. A stalled loop loses only its own
leases, with no extra detection.

## Claims in heartbeats instead of support epochs

**Problem.** With a per-node support epoch, each group must record which epoch acknowledged its term, re-announce after
every lapse, and withdraw reliably over a lossy link while idle.

**Choice.** A shard has about a dozen groups, so the heartbeat simply lists them. The reply binds support to (group,
term), withdrawal is the absence of a claim, and the same round serves as the quorum read. A heartbeat grows by about 15
bytes per led group. This would be wrong for thousands of groups per shard.

## Erasing the log by truncation instead of in place

**Problem.** Zeroing a customer's payloads in the write-ahead log needs an index from customer to offsets, a checksum per
payload and a durable intent.

**Choice.** Log segments have to be zeroed before reuse anyway, so an erasure just starts a checkpoint and truncates. The
obstacle was that one group without a quorum would pin old segments; a checkpoint therefore copies unapplied entries
forward. All erasures of 900 ms share a cycle, and the cycle runs inside the 2 s residence window that `done` must wait
out regardless. The cost is a checkpoint about every second while moves run.

**Wrong first idea.** Scrub entries whose sequence number is below the tombstone's. A deposed leader can hold
uncommitted entries with higher sequence numbers. The second idea, a local erasure counter, failed for an uncommitted
first chunk, which raises the counter to the same value as the abort that follows. The move attempt number works as the
generation in both cases.

## The holder waits out the residence window

The leader could start the 2 s when the last holder reports that it applied the commit. But a holder can report, crash
before its checkpoint, and confirm residence again from its old state. Letting each holder wait before it signs makes the
statement cover both facts, in one message.

## Thaw instead of abort

A cutover that exceeds its time could abort the move. Then every region loss would abort the moves in flight, and the
caller would have to ask again. A thaw returns to `copying`, keeps the stream, and doubles as the throttle for a customer
who writes faster than the copy.

## Unanimous elections

Recovery "with both other replicas" through a leader deadlocks when two or three disks are distrusted at once, which is
exactly what happens when freshly initialized directories are copied to their hosts. A distrusted replica therefore votes,
but its vote counts only if all three agree.

## Protobuf messages as the core's types

There is no second set of hand-written message classes and no hand-written decoder in the core. The price is allocation on
the hot path, and that a generated `toString` prints contents: no message is ever logged, and the simulator searches
every log line for markers.
