# After a second failure, writes wait for the copy of a re-homed customer

**Found by** a model, which listed it among the README's limits without a test that fails.

**Symptom.** A returning replica copies a customer who has just been re-homed, and another region fails. Once the customer's writes exceed the limit on held changes, they time out until the copy ends.

**Cause.** The replica holds those changes in memory. It may replace them by a marker only if two other regions have logged them, and one of those is down.

**Open.** No fix was tried. It needs held changes that stay on the disk.

**Test.** `CatchUpStreamTest.writesBeyondTheLimitDoNotWaitForTheCopyWhileARegionIsDown` is expected to fail.
