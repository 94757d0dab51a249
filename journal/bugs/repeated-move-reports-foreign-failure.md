# A repeated move passed on the destination's failure

**Found by** a model that tested histories on real processes.

**Symptom.** A finished move that was repeated with neither key nor epoch got 404 after an erasure at the destination, and a
503 without a cause while that was down.

**Cause.** The source passed on every failure of its search, and the gateway replaced the detail.

**Fix.** An erased customer gets 421. The 503 names the jurisdiction, and the manual describes it. It stays, because only the
destination knows whether the old receipt is still the right answer.

**Tests.** `RetryTest.moveIsNoRepeatAfterAnErasureAtItsDestination`.

**Cost.** None.
