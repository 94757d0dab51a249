# Three checks rejected correct seeds and searches

**Found by** the simulator's seeds with transfers beside restores, seeds and recoveries, which a model wrote. None was a bug of the product.

| Failure | Cause | Change of the check |
|---|---|---|
| `COMMIT_TIME`: one time at two sequence numbers | The agent erased a purged history between the seeds of two regions, which raises only the header's sequence number. | A copy may replace a header that differs in nothing else. |
| `region recover` refused seeds of one time and agent | The agent changed its repository between them, so their checksums differed. The message names the way out. | The operator seeds once more. A second refusal fails the run. |
| `QUARANTINE`: `partial_transaction` in an intact jurisdiction | The search abroad visited a customer whose move to there was unfinished, and whose counterpart was lost. | The quarantine needs a header of the customer in a jurisdiction that has lost state. |

**Tests.** Seeds 3,000,492, 3,000,241 and 3,000,368 showed them at the time, and passed afterwards.
