# Refused transactions made the restore of a group fail

**Found by** a model that tested the [restore of groups](interrupted-restore-halves-transfer.md), whose regression it was.

**Symptom.** Beside read-only transactions, and without any writer, `backup restore` failed with "has been written since the preview", and left the other members refused.

**Cause.** An unfinished member refuses its part, which aborts the part of a member who is not restored yet. An abort raises the version, which the restore compared.

**Fix.** If the version is higher, the node follows the customer's journal back to the expected one, and accepts the restore if it finds no write (`WriteDetector`). After a prompt, the command leaves that check to the node too.

**Test.** `RestoreConsistencyTest.restoreOfMemberFailsOnlyAfterWrite`.

**Cost.** Up to 1,000 lookups in one step. Beyond that, and on a node of 0.4.0, the restore fails as before.
