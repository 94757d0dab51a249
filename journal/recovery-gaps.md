# Seeds and restores at a time around a recovery

## Problem

Three seeds of the simulator's ledger mix ended with a served half of a transfer, and no quarantine. Each had two rounds: a loss with a recovery, and then a
`backup seed` of a time in the lost history.

An agent reads each partition at its own pace. When the nodes die, it can have the payee's part of a transfer and lack the payer's. At a time after that
transfer, the payee's state is exact, and the payer's is an earlier one. The audit accepts an earlier state if no transaction lies between it and the seed's time.
It took the links of the payer's next snapshot as proof of that. That snapshot follows the recovery, which had lost the part and its link.

`backup restore` had the same flaw: it took a counterpart without a part for one who had only read. A scripted test restored the payee to a total of 110 in place of 100.

## Options

| Option | Result |
|---|---|
| Record each partition's period between its last restore point before a recovery and its first one after it, and refuse a seed there | Chosen. It passed all three seeds by itself, and the error can name the best time. A repository of 0.5.0 has no such record. |
| Refuse every time before the upgrade in a repository that has followed any recovery | Not built. It would take a week of restore points from a cluster whose recovery was a year ago. |
| Let no snapshot after a recovery prove the absence of a part before it | Chosen too. It needs no record, so it covers the repositories of 0.5.0: with the record switched off, the three seeds passed too. Alone, it quarantines every customer for a time during the outage, which is safe and useless. |
| Refuse if any customer's state ends before a recovery | Not built. One customer who was quarantined a day before the recovery would block that whole day. |

Two cases remained for a repository without the record, and each has a check in `SeedAudit`:

- The counterpart was created after the agent's last read of its partition, so the repository has no state to doubt. The audit looks for lost parts whose counterparts it lacks.
  It does so only after the earliest state that ends before a recovery. If that partition has no other customer, and no other partition lags, the check does not run.
- Wrong clocks can give one time exact states of two incarnations. The seed is refused.

`RecoveryGapTest` has one script for each. Four of its five tests failed with the record alone.

A restore does not refuse the period, because bringing back one customer's lost writes is its purpose. It counts a counterpart without a part as missing if a recovery
may have lost the restored part.

## Two other differences between the seeds of two regions

- The agent raises a header's sequence number when it erases a history, so seeds before and after a purge had different headers. The repository now stores that offset, and a seed subtracts it.
- The simulated operator repeated a refused seed at once, while the agent still finished purges. It now waits until the states are stable, as the manual says.

## A customer who was created after the restore's time

A restore refused such a payee, because the backup "lacks" it at that time. So a payment to it could be undone only in the payer, which created money. The state of
its creation has no records, and is therefore right for every earlier time. Version 0 does not identify a creation, since a recovery raises the first version, so
the chain now has a flag. A repository of 0.5.0 lacks the flag, and still refuses a customer who was created after a recovery.
