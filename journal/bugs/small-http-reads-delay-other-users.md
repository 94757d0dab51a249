# One HTTP user's reads below 256 KiB delayed other users

**Found by** a model that tested the HTTP API and generated clients.

**Symptom.** While one user read 250,000 bytes on 300 connections, another's writes had a median latency of 1.1 s.

**Cause.** `FairExecutor` limited only requests above `MAX_SMALL_BYTES` per user.

**Fix.** A smaller request is charged its body and its connection's previous result, or at first its user's moving average. Those above 16 KiB share 2 MiB per user
in `TransferQueue`, each for at most 50 ms. Models that tested two earlier versions showed why:

- The first used only the connection's previous result, and narrowed the test to that. The first read of a connection had no limit.
- The second charged the user's average for every read and transaction, until it ended. With two nodes paused, reads of unavailable partitions
  filled the queue. Payments to healthy ones had a median latency of 3,003 ms instead of 8 ms, and half got 429.
  It assumed that alternating small and large reads escape the limit, and had a test for that. Two measurements showed that they do not, because the small read
  pays instead, so that test was removed with it.

**Cost.** One user runs 9 requests of 250,000 bytes, or 128 of 16 KiB, at a time on a node. Others wait, and get 429 after 3 s.
If requests take over 50 ms, the limit becomes a rate of 40 MiB/s, which does not protect a slower link.

**Test.** `HttpConnectionTest.limitsTheSmallReadsThatOneUserQueuesAheadOfOtherUsers`, and the five tests after it.
