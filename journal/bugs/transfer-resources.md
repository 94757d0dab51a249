# Import and export failed on documents, slow links and short outages

**Found by** a model that tested the operator's tools.

**Symptom.** `export` of 550 documents of 1 MiB exhausted a heap of 512 MiB. `import` over 10 Mbit/s never finished a line. An outage of 3 s ended either command.

**Cause.** Both bounded their requests by count, and not by bytes. The client fails after 300 ms without a quorum, and the commands took the first retryable error as final.

**Fix.** `export` prefetches only pages of up to 32 KiB and 128 records, and at most four larger ones. The first fix limited only the bytes, which do not count keys; a model that tested it exhausted the heap with values of one byte. `import` has at most 8 MiB in flight. Both repeat a request for 30 s while it fails without effect.

**Test.** `ImportExportIT.exportsMoreDocumentsThanItsHeapHolds` and `outlastsShortLossOfQuorum`; `ImporterTest.sendsNoMoreBytesAtOnceThanSlowLinkTransmitsWithinTimeout`.

**Cost.** A customer above that size takes one more request to export, with less concurrency.
