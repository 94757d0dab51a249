# A kept decision blocked a restore of several parts

**Found by** a model that tested the fix that keeps a damaged customer's decisions in its restore, which caused it.

**Symptom.** While the other customer's partition was down, `customer restore` failed after its first part, and the customer stayed `unfinished_restore`.

**Cause.** After the first part the customer is intact, so each later part waited until the kept decisions were forgotten.

**Fix.** A later part clears nothing, so it waits only for an intent. The repeat of an interrupted restore still waits, since it starts with a first part.

**Cost.** None.

**Test.** `DamagedDeciderTest.keptDecisionDelaysNoLaterPartOfRestore` failed without the fix.
