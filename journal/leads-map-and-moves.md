# Leads about maps and moves that got no fix

A model examined these suspicions. Unless a test is named, the outcome is from reading the code.

## Not reproduced

| Lead | Outcome |
|---|---|
| An idempotency key expires early after a move | The watermark travels with the customer, and advances only where it resides. `WrongClockTest.timeAbroadCountsOnce` covers it. |
| `ObservedClocks` with more than 256 clocks, or unequal rates | An age is the sum of disjoint intervals, so it is at most that of the fastest clock, and retention has 10% of slack. The new `ObservedClocksTest.ageNeverExceedsElapsedTimeOfFastestClock` passes with 1,024 clocks. |
| `Order.isOrder` misses the erasure of a lost customer | It skips only placement version 0, and the recovery that marks a customer as lost raises its epoch and attempt. |
| `MapEdits.removeNode` accepts a first node that never started | Its partitions then have no voters, which the removal now requires (`MapEditsTest.refusesRemovalBesideRunningReplicaThatDoesNotVote`). |

## Fixed before

| Lead | Journal |
|---|---|
| `MapEdits.allocateNodeId` reuses an id | `bugs/added-nodes-serve-after-recovery.md` |
| `Receipts.verifyHolders` | `bugs/receipt-from-one-key.md` |
| `region replace` with the same name; an expired authority | `bugs/dead-certificates-work.md` |
| A `PUT` without `Content-Length` | `bugs/put-without-length.md` |
| `receipt verify --dir` while `authorities` is offline | `bugs/receipts-need-offline-authorities.md` |

## Unchanged

- **An operator can install any well-formed map while the jurisdiction has no quorum.** `region recover` needs that, and a node
  cannot tell a lost map from an invented one, since maps are not signed. The order is audited, and cannot drop a revocation.
- **`Export.changedKeys` grows with the keys that are written during one scan.** A move throttles its writer only after the
  scan, and gives up a silent stream. Exhaustion would take a copy of minutes beside a writer of millions of keys; it was not tried.
- **`MoveDriver.resume` reads the headers of all unfinished moves of a partition in one step.** That may have sustained the
  elections in `bugs/unfinished-moves-fill-heap.md`. A version that reads them in background steps had no such elections in one
  run, but no leader changed in it either. That proved nothing, so it was dropped. The simulator later confirmed the lead
  (`bugs/move-backlog-sustains-elections.md`).
