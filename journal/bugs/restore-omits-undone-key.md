# A restore brought back a lost transfer without its undone key

**Found by** a model that tested upgrades and backups. A restore had undone only the first part of a transfer, which read and had the key. A recovery lost the transfer and that restore.
After a restore of all three customers, the retry paid again.

**Cause.** The command omitted every result that the backup marked as undone, because the nodes gave each restored result a new version, which would have put it in effect. Such a key still guards the other parts,
and without it any undone write could run again.

**Fix.** The command sends those results too, and the nodes store a missing one with its original version, which the restored history marks as undone. That change ends the customer's deltas,
which select by version, so a lagging replica copies it whole.

**Tests.** `RestoredKeyTest.bringsBackLostKeyAsUndone` for the nodes, and `BackupResultsTest` for the command.
