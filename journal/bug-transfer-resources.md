# Import and export failed on documents, slow links and short outages

**Found by** a model that tested the operator's tools.

**Symptom.** `export` of 550 documents of 1 MiB exhausted a heap of 512 MiB. `import` over 10 Mbit/s never finished a line. An outage of 3 s ended either command.

**Cause.** Both bounded their requests by count, and not by bytes. The client fails after 300 ms without a quorum, and the commands took the first retryable error as final.

**Fix.** `export` prefetches only pages of up to 32 KiB, and at most four larger ones. `import` has at most 8 MiB in flight. Both repeat a request for 30 s while it fails without effect.

**Test.** `ImportExportIT.exportsMoreDocumentsThanItsHeapHolds` and `outlastsShortLossOfQuorum`; `ImporterTest.sendsNoMoreBytesAtOnceThanSlowLinkTransmitsWithinTimeout`.

**Cost.** A customer above 32 KiB takes one more request to export, with less concurrency.
