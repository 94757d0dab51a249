# A replica move never ended after it had been reverted

**Found by** simulator seed 4300 of 5,000 at `2c8189dd`.

**Symptom.** The catalog's partition kept five listed replicas, and a drain did not finish. No request failed.

**Cause.** A move was reverted while its target was down, although the target already voted in two of the three groups. The target returned, and the
balancer listed it again. Its new replica cannot open until the old one has been replaced. Only the next newest replica could do that, and its node was removed.

**Fix.** In that state, any listed replica of the region that is ready takes the vote.

**Test.** The Raft script `voter_is_replaced_by_older_replica_if_newer_is_down`.
