# Four kinds of HTTP reads exhausted a node's heap

**Found by** three models that tested the HTTP API and sustained load, on nodes with 768 MiB of heap.

| Request | Cause | Fix | Test |
|---|---|---|---|
| Batches of scans over long keys with empty values | The read limit counted only values. | A scan is charged its keys, and 32 bytes per record. | `HttpBatchTest.countsTheKeysOfAScanTowardItsShare` |
| Batches of writes that read 4 MiB each, during a takeover | A retry after an unknown outcome had no read limit. | The gateway's retries keep it, also those of parts that only read. | `AdmissionTest.keepsTheReadLimitOfTheHttpApiAfterAnUnknownOutcome` |
| 400 readers of changes with large values | Pages waited for their encoding without a charge. | `PageEncoder` charges them on arrival, also those of listings. A read of the feed reserves 1 MiB first. | `PageMemoryTest` |
| 1,100 transactions of 8 parts that read 240 KB each | The limit of 256 KiB applied to each part. | The parts share it. | `HttpBatchTest.treatsATransactionAsLargeIfItsPartsTogetherAre` |

Queueing pages like large requests was rejected. A read of an idle feed takes a second, so with two at a time a reader of eight ranges would get 429.
A first test, with 400 connections that read no response, passed without the fix, and was dropped.

**Cost.** A batch's scan that was near its share is now `too_large`. An HTTP write that reads more than its limit and is in flight when its leader fails gets 504, where it
was retried before. A transaction with one part above its share of 256 KiB runs as a large request. While nodes of 0.4.0 lead, the first two limits are as before.
