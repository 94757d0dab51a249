# A destination with a prepared copy answered a locate without a hint

**Found by** a model that examined leads from reading the code.

**Symptom.** In the simulator, the source stopped during a cutover. A locate in the destination failed as `moving`, and named
no jurisdiction.

**Cause.** The refusal of a request that had waited for the decision had no hint.

**Fix.** For a locate it names the source and its epoch.

**Tests.** `LocateTest.destinationWithPreparedCopyNamesTheSourceThatIsDown`.

**Cost.** None.
