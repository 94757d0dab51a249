# Definite refusals rested on a lease

Models that tested histories and replication found it. A model that tested the core later showed it for erasures, aborts and
the inventory of a recovery.

## Symptom

A leader was cut off and suspended with both clocks. After it resumed, it declined a debit that the balance covered, answered
a quorum locate from abroad with an old home, and denied an erasure and an abort. Its stale inventory let a recovery abroad
give a customer two homes.

## Cause

The router admits a write on the lease, because its commit proves the leadership. An answer that commits nothing has no such
proof. Border queries always used the lease.

## Fix

Before such an answer, the task calls `OwnedCustomer.tryConfirmByQuorum`, and runs again after a heartbeat round. That covers
unstored failures of writes, the read limit of a write, absent and damaged customers, and aborts that change nothing. It also
covers the denial of a probe, which no report named: that ends the writes that wait for the probe. A border locate always
waits for a round, and an inventory for a heartbeat that was sent after its query arrived.

Waiting for the customer's pending proposal, as before, is no substitute: its acknowledgements can predate the suspension.
Confirming every write in advance would add a round trip to those that succeed.

## Tests

`StoppedClockTest`.

## Cost

Each of these answers takes one more round trip inside the jurisdiction, and a declined write is evaluated twice. An
inventory page waits for the next periodic heartbeat too. Neither was measured.
