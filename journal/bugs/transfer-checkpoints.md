# Checkpoints did not identify their run

**Found by** models that tested the operator's tools.

**Symptom.** Two overlapping runs of one `export` corrupted the published file. A checkpoint of 0 bytes let an export truncate another export's partial file. With a finished checkpoint, `export` and `import` reported every record and transferred none.

**Cause.** Nothing was locked, an empty output matches every checksum, and a checkpoint did not record the end of its run.

**Fix.** The checkpoint and the partial file are locked. The checkpoint stores the output's path and whether the run has finished. The summary counts earlier runs separately.

**Test.** `ImportExportIT.refusesCheckpointThatAnotherProcessUses`, `emptyCheckpointDoesNotOverwriteAnotherPartialFile` and `exportModifiesOnlyTheFileThatItsCheckpointDescribes`, which had asserted the stale success; `ImporterTest.continuesFinishedCheckpointOnlyWithAppendedLines`.

**Cost.** Checkpoints have format version 3; older ones still resume. An empty lock file stays beside each checkpoint.
