# A restarted peer forgot the later state of a disk

**Found by** a model that tested the recovery. A model that reviewed the code found the second cause, and one that tested the core
reproduced it.

**Symptom.** A peer replicated for 5 s after another node's snapshot, and restarted. It then accepted that node's rollback, and
acknowledged writes were lost.

**Cause.** A peer stored the position only at a new session and at a checkpoint mark. It also answered a recovering replica's term
query before its record of that disk was durable.

**Fix.** A changed position is stored at once, and then at most every 100 ms. A term reply waits for the sync. A plain timer would
make idle peers sync for ever, because storing a position raises one's own. So records about other disks do not raise the position
that a shard reports (`Durability.appendUnreported`); this replaces the witnesses' own rule for that.

**Tests.** `RollbackDetectionTest.restartedPeerRemembersLaterState`, `ReplacedDiskTest.newDiskRecoversOnlyOnceEveryPeerHasStoredItsId`.

**Cost.** Up to ten small records per second and peer. A crash still forgets the last 100 ms.
