# `backup restore` brought back half of a transfer

**Found by** a model that tested the operator's tools on real processes. Each command exited with 0, and changed the sum of two balances.

| Symptom | Cause | Fix | Test in `RestoreConsistencyTest` |
|---|---|---|---|
| A restore or a recovery had removed the transfer, and the payer had then left. | The audit assumed that a customer leaves with its part. | That holds only if neither lies between the restored state and the departure. | `namesCounterpartWhoHasLeftWithoutItsPart` |
| Both parties were named, for a time between their earlier restores. Or one was lost, and had only a state from before the recovery. | The audit skipped every named counterpart. | For a part from before the time, it compares both states. | `reportsTimeBetweenRestoresOfTwoParties`; also `LostHistoryIT.restoresLostCustomerAndCounterpartOnlyToTimeThatHasBothParts` |
| The transfer was older than the retention, and the restore that had undone it was not. | The cleaner had dropped the part, and the chain still counted as complete. | If the two states descend from different dropped versions, the agent lists an unknown part. | `reportsPartThatRetentionHasDroppedAfterItsRestore` |

**Cost.** One more request to the agent per named counterpart of such a part. A restore that cannot be proven needs `--accept-partial-transactions`, in the last case even if the dropped writes were no transactions.
