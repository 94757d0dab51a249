# Purges and legal holds

## Problem

A deleted passport was still in two logs after nine minutes, and only the erasure of a whole customer had a receipt. Nothing could block an erasure.

## How a purge erases

Only the chosen options were built.

| Option | Judgment |
|---|---|
| A fence by sequence number, beside the generation | Entry filters, backlogs, copies in flight, held changes, the log's index and backups would each need a second rule. |
| One clearing change with all live records | It limits a customer to the size of one change. |
| Chunks through the log, as in a move | The store has one generation per customer, so the staged copy would displace the served one. |
| A new generation, into which each replica copies its own records | Chosen. The log carries one header, and every mechanism of erasure applies unchanged. The customer waits during the copy. |

The commit is a second change. With one change, a recovery could commit a discarded purge whose attempt a later departure has used, and that departure would
raise no generation.

Recovery reads a resident's generation as the attempt of its arrival. The placement therefore keeps the generation from before the first purge, and inventories omit
purges. The result is the state after an aborted move, which recovery already handles. A receipt of a purge names its own jurisdiction as the destination, because an
empty destination would make `region recover --receipts` erase the customer.

## Expired records

A record that had expired, but that the sweeper had not yet deleted, was copied as a live one: a byte search found it after the receipt. The commit now waits until no
timer from before the purge remains. Dropping such records in the copy would hide their deletion from versions and backups. Waiting for the header's first deadline
would never end for a customer whose records expire continuously.

## Stored results

A transaction that reads and deletes a record keeps the value in its result for 24 hours. Dropping results would apply retries twice, and dropping all values would fail the
retry of a payment. So a result records whether it has a get, and only those lose their response.

## Holds

| Where | Judgment |
|---|---|
| In the placement | Log entries keep their headers after an erasure, so a name would stay in the source of a move. |
| In a record | A customer who is damaged on every replica could be erased under a hold. |
| Names in a record, and two flags in the placement | Chosen |

A hold that blocks moves first aborted a running move. The audit log then showed that move without an abort, so a recovery quarantined the customer as `undone_move`.
Such a hold is now refused until the operator has aborted the move.

## Measurements

One run with three nodes of one shard on 4 cores of a busy machine. The purge of a customer with 200,000 records of 1 KB took 9.1 s from `started_at` to `finished_at`,
and that of a customer with one record 2.3 s. The slowest of 150 reads of the large customer took 1.1 s, and of another customer 0.14 s. A deleted value was in three
files before the purge and in none after it, and an export still had 200,000 records.
