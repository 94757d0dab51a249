# A later restore made an undone payment replay its success

**Found by** a model that tested the fixes of restores. No release had this path.

**Symptom.** A restore undid a payment whose first part only reads. After two more restores to a time after the first, its repeat was `replayed`, although no balance had it.

**Cause.** A restore omitted undone results, but sent every marker, and the node stored an undone one again with the restore's version.

**Fix.** `BackupResults` omits undone markers like undone results.

**Test.** `BackupResultsTest`.
