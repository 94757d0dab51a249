# Two HTTP repeats of a committed transaction got misleading errors

**Found by** a model that tested the fixes of transactions.

**Symptom.** After the payer's erasure, the repeat was `customer_not_found`, although the payee had the credit. And when both customers had reached one jurisdiction
by different routes, their first jurisdiction said that none could run the transaction.

**Cause.** The gateway asked for markers only after a move. It also compared hints, which name the next jurisdiction and not the present one.

**Fix.** A missing first customer leads to the markers too. If all customers are absent and their hints differ, the gateway locates each.

**Cost.** Those errors take more round trips, the latter across the border, and fail as `unavailable` if a jurisdiction on the route is down.

**Limit.** Equal hints are passed on unchecked, like that of a single customer, so one of the customers may have moved on.

**Tests.** `TransactionKeyTest.replaysPaymentOfErasedPayer` and `gatewayGivesHintIfCustomersHaveReachedOneJurisdictionByDifferentRoutes`.
