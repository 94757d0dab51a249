# `region replace` called a running, full node down

**Found by** a model that followed the runbook.

**Symptom.** With one region lost and one full, the command said that the full node "is down too", and suggested an empty
disk for it. That would have left one region with state.

**Cause.** A node counts as running while its report in the catalog changes. Without free space in two running regions, no
report changes. `node remove` and the obstacles of a drain drew the same conclusion.

**Fix.** The node that answers the command runs. So if no report changes at all, these three say that the catalog stores no
reports, and that it needs space. The replacement is still refused: a full node may be behind, and cannot catch up without space.

**Test.** `MapEditsTest.callsNoNodeDownWhileCatalogStoresNoReports`.
