# A seed or a recovery keeps half of a restore

**Found by** a model that tested the search for partial transactions and the backups' links.

**Symptom.** A restore had undone a transfer, and the payer was then purged or moved. A seed from before the restore, or a recovery from older disks, served the credit without the debit.

**Cause.** A restore leaves no link, and the seed examined only the parts between its time and an inexact state or a departure.

**Fix.** For each customer with a restore after its seeded state, the seed lists the earlier parts whose presence has changed. It compares them with inexact counterparts, and quarantines
the resident if a counterpart has left. That takes one more lookup per customer, and was not timed.

**Tests.** `SeedConsistencyTest.quarantinesOnlyIfRestoreFollowsSeedTime`.

**Fix of the recovery.** Each restore of a [group](interrupted-restore-halves-transfer.md) stores the command's nonce in the customer's restore history. Once all are restored, the change that ends a
customer's quarantine stores a link with that nonce and its counterparts, 64 per link. The search asks each counterpart whether its history has the nonce. A link is written only after all restores,
so a failed or repeated command leaves no link without its counterparts. `RestoreConsistencyTest.servesNoHalfTransferAfterRecoveryHasLostOneRestore` shows it, with a control that loses nothing.

**Cost.** One change per 64 counterparts. Release 0.4.0 would misread the link, so it needs level 2. Two commands, of which the first has `--accept-partial-transactions`, share no link.
