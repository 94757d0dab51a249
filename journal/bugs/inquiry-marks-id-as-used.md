# An inquiry marks an unused id as used (open)

**Found by** a model that tested limits and roles.

**Symptom.** After an `Inquire` about a customer that was never created, its creation fails as `customer_exists`, and every other request as `customer_not_found`.

**Cause.** The inquiry stores its fence in a header, and a creation takes any header for a used id.

**Fix.** None yet. Two small changes were rejected, by reading the code. Without the fence, a delayed decide could commit after the creation,
although the other parts have been aborted. And a creation cannot accept every header without a placement, because an id reservation without a
hint has the same form. A fix needs a header field that says "only fenced", under a feature level, which creations, relays, reservations and recoveries honor.

**Test.** `MissingDeciderTest.idStaysUnusedAfterInquiry`, which is expected to fail.
