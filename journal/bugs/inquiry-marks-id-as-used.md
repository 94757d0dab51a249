# An inquiry marked an unused id as used

**Found by** a model that tested limits and roles.

**Symptom.** After an `Inquire` about a customer that was never created, its creation fails as `customer_exists`, and every other request as `customer_not_found`.

**Cause.** The inquiry stores its fence in a header, and a creation takes any header for a used id.

**Fix.** An inquiry about a customer without a header stores no fence, and is answered as aborted once a quorum has confirmed the leader. This was first rejected, because a
delayed decide could commit after the creation. But every coordinator, also that of 0.4.0, prepares only after a replica has confirmed that the decider exists. So only a crafted
request or a recovery leads here. The former can abort any intent directly, and the latter refuses the decide by its incarnation.

**Test.** `MissingDeciderTest.idStaysUnusedAfterInquiry`.
