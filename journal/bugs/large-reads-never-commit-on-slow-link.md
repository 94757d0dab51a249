# A transaction that reads large values never commits on a slow link

**Found by** a model that tested transactions.

**How it showed.** At 10 Mbit/s, a transaction that read 1 MB of each of 8 customers failed after 58 s and 70 aborted intents.

**Cause.** The extension of the locks was capped by the size of the requests. A prepare replicates its result too.

**Fix.** `CoordinatedTransaction` adds the size of the attempt's responses.

**Test.** `SlowLinkTransactionTest.commitsLargeReadsWithinRequestTimeout` fails without the fix.

**Cost.** If its client dies, such a transaction keeps its locks as long as one that writes as much.
