# Unfinished moves filled the heap while a region was down

**Found by** a model that examined leads from reading the code.

**Symptom.** With one region down and heaps of 192 MiB, a client erased customers for 100 s. At 18,600 unfinished erasures, a
node had 123 MiB of live objects and used 186 MiB. In another run, elections began at about 14,000, and almost no further
erasure started. No node exited in that time.

**Cause.** A leader keeps about 4 KB for each unfinished move, and no move finishes while a holder is down. Only the moves
that waited for their copy were limited.

**Fix.** A shard refuses new moves and erasures as `overloaded` once the unfinished ones take as much memory as its retained
log. The moves that it inherits in a takeover can exceed that limit.

**Tests.** `UnfinishedMoveLimitTest`.

**Cost.** A long outage of a region eventually stops new moves and erasures: at 4,096 per shard with the smallest heap, and
16,384 with 768 MiB per shard.
