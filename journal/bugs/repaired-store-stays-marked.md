# A repaired store was distrusted again at the next start

**Found by** the simulator: seed 16673 at commit `fc4a5db3`.

**Symptom.** A node lost its store's files, recovered and led groups. After a power loss it had to recover again. A second node lost its state
meanwhile, so the jurisdiction needed `region recover` although it had been healthy between the two losses.

**Cause.** A checkpoint removes a store's damage marker, and the first purge after a damaged start requests one. `Purger` decided that in its constructor.
[A store behind its log](store-behind-log.md) is marked only later, by the replay. If the log had all entries, no merge requested a checkpoint either.

**Fix.** Each purge checks the store itself. The two other callers of `isDamaged` run after the replay.

**Test.** `StoreBehindLogTest.repairedStoreOfIdleNodeIsTrustedAfterRestart`.

**Cost.** One checkpoint after such a start.
