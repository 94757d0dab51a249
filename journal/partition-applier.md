# One path into the store

## Problem

`Partition` had 549 lines and five jobs: it read three logs, applied the sequence rule, installed copies and repairs, scheduled
gap copies, and started erasures. It wrote to the store at seven call sites, and `CopyReceiver` staged imports past it. A change feed,
an index of due work and a new catch-up would each have had to find all of those sites, and to handle held changes and merges again.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Decorate `RecordStore`, as the simulator's `ObservedStore` does | It sees every write, but needs a second lookup for the previous header. It cannot tell a rollback from a change. |
| One applier per shard | Held changes belong to a partition, and a subscriber's state would need its own removal when a replica leaves. |
| Move the writes of `Customers` into the applier too | Exports and the retained changes of damaged customers have budgets per shard, so the two classes would reach into each other. |
| One applier per partition, above `Customers` | Chosen. `ApplierRulesTest` restricts the callers of both layers. |

Reading the logs (`PartitionLogs`), the timing of gap copies (`GapCopies`) and the scrubbing of entries (`EntryFilter`) became classes
of their own. The applier therefore knows no Raft group.

Two writes stay outside. The removal of a range runs only while the partition has no open replica. A damage mark changes no header or
record, and the store also sets it on its own.

## Evidence that nothing changed

Seeds 1 to 100 ran on the commit before the extraction and on the extraction. Every total in the simulator's table of about 200 counters
was equal.
