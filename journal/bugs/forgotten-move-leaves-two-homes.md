# A destination that was restored to a forgotten arrival became a second home

**Found by** a model that read the code of recovery. It was reproduced in the simulator.

**Symptom.** A customer moved from eu to us. Both were recovered from copies made before the move, so eu served it. us was then recovered again, from a
copy made after the move. Both jurisdictions served the customer.

**Cause.** An inventory omits the customers whose headers show no move. So us learned nothing of the higher attempt in eu, and kept its records.

**Fix.** If another jurisdiction was ever recovered, the query names the page's customers that have taken part in a move. The reply also lists
those of them that are resident with a raised attempt.

Listing every customer that a recovery has kept was rejected by reasoning: it would send the digests of customers who never crossed a border.

**Test.** `EarlierStayRecoveryTest.destinationThatIsRestoredToForgottenArrivalRefersToServingIssuer`.

**Cost.** Up to 8 KiB per query, and a second read of each header. The restored records in us are erased, because eu may have taken writes since.
