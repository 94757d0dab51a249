# `--accept-lost-erasures` also passed for lost moves

**Found by** a model that tested the suspected bugs.

**Symptom.** After a recovery of both sides of a move, the source served the customer. The operator had accepted only that erased customers can reappear.

**Cause.** No trace of the move survives, and `AttestationCheck` asked only about erasures.

**Fix.** If neither an intact replica nor all other jurisdictions prove the moves of a partition, the command needs the files or `--accept-lost-moves`.

**Rejected.** A witness of each move in a third jurisdiction: a deployment of two has none.

**Test.** `UnprovenRecoveryTest.servesNoDepartedCustomerWithWaiverOfErasures`.

**Cost.** A recovery of several jurisdictions without files needs one more option.
