# Three concurrent recoveries erased a customer's only records

**Found by** a model that checked recorded histories of real processes.

**Symptom.** A move from eu to us was aborted, eu was restored to before it, and eu, us and br were recovered at once. us listed 2 of 90 customers that eu
served as lost. Once, eu and us each referred to the other for an erased customer. In the simulator, eu also erased a live customer's records and referred to us.

**Cause.** A reply does not say which of a jurisdiction's three groups owns a customer. Once any group of eu had passed the digest, us's hint (attempt 1, eu)
looked like a `ForgottenArrival`. Only the replacement home, us, waited for eu's other groups. br committed the hint (attempt 1, us), which won the tie in us or in eu.

**Fix.** Every jurisdiction waits. That alone made the home and the third jurisdiction wait for each other in two cases, both seen in the simulator:

| The home waits for | Fix | Test |
|---|---|---|
| The reservation of the id | A waiting group accepts the reservation of the jurisdiction that it waits for. | `issuerReservesIdWhileItWaitsForHome` |
| A mark of loss to be reconciled, to claim the customer | It does not wait if the newest location is a later arrival at the home. | `homeDoesNotWaitForLossThatPrecedesItsArrival` |

| Rejected by reasoning | Why |
|---|---|
| The third jurisdiction keeps the location and does not wait | If the arrival is forgotten, it erases what may be the last copy. |
| The reply says whether the owning group has passed | It needs a new field, also for customers that the inventory omits. |

**Tests.** `ConcurrentRecoveryOrderTest`. All five failed before the fix, three with a home that referred elsewhere. Simpler orders gave only a wrong hint in
br: the loss needs us to finish between its reply to br's second page and the end of that page. The false list of lost customers has no deterministic test.

**Cost.** A third concurrent recovery can wait longer. No format changes.
