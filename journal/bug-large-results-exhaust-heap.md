# Small writes with large results exhausted the heap

Models that tested the store and the clients found it.

## Symptom

Transactions that got a 4 MiB document and added to a counter ended two or three nodes with heaps of up to 1 GiB. So did HTTP
transactions that got their own put 127 times.

## Cause

A write's result is retained in its entry and in its deferred response, but only the request was charged, and uncommitted
bytes were limited per group. The read limit, by which the gateway finds large requests, missed values that did not come from
the store.

## Fix

A shard counts its deferred responses, replays of pending writes included. Above half of its checkpoint size, which follows
the heap, it refuses a write with a result above 1 KiB before proposing it. Small writes and erasures pass. The evaluator
counts every value toward the read limit.

## Tests

`AdmissionTest.refusesWritesWhoseResultsExceedTheMemoryButAcceptsSmallOnes` and
`countsAReadOfTheTransactionsOwnPutTowardTheReadLimit`.

## Cost

With the smallest heaps, a shard has two results of 4 MiB in flight.
