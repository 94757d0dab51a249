# A first part that only reads replayed an undone payment

**Found by** a model that tested the upgrade by the manual.

**Symptom.** A keyed transaction from before `upgrade finalize` checked one customer and debited another. `backup restore` undid the debit, and the repeat returned `replayed`.

**Cause.** Below level 2, a transaction with one writing part has no links, so the restore did not ask for the reader. The coordinator consulted the writers' markers only after a restore of the reader.

**Fix.** It consults them at every replay of a first part that only reads. The repeat then gets `write_undone`. The restore needs no refusal, since it undoes the only write.

**Cost.** One more round trip per writing part for such a replay, and `outcome_unknown` while one of them is unavailable. A client of 0.4.0 still replays.

**Open.** A model that tested this fix showed that the repeat still succeeds if the writer has no marker here: 0.4.0 has sent the first call, or the writer has left.
Counting every missing marker as possibly undone would turn the ordinary replays of those cases into a lasting `outcome_unknown`, so it was not built.
`refusesUndonePaymentOfPreviousRelease` and `refusesUndonePaymentOfDepartedPayer` are expected to fail.

**Test.** `RestoredKeyTest.refusesPaymentWhoseOnlyWritingPartIsRestored` failed without the fix. `refusesPaymentFromAfterTheRestoredTime` expected a replay once the reader alone was brought back, and now only after the writers too.
