# A node with a full disk ignored a revocation

**Found by** a model that tested the disks.

**Symptom.** 30 s after `cert revoke`, the node with the full volume still read and wrote for the revoked user.

**Cause.** `TopologyHolder` uses a map only once it is durable, and dropped the whole map when the write failed.

**Fix.** Certificates are checked against the newest map in memory, which is merged before the write is queued. That also
covers a hung disk, removed nodes and replaced regions. Replicas still follow only durable maps. After a restart, the first
exchange of maps brings the revocations back.

**Tests.** `RevocationTest.aNodeThatCannotStoreTheMapRefusesARevokedUser`.

**A race in the test.** Its restart once admitted the user. A second model reproduced the cause: the node had read the revocation from the catalog
before either peer, and restarted within the second that they may lag. The test now restarts it once the peers have the map.
