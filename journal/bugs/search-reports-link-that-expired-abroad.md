# The search reported a part whose link had expired abroad

**Found by** the simulator's seeds with all features, which a model wrote.

**Symptom.** A recovery without any loss quarantined the customers of complete transactions as `partial_transaction`.

**Cause.** The search stayed pending for more than a day. Links do not expire meanwhile in the recovering jurisdiction, but they do abroad. A counterpart then arrived without its link, which looks like a lost part.

**Fix.** A shard stages no chunk of a move while its search is pending. The customer stays served in the source, whereas it would have been refused here.

**Test.** `TransactionSearchTest.reportsNoPartWhoseLinkHasExpiredAbroadDuringSearch` failed before.

**Cost.** Moves to a recovering jurisdiction wait for the end of its search.
