# Two jurisdictions got one incarnation

**Found by** a model that tested recovery with changes of nodes on real processes.

**Symptom.** All jurisdictions were restored to before a recovery of `us`. Then `eu` reused its incarnation, and repeated a move id.

**Cause.** Only the map of `us` in `cluster.json` recorded the number, and the command counted only the map of `eu`.

**Fix.** The command selects a number above that of every map that it knows. The nodes refuse to skip a number, so it first has them
store an empty order for each used one, and never starts that.

**Test.** `RecoveryProcedureTest.selectsIncarnationAboveThatOfOperatorsForeignMap`.
