# A listing has a customer's version from before an acknowledged transaction

**Found by** a model that checked recorded histories.

**Symptom.** In about 6% of the listings after a payment, the payer had its previous version.

**Cause.** The caller is answered before the intents are resolved, and `ListReader` reported the header's version.

**Fix.** A customer whose intent writes a record is listed with the next version, which its commit and its abort both use up. Waiting for the lock was rejected: one
unavailable decider would stop the listing of its payers' partitions.

**Test.** `ListingTest.listsVersionOfAcknowledgedPartThatIsNotResolved`.
