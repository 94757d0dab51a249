# The new snapshots after an upgrade fill an agent's volume

**Found by** a model that tested the upgrade of an agent from 0.4.0.

**Symptom.** Without room for a second copy of the records, the agent stalled, and backed up no new write.

**Cause.** The renewal stores a snapshot of each customer beside the old history, and ran until the volume was full.

**Fix.** It starts a customer's snapshot only if an eighth of the repository's size stays free, and otherwise tries again after a minute. The agent follows the feed meanwhile.

**Cost.** On such a volume the states stay unproven until it grows, or until expired copies have made room for all snapshots.

**Test.** `BackupHistoryTest.renewalLeavesRoomForNewChanges` fails without the fix.
