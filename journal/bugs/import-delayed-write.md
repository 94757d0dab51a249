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

**Limit.** A model that tested the fix deleted the record after the second run. The condition "absent" then held again, and the delayed
request created it. That is the documented effect of any write whose outcome is unknown. A deleted record has no version, so no
condition can prevent it. A condition on the customer's version would fail at every concurrent batch or write. One on the key's deletion marker is not exact, because a
replica drops its markers by itself and a copy has none. An exact one needs the version of the last deletion in every header, which was not built.
`ConditionalPutsIT.delayedRequestOfInterruptedRunRevivesNoDeletedRecord` is expected to fail.

**Test.** `ConditionalPutsIT.delayedRequestOfInterruptedRunOverwritesNothing`.

**Cost.** A batch that overwrites a record is sent twice, with a read between. If the stored values are over twice as large as
the new ones, that read takes one request per key. New records need no further request.
