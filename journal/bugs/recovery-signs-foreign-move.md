# In overlapping recoveries, a third jurisdiction finished a move

**Found by** a model that tested the operator's tools.

**Symptom.** Moves from eu to us were `erasing` when eu and br were restored from older copies. br reconciled first, and
signed their receipts with its own disks, while a disk of eu held the records.

**Cause.** A destination did not record the source of an arrival, so any recovering jurisdiction claimed an arrival that no
other one listed.

**Fix.** The destination records the source when it activates or aborts a move. Its inventory names the attempts that came
from another jurisdiction than the one that asks.

**Test.** `ErasureAfterRecoveryTest.onlySourceFinishesMoveThatTwoRecoveringJurisdictionsLack`.

**Cost.** The new fields `Placement.move_sources` and `CustomerSummary.other_source_attempts`. A move that is unfinished at
the upgrade gets its source when the source repeats its decision.
