# One path for all commands

## Problem

Timers, postings and aliases each add commands, and no class owned the rules for a command.

- `CommandExecutor.executeCommand` had 17 ordered branches. Their order was the only statement of which state blocks which
  command, and seven further predicates held the exceptions. No test listed the decisions.
- Five classes proposed changes and sent responses. `WriteExecutor` had 610 lines, and passed results between its methods in two boolean fields.
- System keys were classified by lists of code letters such as `"iklu"` and `"irs"`, and by chains of comparisons. A new kind
  silently got whichever treatment each chain ended with.
- Ten classes set the residence of a placement, and none checked the previous one.
- `core.partition` had 68 classes, of which 36 formed one cycle.

## Options

Only the chosen designs were built. The others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Admission | One mask for all states. A lock check computes the next header, which reads the clock and fixes the leader's first reading in `SequenceOffsets`, so reads would pay for it and histories would change. | One mask comparison for the applied state. The six states that follow are read only if the command's row names them. |
| Rows | One per `CommandCase`. A move, a purge and an erasure share a case, and have different blockers. | 27 rows. `classifyRequest` selects one in a switch without a default. |
| The default of a row | A list of blockers per row, in which a forgotten one admits the command. | Rows derive from `READS`, `WRITES` or `REPLACEMENTS`, and name their exceptions. |
| `Evaluation` | A sealed interface of records. It would allocate behind a call with several targets, and a cached read allocates nothing. | One reusable object with two buffers and an outcome. Each evaluator must return it, so no path can end without a decision by accident. |
| The change and the response | One outcome per combination. | They are independent. That covers the command that proposes and waits, and the one that proposes and refuses. |
| Location of the evaluators | In `core.command`. They use `core.move`, which uses `core.transaction`, whose evaluators need `Evaluation`: a package cycle. | `core.command` has only the shared rules. |
| Location of `SystemRecordKind` and `PlacementTransition` | In `core.state`. `SystemKeys` and `Moves` need them, and are below it. | `core.customer` |
| Class cycles | Merging the classes of each cycle, which would make central classes of `Partition` and `Customers`. | The lower class declares the interface that it needs, such as `Partition.Listener`, `QueuedGroup` and `PendingRewrite`. Several cycles came only from a constant or a static predicate, which moved. |
| An illegal transition | `IllegalStateException`, which stops the node even in a request. | `IllegalArgumentException`, which fails only that request. |

## Verification

- The former branches and the new table gave the same decision for 31 requests in 12,288 combinations of states: 380,928 cases
  without a difference. `admission.txt` keeps 25 of those states.
- The package split kept the event hashes of 8 simulator seeds, and the new command path those of 48, from all four ranges.
  For that comparison, a write to a frozen customer still counted toward a re-home. It now counts when it runs.

Three further differences appeared in none of those seeds. A customer with lost records is not re-homed by its traffic. A later part of a restore
that meets a lock starts no drain, because the unfinished restore refuses new transactions anyway. The deferred responses of control steps now count toward the shard's
memory for results.

Two planted bugs compiled after the change, but had lost their effect. One edit had admitted every command to a quarantined customer, and now admitted only scans.
The other became two edits of one class, of which the harness keeps only the last. Both were corrected, and their tests detect them again.

## Cost

The parent and the new command path ran `bank` at the same time on the same six CPUs of a busy machine: three nodes each, 30,000 customers, 40,000 operations/s, 40 s.

| Run | Server CPU per operation, before | After | Bytes allocated per operation, before | After |
|---|---|---|---|---|
| 1 | 57.4 µs | 57.8 µs | 746 | 758 |
| 2 | 57.4 µs | 57.8 µs | 747 | 747 |
| 3 | 56.9 µs | 57.0 µs | 764 | 766 |

The new path took 0.3 to 0.8% more CPU time. Two equal builds differ by about 0.7% in this method, but all three differences have one sign, so a small cost is likely. A cached read still allocates nothing (`ReadAllocationTest`).

## What remains

- The change added 860 lines, counting imports. Most are the constructors and imports of the new classes.
- Moves, purges and expiry call `OwnedCustomer.propose` themselves, because they answer no client. So a rule for every change belongs in that method.
- A request that waits still makes its reads twice, in `tryReads` and in `evaluate`. Only plain reads and writes run once.
- `SystemRecordKind` drives the generic treatments. The id, links and decisions have steps of their own in backups and restores, which their rows only name.
