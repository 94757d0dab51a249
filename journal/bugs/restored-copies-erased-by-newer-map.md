# A newer map erased the last copies

**Found by.** A model that tested recovery on real processes.

**Symptom.** Replicas moved after the copies were taken, and then all disks were lost. The restored nodes erased their replicas as
soon as any node gave them the newer map, before any command. No customer was served again.

**Cause.** `ReplicaLifecycle` erased a replica that the map no longer listed, at a change of the map and during replay.

**Fix.** Such a replica stays open until a listed one confirms that all three groups serve without it (`Departures`). The rule
also covers trusted disks, since a node that was down while its replicas were rebuilt can have the last copy too. A log
record precedes the erasure, or a restart could open the logs beside a half-erased store.

**Test.** `RecoveryAfterNodeChangeTest.keepsRestoredCopiesThatNewerMapDoesNotList`.

**Cost.** Two peer messages and one log record. The erasure of a moved replica waits for a round trip and a sync, and for as
long as its partition does not serve.
