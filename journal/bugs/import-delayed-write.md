# A delayed write overwrote the result of a repeated import

**Found by** a model that tested the operator's tools.

**Symptom.** An `import` was killed while the network held one of its requests. The next run wrote a later line for the same key and exited with 0; then the held request restored the earlier value.

**Cause.** Nothing ordered the next run after the abandoned requests, which a node accepts for 30 s.

**Fix.** `ConditionalPuts` gives every put a condition: first that the record is absent, and after a conflict that it has the
version just read. `customer restore` had the same unconditional writes, and uses it too. A record that conflicts eight times
has a concurrent writer, so its line is rejected and the rest of its batch is written; otherwise an import of a hot record would never end.

**Earlier attempts.**
- Release 0.3.0 wrote a record without a condition after eight conflicts. That overwrote exactly the records that an application was updating, and such a request could be delayed like any other. `ConditionalPutsIT` had asserted this behavior; `refusesOnlyRecordThatChangesBeforeEveryRequest` now asserts the opposite.
- A resumed run waited 35 s. A model that tested this showed the same overwrite without `--checkpoint`, where nothing tells of the earlier run. The wait is removed.
- Idempotency keys derived from the checkpoint were not built: they depend on batch boundaries, which change when the operator corrects a line, and if the key of an earlier batch expires before that of a later one, the earlier line wins.

**Test.** `ConditionalPutsIT.delayedRequestOfInterruptedRunOverwritesNothing`.

**Cost.** A batch that overwrites a record is sent twice, with a read between. If the stored values are over twice as large as
the new ones, that read takes one request per key. New records need no further request.

## The delayed request created a deleted record again

**Found by** a model that tested this fix, and deleted the record after the second run.

**Cause.** The condition "absent" then held again. A deleted record has no version, so no condition on it can prevent that.

**Fix.** Each run has a random id, which its writes carry. From level 2 on, the customer keeps the last one in the expiring system record `IMPORT_RUN`. A write that names neither that id as its own nor as the one
that it replaces fails, and learns it. A live run repeats the write, and an interrupted one cannot. No clock is compared.

**Rejected.** A condition on the customer's version would fail at every concurrent batch. One on the key's deletion marker is not exact, because a replica drops its markers by itself.

**Cost.** One lookup per batch, and one record of 8 bytes per imported customer for the retention of a request id. A run that follows another within that time sends a customer's first batches twice. None of this was timed.

**Tests.** `ConditionalPutsIT.delayedRequestOfInterruptedRunRevivesNoDeletedRecord` and `alternatingRunsBothWrite`.
