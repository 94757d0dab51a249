# A write took effect after its condition had expired

**Found by** a model that tested the core, on real processes.

**Symptom.** A capture required an authorization with deadline T, and its commit took 200 ms. A reader saw that another record with a later deadline had expired, then saw no capture, and then the capture succeeded. No serial order fits.

**Cause.** A write judges deadlines when it is evaluated, and becomes visible when it is applied. A read ignored pending changes, unless it met the expired record itself. A decide had the same gap.

**Fix.** A proposal keeps the earliest deadline that its write, or any part of its transaction, has read. A read of that customer waits for it if that deadline may have passed before the read's arrival.
A new leader needs no such state, since it reads a customer only once that customer's earlier entries are applied.

**Test.** Both cases of `DeadlineOrderTest.readAfterDeadlineSeesWriteThatRequiredTheRecord` fail without the fix.

**Cost.** Such a read waits for one commit, and is `unavailable` while the group cannot commit. No format changes. The median clocks of two leaders can still differ by the delay of one message, as `ExactDeadlineTest` shows.
