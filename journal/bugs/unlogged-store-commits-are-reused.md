# An old store passes for a new one because of commits that the log never named

**Found by** the simulator: seed 16983 at commit `eae34b58`.

**Symptom.** A node's store was emptied or rolled back twice, and the node stayed trusted. It lacked a customer's last change for good.
In the directed test, it answers a read with an overwritten value.

**Cause.** The log names the store's commit number at checkpoints, but purges commit too. A store that loses those commits is rightly trusted
while the log is complete, and then reused their numbers. If the missing files returned after a truncation of the log, their number
was high enough. This was inferred from the seed's trace, and confirmed by the directed test.

**Fix.** Each start skips 2^32 commit numbers and logs that. Logging after each purge would leave a window for a crash.

**Test.** `StoreBehindLogTest.storeWithUnloggedCommitsIsDistrustedWhenItReturns`. `storeStaysTrustedAfterPowerLossesAtStartsAndFirstCommits` and the
upgrade tests show that healthy stores stay trusted: the skip changes only future numbers, and the log still names only durable commits.

**Cost.** Up to a few bytes per logged commit.
