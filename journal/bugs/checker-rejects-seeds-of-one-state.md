# Three checks rejected seeds and searches

**Found by** the simulator's seeds with transfers beside restores, seeds and recoveries, which a model wrote. Another model has reviewed and tightened each change. The first had hidden [a bug of the product](recovery-accepts-seeds-across-purge.md).

| Failure | Cause | Change of the check |
|---|---|---|
| `COMMIT_TIME`: one time at two sequence numbers | The agent erased a purged history between the seeds of two regions, which raises the header's sequence number but not its time. The earlier seed can also omit that purge. | After a loss, a copy may replace a header with the next one if they differ only in unfinished purges. Once that bug is fixed entirely, only the sequence number should differ. |
| `region recover` refused seeds of one time and agent | The agent changed its repository between them, so their checksums differed. The message names the way out. | The operator seeds once more if a customer's state in the repository has changed. Any other refusal or a second one fails the run. |
| `QUARANTINE`: `partial_transaction` in an intact jurisdiction | The search abroad visited a customer whose move to there was unfinished, and whose counterpart was lost. | There, the customer must have taken part in a transaction across customers, and have a header in a jurisdiction that has lost state. |

**Tests.** Seeds 3,000,492, 3,001,298, 3,000,241 and 3,000,368 showed them at the time, and passed afterwards.
