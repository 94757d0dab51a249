# `import` wrote the record of a line that it reported as rejected

**Found by** a model that read the import code, and then shown on a local cluster.

**Symptom.** A line had a record and `"pinned": true`, and its customer was being moved. The line was rejected as
`move_in_progress`, but its value had replaced the stored one.

**Cause.** `BatchWriter` wrote the records and then pinned the customer. A move that is copying accepts writes and refuses re-homes.

**Fix.** It pins first. Lines that `export` writes were not affected, because their pin has a line of its own.

**Test.** `CommandOutcomeIT.importWritesNoRecordOfLineWhosePinIsRefused`.

**Cost.** None.
