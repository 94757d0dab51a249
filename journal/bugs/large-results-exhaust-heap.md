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

- A shard counts its deferred responses, replays of pending writes included. Above a quarter of its checkpoint size, which
  follows the heap, it refuses a write that reads more than 64 KiB, before it reads the value. Small writes and erasures pass.
- The log that a shard retains for lagging replicas was at least 64 MiB, whatever the heap. That minimum is now a twelfth of the
  shard's heap, from 16 to 64 MiB.
- The evaluator counts every value toward the read limit.

The first attempt only limited deferred responses, to twice that size. With four shards in 768 MiB, nodes still ended in 2 of 3
runs, and at most 53 calls succeeded in 30 s. Refusing before the read was not enough either (2 of 2 runs). A dump showed 359 MiB
of live objects, over 200 MiB of them log entries. That ZGC's pages waste much of the rest on 4 MiB arrays is inferred. With
the smaller log and limit, no node ended, and 709 calls succeeded, on an overloaded machine.

## Tests

`AdmissionTest.refusesWritesWhoseResultsExceedTheMemoryButAcceptsSmallOnes` and
`countsAReadOfTheTransactionsOwnPutTowardTheReadLimit`.

## Cost

With the smallest heaps, a shard has one result of 4 MiB in flight. Below 768 MiB of heap per shard, a returning replica needs a
merge after a shorter outage, and moves have a smaller window.
