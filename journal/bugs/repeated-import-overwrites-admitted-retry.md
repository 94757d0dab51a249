# The repeat of an interrupted import overwrites acknowledged writes

**Found by** a model that tested [the previous fix](import-overwrites-admitted-retry.md).

**Symptom.** An import finished eight customers, and each accepted a keyed credit. The command was killed and repeated, and all eight had their imported balances again. The credits' repeats replayed success.

**Cause.** A customer is served once its own lines are written, but the checkpoint passes those lines up to three windows later. The repeat writes them again.

**Fix.** See [Repeating an import](../import-receipts.md).

**Test.** `ImportExportIT.repeatedImportKeepsRetryThatFirstRunHasAdmitted` and `repeatedImportUndoesNoPutDeleteOrRehome`.
