# One HTTP user's reads below 256 KiB delayed other users

**Found by** a model that tested the HTTP API and generated clients.

**Symptom.** While one user read 250,000 bytes on 300 connections, another's writes had a median latency of 1.1 s.

**Cause.** `FairExecutor` limited only requests above `MAX_SMALL_BYTES` per user.

**Fix.** A smaller request is charged its body and the larger of its connection's previous result and its user's moving average. Those above 16 KiB share 2 MiB per user
in `TransferQueue`. A limit on the request count would let requests for one unavailable shard block the user's small requests.
With the same load on three CPUs, the median is 46 ms (one run).

**Cost.** One user runs at most 9 requests of 250,000 bytes, or 128 of 16 KiB, at a time on a node. Others wait, and get 429 after 3 s,
also if the running ones wait for an unavailable shard. While a user's average result exceeds 16 KiB, its small reads wait too.

The first fix used only the connection's previous result, and narrowed the test to that. A model that reviewed it pointed out that the first read
of a connection still had no limit.

**Test.** `HttpConnectionTest.limitsTheSmallReadsThatOneUserQueuesAheadOfOtherUsers`, and the four tests after it.
