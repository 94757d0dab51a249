# A recovery aborted the move by which it let the customer leave

**Found by** the simulator, with a disaster in every run and a second one in 70% of them.

**Symptom.** All later moves of the customer stayed `erasing`, because they waited for an arrival that nothing settled.

**Cause.** The restored source lacked a move whose destination had only the prepared copy. A third jurisdiction had copied the
commit into its hint. The source removed its records on that hint, but reconstructed the move as aborted. In this run the
destination was recovering too, and activated its copy first. By the code, a serving one would have erased the last copy.

**Fix.** If the newest location names a prepared copy from here, the move is committed.

**Test.** `CustomerResolverTest.activatesPreparedCopyToWhichThirdJurisdictionRefers`.

**Cost.** None.
