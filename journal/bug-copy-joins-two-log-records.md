# Open: a copy that spans a restart can have a log record that does not decode

**Found by** the simulator's `NON_ATOMIC_COPY`, in one seed of several thousand.

**Symptom.** The node refuses to start on the copy: "a write-ahead log record with a valid checksum does not decode".

**Cause**, inferred from the trace. The files were copied before and after a restart, which rewrote the log's tail. Checksums cover
sectors, so two segment files can each have a valid half of different records.

**Why it is open.** Dropping the rest of the log there could destroy the last copy if a defect wrote such a record on all replicas.
A checksum per record would tell the two apart, and there was no time for it. An empty disk repairs the node.

**Test.** `StoreBehindLogTest.copyWithUndecodableLogRecordRecovers`, which is expected to fail.
