# A copy that spans a restart joined two log records

**Found by** the simulator's `NON_ATOMIC_COPY`, in one seed of several thousand.

**Symptom.** The node refused to start on the copy: "a write-ahead log record with a valid checksum does not decode".

**Cause.** The files were copied before and after a restart, which rewrote the log's tail. Checksums covered only
sectors, so two segment files could each have a valid half of different records. A joined record that decoded, or a join
between two records, replayed without any error.

**Fix.** Each block stores a chain checksum of all earlier blocks, without the bytes that a purge overwrites. An open ends the log
where the chain breaks, and reports damage, so the node keeps the prefix and recovers from its peers.

Skipping records that do not decode was rejected: it misses the joins that do, and would hide a defect that writes such a record on
all replicas. A header of 6 bytes per block worked, but changed every size in the log. The ordinal of a sector had 11 unused bits.

**Tests.** `SegmentedLogTest.copyThatJoinsSegmentsOfTwoRunsIsReportedAsDamage`, and
`StoreBehindLogTest.copyWithUndecodableLogRecordRecovers`. The latter used to append an invalid record, as only a defect would.
It now joins two valid ones.

**Cost.** Part of log format 5, and one more checksum over the record headers, which was not measured. Blocks of format 4 have no chain.
