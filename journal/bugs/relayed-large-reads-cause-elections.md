# Relayed large reads still cause elections

**Open.** Found by a rerun of the script for [an earlier fix](one-caller-stalls-shard.md).

**Symptom.** A client that cannot reach the leader keeps 1,000 reads of 4 MiB open through another replica. The leader's link dropped 700 to 1,400 frames per run. It lost 20 to 39 leaderships in three runs on 4 or 8 shared cores,
and none in one run on 8 nearly idle cores. Release 0.4.0 lost 26 in its one run. Another customer's slowest write took 95 to 229 ms.

**Cause.** Not diagnosed. `RequestHandler.receiveRelayedRequest` bounds no response by the link's queue.

**Attempt and test.** None, for lack of time.
