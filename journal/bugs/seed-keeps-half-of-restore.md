# A seed or a recovery keeps half of a restore

**Found by** a model that tested the search for partial transactions and the backups' links.

**Symptom.** A restore had undone a transfer, and the payer was then purged or moved. A seed from before the restore, or a recovery from older disks, served the credit without the debit.

**Cause.** A restore leaves no link, and the seed examined only the parts between its time and an inexact state or a departure.

**Fix.** For each customer with a restore after its seeded state, the seed lists the earlier parts whose presence has changed. It compares them with inexact counterparts, and quarantines
the resident if a counterpart has left. That takes one more lookup per customer, and was not timed.

**Tests.** `SeedConsistencyTest.quarantinesOnlyIfRestoreFollowsSeedTime`.

**Open.** The recovery (`RestoreConsistencyTest.servesNoHalfTransferAfterRecoveryHasLostOneRestore`). The search could compare whether each side's link is undone, but a restore reaches further back than
the search and the links. A common link for the restores of one command would need a rule for commands that fail and are repeated. Neither was tried.
