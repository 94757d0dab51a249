# Routing and simulating a map that changes

The bugs that the simulator found are in [bugs.md](bugs.md).

## How a client learns a new map

| Option | Outcome |
|---|---|
| Read the catalog | Rejected: a client must work while the catalog is down, and role `app` cannot read it. |
| Fetch from the node whose redirect names a higher version | Kept. While the fetch runs, that node relays, so a leader on an unknown node costs no wait. |
| Ask other nodes when no known replica answers | Kept, with backoff from 250 ms to 4 s. |
| Refresh an idle client every 60 s | Failed in 2 of 8,000 seeds: all three known nodes were removed in between. |
| Ask every 4 s, and transfer the map only if it is newer | Kept. A client that is paused while every node in its map is removed must still be restarted. |

## Wrong guesses

- The first model spread a jurisdiction's own map only through its catalog. Seed 343 deadlocked: a voter refused the frames
  of a new voter that its map lacked, so the catalog's group had no quorum, so the voter got no map. The server's
  handshakes spread the own map too, and that is necessary, not an optimization.
- Retaining the log only during a merge was not enough. With 442 retained bytes and 2% loss, each lost frame started
  another merge of 4 s (seed 65). A follower that makes progress now keeps at least 1 MiB alive. Merges still finish in
  89% of the seeds.

## Faults of the simulated operator, not of the product

- It made one edit per second, so after a long outage its backlog outlasted the 60 s limit (seeds 18287, 23684). It now
  makes the same edits without a pause.
- It cut the power of a removed node. A client whose map was under 4 s old then waited 400 ms for that silent node, in 1
  of 40 runs of `PlannedChangeTest`. A removed node's process is now stopped, which resets its connections.

## A limit

A move is never cancelled, and a node is never listed twice in a partition. If a move's target is destroyed and the
region's only other active node is the source, the move waits for a third node (seed 323). Cancelling would let a group
go back to a lower replica id, and the rule that makes any old report safe to act on is that these ids only rise.
