# A restore dropped an idempotency key that the other replicas could read

**Found by** a model that tested suspected gaps of the promises.

**Symptom.** One record was damaged on all replicas, and a payment's result only on the home replica. After `customer restore --yes`, the retry paid again.

**Cause.** Only the leader salvaged results.

**Fix.** A leader that cannot read all asks the other replicas for their salvage at the same sequence number (`PeerSalvage`), and answers `unavailable` meanwhile.
It takes the first complete one, which needs no confirmation, or else the union of all. The next change of the customer drops the replies.

**Cost.** Two peer messages of feature level 2. Such a restore takes one more attempt, and waits for a replica that is down unless another has all keys.
The leader holds up to 8 MiB per peer until the customer's next change.

**Tests.** `DamageRepairTest.restoreKeepsKeyThatOnlyTheOtherReplicasCanRead` and `restoreJoinsKeysOfAllReplicas`.
