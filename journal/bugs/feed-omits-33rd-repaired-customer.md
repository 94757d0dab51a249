# The feed never sends the 33rd repaired customer

**Found by** a model that tested the documented limits.

**Symptom.** 40 customers were damaged on all replicas while a reader took its snapshot. After their repair, 8 never got one.

**Cause.** A repair commits nothing, so a cursor lists the customers whose snapshot is postponed. It dropped those beyond 32.

**Fix.** The cursor names each partition with a dropped customer, and each window counts the partition's damaged customers. Once those fit into the list, the reader repeats the partition's snapshots as of its
position. An agent searches its own headers then. Stopping the feed at a full list was rejected by reasoning: it would delay every intact customer of the range.

**Cost.** One more snapshot of such a partition. A repaired customer waits while more than 32 others stay damaged.

**Test.** `FeedTest.sendsMorePostponedSnapshotsThanCursorLists` fails without the fix. The agent's search has no test of this trigger.
