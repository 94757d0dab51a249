# One damaged record in a backup drops the customer's whole history (partly open)

**Found by** a model that tested the disclosed limits of backups.

**Symptom.** After one flipped bit in an old value, no earlier time of that customer could be read.

**Cause.** The store refuses all reads of a damaged customer, and the repair erased the history before it stored a new snapshot.

**Fix.** Before the repair, `HistorySalvager` copies the readable records into the next generation. An extent's metadata has the first key of each block, which bounds what a damaged one had.
If both bounds are versions of one key, only the times from the oldest of them to the key's next readable version need them. `LostVersions` splits each chain around those times, so they are an ordinary gap,
and no format changes. A damaged history gets no further changes, so it has no holes.

**Still open.** A block of small records spans several keys. It can have had any key between its bounds, from any time, so no state can be proven whole, and the history is dropped as before. So it is
after damage to the list of chains, the list of writes or an extent's metadata. A state that needs the lost bytes cannot be recovered without a second copy, which another agent has.

**Failed attempt.** The salvage accepted a block of several keys, and kept the states before the older stamp of its two bounds. `keepsStateBeforeWriteInDamagedBlockOfSeveralKeys` then passed, but
an exact state lacked an older record whose key lay between them (`returnsNoStateWithoutRecordOfDamagedBlock`). It was undone. The readable bytes are the same with and without such a record, so no fix is possible in the present format.

**Left to try.** A count of versions per write and per snapshot, with the present records from the nodes, could prove the other states. It needs a new format, and the cleaner and expiry must keep the counts.

**Cost.** The repair first copies the history, which needs its size in free space, and the partition's restore point waits for that.

**Tests.** `BackupCoverageTest.keepsIntactVersionsBesideDamagedOne` failed before, and `hasGapOnlyAroundDamagedBlockOfOneKey` reads every version.
`keepsStateBeforeWriteInDamagedBlockOfSeveralKeys` is expected to fail.
