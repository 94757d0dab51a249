# The repeat of a transfer succeeds after a restore has dropped its credit

**Open.** Found by a model that tested the restores of damaged customers.

**Symptom.** `customer restore` installed a payee's export from before a keyed transfer. The transfer's repeat returned `replayed`, with the payer debited and the payee not credited.

**Cause.** A first part that writes replays its stored result without asking the other parts.

**Attempt.** None, for lack of time. Every replay would have to consult the writers' markers, as [those of reading first parts](reading-first-part-replays-undone-payment.md) do.

**Test.** `DamagedDeciderTest.repeatReportsCreditThatRestoreHasDropped` is expected to fail.
