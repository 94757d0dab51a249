# A hung data volume went unreported under a light load

**Found by** a model that tested the core's storage, with a separate `wal_directory`.

**Symptom.** `status` showed no problem until writes backed up. A catalog leader with such a volume stayed the balancer, and could store no map.

**Cause.** Only the log's syncs and the size of the unsaved changes were watched.

**Fix.** A shard whose store has executed one background step for 20 s is `slow`, and hands its groups over like one with slow checkpoints. A checkpoint starts at most 60 s after a change.

**Tests.** In `LogSizeTest`, `statusReportsHungStoreUnderLightLoad` and `nodeWithHungStoreHandsTheBalancerOver` failed without the fix.

**Cost.** None measured. No format changes.
