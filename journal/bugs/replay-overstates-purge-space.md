# A restart committed a purge that waited for the node's space

**Found by** a model that tested the check of a purge's disk space, in one of two inspected runs on real processes.

**Symptom.** A purge waited for one node's space. That node restarted, the purge committed, and the node's rewrite then waited for space.

**Cause.** The reported space excludes twice the store's unsaved changes. After a start those are unapplied entries of the log, so the first heartbeats reported too much.
The simulator shows this cause. That it was also the one of the real run is inferred.

**Fix.** `ShardHealth` also subtracts twice the size of the entries that the replay has not applied, and reports no space before it has measured them.

**Cost.** The commit of a large purge can wait for a replay, and for a node that dies before its first tick.

**Test.** `PurgeSpaceTest.restartOfReplicaWithUnsavedChangesDoesNotCommitThePurge` failed without the fix.
