# Overlapping recoveries settled a move that its source had not finished

**Found by** a model that read the code. A unit test confirmed it.

**Symptom.** A customer moved from eu to us and on to br, while the first move waited for a disk of eu. Then eu was restored to before
that move, and us was recovered too. us recorded the first move as finished. So the second could be `done` while that disk held the customer,
and eu would not resume the first.

**Cause.** `settleArrivals` took an arrival that its source does not list for a finished one.

**Fix.** Each inventory reply says whether its sender is reconciling. An arrival stays unsettled if its source is, and has no trace of it.
A prepared copy that a recovery activates now records its source too. Without that, a third jurisdiction
[could claim the move](recovery-signs-foreign-move.md).

**Tests.** `CustomerResolverTest.arrivalStaysUnsettledWhileItsSourceReconciles` and `copyThatHintActivatesKeepsItsSource`.

**Cost.** The field `InventoryReply.reconciling`.
