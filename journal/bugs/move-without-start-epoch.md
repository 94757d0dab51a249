# A move without a stored start epoch answered new requests

**Found by** a model that examined leads from reading the code.

**Symptom.** In the simulator, a move that a recovery had reconstructed answered a request with an epoch from before its
start. A move that version 0.2.0 started took the same branch.

**Cause.** A repeat could name any epoch from `start_epoch` to below `epoch`. Such moves have no `start_epoch`, and a
recovery takes `epoch` from the destination, where re-homes may have raised it.

**Fix.** A repeat names exactly the start epoch. Only the commit raises the epoch during a move, so for a move of 0.2.0 that
is `epoch - 1`.

**Tests.** `RegionRecoveryTest.reconstructedMoveAnswersNoMoveWithAnEarlierOrLaterEpoch`,
`MovesTest.moveWithoutStoredStartEpochStartedOneEpochBeforeItsCommit`.

**Cost.** The start epoch of a reconstructed move is lost, so even its true repeat with an epoch gets `wrong_jurisdiction`.
