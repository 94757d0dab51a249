# One HTTP user's reads below 256 KiB delay other users

**Found by** a model that tested the HTTP API and generated clients.

**Symptom.** While one user read 250,000 bytes on 300 connections, another's writes had a median latency of 1.1 s.

**Cause.** `FairExecutor` limits only requests above `MAX_SMALL_BYTES` per user.

**Open.** No fix has been tried. A limit on the request count alone would let requests for one unavailable shard block the
user's other requests, so the limit should count bytes.

**Test.** `HttpConnectionTest.limitsTheSmallReadsThatOneUserQueuesAheadOfOtherUsers`, expected to fail.
