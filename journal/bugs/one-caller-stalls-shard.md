# One caller stalled a shard and caused elections

Models that tested the store, the clients and access found four ways.

## Symptom

Version checks on large values, relayed reads and quorum reads of large values, and requests that repeated a field millions
of times each held the loop until heartbeats lapsed.

## Cause

A condition read and checksummed the whole value. Relayed and woken requests ran outside the time slices of client sessions.
Only the bytes that a request sent before it first waited counted toward a hot customer. Only a command's own fields were
counted.

## Fix

- A condition takes the version of a record with its own extent from the extent's checksummed metadata. Extents of store
  formats 1 and 2 lack it, and are still read.
- The router ends a turn after 8 MiB that were read or sent, and runs the rest as background steps. One rule thus covers
  batches, relayed requests and woken ones.
- Bytes that a request reads, or sends after a wait, count toward a hot customer.
- A request has at most 70,000 fields at all depths.

Sending a woken quorum read through the queue of hot customers was rejected: it would need a new heartbeat round each time,
and never run.

## Tests

`LargeValueReadTest.readsTheVersionOfALargeRecordWithoutItsValue`,
`AdmissionTest.quorumReadsRunInStepsAndMakeTheirCustomerHot` and `conditionsOnLargeValuesMakeTheirCustomerHot`,
`RequestViewTest.refusesARepeatedFieldAtAnyDepth`.

## Cost

On the client port, a transaction with more than 16,384 operations closes the connection. It got `too_large` up to 262,144.
