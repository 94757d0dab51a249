# The search missed a part that damage had rolled back

**Found by** a model that tested the search for partial transactions.

**Symptom.** The newest disk had a damaged copy of a payee, who was served from a disk of two hours earlier, without a credit. The payer kept the debit.

**Cause.** The search starts by the age of the newest disk. A rolled-back customer keeps the newest header, so nothing shows the age of its records.

**Fix.** The first pass notes each customer who has the mark of a rollback and no link since the start. A second pass lists all links of the 20 hours before the start, and checks only those customers.
While the search is pending, no request removes that mark.

**Test.** `SearchCoverageTest.findsPartThatDamageHasRolledBackBeforeStartOfSearch`.

**Cost.** With such a customer, the jurisdiction stays refused for one more request per customer and per 512 of those links. That was not timed. Older links have expired.
