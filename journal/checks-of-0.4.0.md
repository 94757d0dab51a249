# Checks of 0.4.0

A model that wrote none of the fixes ran these checks, following the manual. Each ran once, on nine local processes without
emulated delays, on three cores of a shared machine. The builds were from `a2dbf644` to `174a3e94`, so the index was still on the heap.

## Findings

| Finding | Result |
|---|---|
| After a restore of all jurisdictions with `--audit-logs` and no receipts, a customer was served in the jurisdiction that it had left. The logs had its move. | Fixed in `53c187e6`; not repeated on real processes. |
| `status` showed a jurisdiction as serving, without a problem, while all its nodes refused clients because of an unverified secret. | Fixed. `ClusterSettingsTest.statusShowsNoServiceUntilANodeHasVerifiedItsSecret` failed before. |
| At its first start after the upgrade, a jurisdiction without residents needs a running node abroad, which 0.3.0 did not need. | Documented. Its disks have no id that proves the secret, and with a wrong one it would create its departed customers again. |
| The listing of the quarantine showed `unproven_copy` for a customer who was also an `undone_move`, and so had to be moved again. | Fixed in `f6c18260`, which lists all reasons. `QuarantineListingTest` fails if only the highest is listed. |
| If a recovery lies between the copies and a finished move, the source keeps the restored records as `duplicate_id`. The manual said that it erases them. | Reported with the first finding. |

## What passed on real processes

| Subject | Check |
|---|---|
| Upgrade from 0.3.0 | Two regions served while all other nodes were down, and replayed an earlier idempotency key. |
| Cluster secret | A wrong one stopped an upgraded node, a restarted node and a node with an empty disk, also if a whole jurisdiction had it. Upper case and CRLF were accepted. A disk was replaced with both other jurisdictions down, and a node was added with one region down as well. |
| Export | Five exports of 40,000 records (20 MB) under four writers with deletions, two with a killed leader and two with a paused one. Each had exactly the keys that its counters implied, and every write acknowledged before it. `--include-gaps` exported 35,001 quarantined records. |
| Restore | A customer of 40,009 records was damaged on all replicas. The restore and then the leader were killed. Reads, writes, a release and an export were refused. The repetition restored all records, and a retried payment returned its first result. |
| Import | With 16 writers of one key and syncs of 40 ms, only that line was rejected, and all 674 increments remained. |
| `keep_home` | The customer stayed, while a control with the same writes was re-homed. |
| Transfer example | `--close` refused a balance and a blocked outbox. Once the payee was repaired, it credited the amount and erased the payer. |
| Two regions have lost state | The runbook's steps, with copies beside an intact region. An erasure waited until the originals were retired. A discarded write had a lower version than the lost one, whose `If-Match` failed. |
| Quarantine | List, export, release, restore and erase for lost customers and undone moves. An id that was created again left a duplicate, which was exported and erased. |
| All jurisdictions restored | The recovery was refused without `--highest-recovery`, without erasure files, and with an empty directory of receipts. The audit logs survived, and repeated three erasures. A disk of the discarded history stopped only its own node. |
| Revocation | A mistyped name was refused with and without `users.txt`. |
| Restored 0.1.0 store | The upgrade refused a store after `cp` and `rm`. |
| Second founding | After all foreign disks were replaced, `--bootstrap` served nothing until `founding-confirmed`. |
| Syncs of 2.5 s | With the leader killed, both survivors served a read and a write. |
| Idempotency keys | Eight keys with spaces or tabs got 400. |
| Listing | 20 Java, 28 HTTP and one command-line listing of 3,000 permanent residents, in up to seven slices, under a kill, a pause, moves and erasures. None missed or repeated one, and no HTTP page had a customer who had left. `export --all` was complete across a kill. Truncated, altered and foreign cursors, invalid slices and role `app` were refused. |

Not run: the quarantine reason `gap`, `--receipts` with files, a recovery with `--accept-lost-erasures`, a deployment of one jurisdiction,
an `import` or `export` long enough to cause a re-home, and a real Jetty client.

## Later checks

Another model ran each of these once, on `b427fc70` with the changes of `6495a4de` and `f6c18260`. All passed.

| Subject | Result |
|---|---|
| A node restarts with another secret | It answered neither three reads nor a second creation of an existing customer. |
| Export under four writers of transfers, with 12 MiB between the two accounts | The sum was 0 in all five exports. |
| Import of 393,216 lines from a pipe, lasting 50 s | None of 90 homes changed, as in the control of 14 s. |
| A deployment of one jurisdiction | Its nodes verified the secret, and served `DomicileBindingTest` and a short `bin/compare`. Both now wait for that; the test had failed by connecting earlier. |

## Changed fault tests

The model read each change of an existing test from `7ccbac39` to `20b0fcc6`. Four were weaker than necessary.

| Test | Weakness | Change |
|---|---|---|
| `RecoveryOperator` | Six assertions that no customer was lost read only the final state. | They cover each poll at which the jurisdiction serves. Covering all polls, as before, failed four tests: the durable `lost` mark is visible while a recovery still reconciles, before the command reports. |
| `SimulatedNode` | Its default confirmation hid a needless refusal of a founding. | A refusal needs a foreign disk that was distrusted. |
| `RepeatedIncarnationTest` | It attested 5 after two recoveries. | It also attests 2. |
| The fault harness | It repeated a recovery that failed with a quarantine, so one that ended by itself passed. | The first result is checked. No fault run has exercised this. |

`PlacementTracker.defersCutover` exempts one header: a frozen one with the sequence of the last header before a disk loss. The owner stays
unchanged, so a source that serves again is still found. The replicas' copies of that header are not compared with each other.

The second model read the others' changes from `20b0fcc6` to `f6c18260`. No fault test or checker became weaker. Two unit tests follow
changed behaviour: readiness no longer waits for the home groups, which `node check-restart` now checks, and `RequestHeadTest` no longer
requires the refusal of a repeated `If-Match` or `If-None-Match` line.

## Simulator campaigns

| Commit | Seeds | Failures |
|---|---|---|
| `a2dbf644` | 1,001 to 4,000 | One [false alarm](bugs/recovery-applies-discarded-cutover.md) |
| `ff635e11` | 4,001 to 9,000 | Three [listings that were answered twice](listing.md), and two [deferred cutovers that counted as losses](bugs/recovery-applies-discarded-cutover.md) |

All six seeds pass on those commits with their fixes. Both campaigns precede the idle partitions and most bounded steps.

## Transactions across customers and the feed

A model that wrote none of this code made one run of 70 s on `415196c0`, with nine local processes and emulated delays. Twelve threads sent
keyed `transactAcross` payments between 60 customers, beside one feed consumer. The faults were two kills, a pause and a wipe, each with one
move and one erasure.

| Check | Result |
|---|---|
| Payments | 13,898 were acknowledged and 5,247 refused. The 56 remaining customers had a ledger entry for each acknowledged one and for no refused one, and each balance matched its ledger. All 1,739 repeats were replays. |
| Feed | 29,655 changes were in version order per customer, and none arrived behind a resolved time. They reproduced all records of the 52 customers who stayed. |
| Byte search after `done` | No file of the source had any of the eight ids, which the ledger values contained too. One node had been rebuilt with an extent copy. Before the first move, the search found that customer on all three nodes. |
| Violations planted in the recorded data | The checker found all five: a lost entry, a double debit, an applied refusal, a feed gap and a reordering. |

Not covered: a catch-up from the log on disk (the leaders dropped the backlog at 18 MB, and the node merged), a retry after `outcome_unknown`
(none occurred), the contents of departure and snapshot events, and later commits. `bin/fault-test` did not run, so this check says nothing
about the residence filters.

The model also read, but did not run, these changes of fault tests from `5067afdd` to `934c052c`.

| Test | Judgement |
|---|---|
| `BoundedStepsTest`, `SlowDiskTest` | The first is stricter. The second excludes a new way to pass without a failback. |
| `CatchUpStreamTest`, `LogRetentionTest`, `CommitTimeChecker` | As strict. A lower bound fell from 1 to 0, but the test now requires that the limit was exceeded. `cutoverScrubsTheBacklog` has other buffer sizes and the same assertions. |
| `DueWorkTest` | Narrower: its re-home, takeover and move cases no longer have an intent or an open decision. |
| `BalancerTest` | Weaker: convergence is required only once two thirds of each region run, and the test itself writes the saturated node's capacity. |
| `RestoredDeploymentIT` | Weaker: it expects a quarantine and erases the customer by command, where the receipt alone had to erase it. |
| `SecondFailureTest`, `ResidencyChecker`, `TrafficChecker` | Unchanged. |
| Deletions | `BacklogForecastTest` and the planted bug `DEPARTED_NEIGHBOR_CONFIRMED` were deleted with their code. Eight new planted bugs cover residence. |

## Residence filters and backlogs from the log on disk

A model that wrote neither made one run of each on `6dc17495`, with nine local processes on a shared machine.

| Check | Result |
|---|---|
| `bin/fault-test --duration 200`, seed 1688397457 | Passed, with 27 faults, 272 finished and 64 aborted moves, and 29 erasures. The proxy saw 1.6 M markers inside jurisdictions and 535,000 across borders, none at a node that may not have it. Its load is too light for a backlog on disk. |
| `bank` with 30,000 customers, 24,000 operations/s, 55 moves/s and heaps of 1 GiB. `eu-1` was away for 80 s. | No violation and no miss. The survivors read 186,000 entries from their logs, 31,000 of them purged, and nobody merged. The search of 3.7 GB found every customer in its own jurisdiction and nowhere else. It does not observe the traffic. |

## Backups, retention, the feed and roles

A model that wrote none of this code followed the manual on `2457d6e8`, with nine local processes, one backup agent and emulated delays, on four cores of a
shared machine. Two runs of 150 and 170 s recorded HTTP calls, 40% of the payments in batches. Their 20 faults were kills of a node, of all `eu` nodes and of the
agent, pauses of a node and of the agent, and wipes.

| Finding | Result |
|---|---|
| A purge kept a record that had expired and was not yet deleted. Its value was on disk after 33 of 47 purges. | Fixed in `66611254`. On `cadf894d`, none of 6 purges in a run of 60 s with four faults kept it, and none of 12 that followed a deadline by 0.1 to 2 s. |
| A move that a hold had aborted had no audited abort. `region recover --audit-logs` quarantined all four such customers as `undone_move`. | Fixed in `66611254` and `77b6f4eb`. Such a hold is now refused. A recovery after another unaudited abort was not run on real processes. |
| Reads returned a record up to 6 ms after its deadline, and `backup export` printed one that had expired since its `--at`. | Documented. |
| After wipes and recoveries in `eu`, an added jurisdiction needed `founding-confirmed`. Only the nodes' logs said so. | Documented. `status` and `local start` do not name the cause. |

| Subject | What passed |
|---|---|
| Payments across customers | 10,006 were acknowledged and 4,791 refused, beside 168 move requests. Each balance matched its ledger, and each ledger the answers. 477 reads of eight balances had the right sum. |
| Feed | 21,172 changes were in order and never behind a resolved time, and reproduced the records. The balances added up at 4,054 cuts. |
| Backups | 20 exports of eight customers, 12 of them at a time just after a fault, equalled the feed's cut. Two restores kept deadlines, holds and earlier idempotency keys, and refused undone ones. |
| Byte search at `done` | After 12 moves, 14 erasures and 47 purges, no node or agent had an overwritten, deleted or read value, a deleted key or a hold's name. The search misses a marker that a log sector cuts, which was 5 of 100. |
| Holds | In 238 races with an erasure, a purge or a move, no customer with an acknowledged hold was erased or moved. |
| `backup seed` | With and without `--at`, after all `eu` disks were wiped under load: one cut with every earlier payment, its idempotency keys, holds and deadlines, and no byte of a later purge, move or erasure. |
| Roles and batches | 38 requests of `reader` and `operator`; oversized batches; 128 calls with one idempotency key took effect once. |
| `jurisdiction add`, `node set-address` | Moves to and from the new jurisdiction finished. None of 5,274 increments during `enable` and the change of address was lost. |
| Planted violations | The checker found all 14 in the recorded data, and the seed's checker a cut that was shifted by 1 s in either direction. |

Six black-box checks of earlier bugs ran on `cadf894d`, two clusters at a time on the same four cores. Five showed no bug: disk space after deletions, an export
under writes, homes during an import, slow downloads and a wrong cluster secret. The check of readiness with slow disks has no result, because its control
failed under that load.

Not covered: a rolling upgrade or rollback, the Java client's calls, network partitions, wrong clocks, a full or damaged agent, several agents, `backup remove`, a reader or an agent
that is away for longer than the retention, a restore in several changes, and `partial_transaction`. Only two payments were retried after `outcome_unknown`.

The model also read the changes of existing tests from `6dc17495` to `2457d6e8`. The benchmark's limits and pass rules are as strict as at `7ccbac39`. So is
`docs/promises.md`, except that the allowed set now includes the issuer of an id whose creation never happened or was lost.

| Test | Judgement |
|---|---|
| `MergeChecker` | The deferral is justified. A deferred check never ran if the replica restarted first, or logged no later base. `511f0edf` closes both gaps. |
| `FeedCopy` | Stricter about transactions. It accepted a snapshot after any event during a quarantine, and now does so only as the first event. |
| The harness's `TransferWorkload` | Narrower: it no longer abandons a transfer after its credit. |
| `TopologyHolderTest` | Narrower, like the product: a node reports only its own edited address, and only at its start. |
| `ApplierRulesTest` | It exempts the whole package `core.backup`. |
| `ReceiptChecker` | It accepts any retired backup, but `BackupChecker` requires that its disk is retired. |
| `LoggedWrites`, `MapTracker`, `FeedIT`, `StreamTest`, `DiskBacklogTest`, `UncommittedCutoverRecoveryTest`, `ImportExportIT`, `SimulatedNode`, `ConsoleIT`, `KnownReplicationFaultsTest` | As strict, for the changed behaviour. `MapTracker` ignores only the features, which change without a version. |
| `StoppedClockTest`, `ResidenceFiltersTest`, `BalancerTest`, `DueWorkTest`, `RestoredDeploymentIT`, and `RoleTest` in place of one test of `CommandValidationTest` | Stricter. |

## The remaining changes of tests

A model that wrote none of them read all changes of these tests from `7ccbac39` to `e1fe4c8d`.

| Test | Judgement |
|---|---|
| `ApplierRulesTest` | Weaker: it exempted all of `core.backup` from every rule. Now only `Repository` and `ShardSeeder` may write a store, and the other rules cover the package again. |
| `MergeTest` | As strict. The longer wait precedes the fault, and the test still requires that the fault strikes during the merge. |
| `BorderRulesTest` | As strict. The list stays exact, and the new strings come only from a `FeatureSet`, which admits only valid jurisdiction names. |
| `MergeChecker` (`511f0edf`), `DiscardedEntryRecoveryTest`, `BootstrapTest` | Stricter. The last two no longer expect failures. |
| `LivenessChecker` | Stricter about intents and quarantines. It erases an `ambiguous_erasure`, which can no longer be released, so that customer has no second workload. |
| `RepeatedIncarnationTest` | Two expected failures pass with a true `--highest-recovery`. With a false one, only the case of equal numbers is tested. |
| `RecoveryOperator` | As strict since `866ff937`. It attests the true bound, and retires no disk whose original is alive. |
| `ForgottenCreationRecoveryTest`, `RecreatedCustomerRecoveryTest` | Narrower, like the product: a customer whose order of creation and erasure is unproven is quarantined, and no longer served or erased. They require its reason, and the value of a kept record. |
| `TopologyHolderTest` | Narrower, like the product: after `node set-address`, every other node's file is rightly outdated. |
| `RepairIT` | As strict. It requires exit code 1 for the quarantined customer, and success after its erasure. |
| `FaultProxy` | As strict. A change of faults waits for every loop, and the receiver of markers is synchronized. |

## Simulator failures that were first unexplained

Each appeared once on a branch, and a rebase changed the seed's schedule. All three repeated at the commits before those rebases.

| Seed | Commit | Cause | Regression test |
|---|---|---|---|
| 193 | `10b1eb18` | A [postponed snapshot never followed a repair](bugs/postponed-snapshot-never-follows.md). The bug was still present, and is fixed. | `FeedTest`, `BackupTest` |
| 1087 | `10b1eb18` | A [restore point preceded a complete snapshot](backups.md#what-the-simulator-found), as `e27f63e0` had assumed. | `BackupTest` |
| 164 | `ac280ac9` | A [trial repeated a snapshot](bugs/feed-snapshot-repeats-in-one-step.md), as `ac08adfe` had assumed. | `FeedTest` |

## The 30-minute run with `--membership`

Seed 1051766554, commit `e1fe4c8d`. The first run **failed.** It shared its ten cores with builds and simulator runs, at a load average near 100: starts took 45 s, and
steps of 1 ms of CPU time took 100 to 380 ms. From 330 s on no group kept a leader, which gave 221 liveness violations. The harness needs about eight cores of its own.

The search for one customer's linearization also ran out of its budget, since no final scan had ruled out that customer's unknown writes. An order exists at the call
where it stopped: of the unknown writes before it, one payment of 112 and one put took effect. That order is model-derived, and does not cover the last 50 calls.

The second run had the same seed and commit, and twenty cores at a raised priority. It **passed:** 296 faults, 86 changes of nodes with 14 recoveries, 1,015,355 successful
transactions and scans, 17,657 transactions across customers and 3,842 moves. The audit of 55 nodes found nothing.

## The last campaign

Each range ran once, on the newest commit at its start. Holds and expiring records are drawn from `4dd2519b` on.

| Commit | Seeds | Failures |
|---|---|---|
| `e1fe4c8d` | 1,001 to 5,000 | Two [false alarms](simulator.md#markers), and a [restore point in a discarded history](bugs/restore-point-stays-in-discarded-history.md) |
| `22edc31a` | 5,001 to 8,000 | None |
| `c9e31781` | 8,001 to 11,000 | An [error of the simulator](simulator.md#errors-of-the-simulator-around-recoveries), and a [customer whom the search for partial transactions missed](bugs/audit-misses-third-customer.md) |
| `4cd744b1` | 11,001 to 13,500 | A [short gap in a backup](bugs/needless-snapshot-causes-gap.md), which is not fixed |
| `0c7b0fe1` | 13,501 to 14,400 | None |

Of these 13,400 seeds, six failed. The first four pass at their commits with their fixes. The fix of the fifth changes message sizes, so only its script confirms it.

Seeds revealed all 72 common planted bugs at `50d26fb9`, and 10 of the 15 rare ones at `65af6ebf` or `50d26fb9`. The search for `OVERWRITE_SKIPPED_FOR_CACHED_ZEROS`
was stopped after 400 seeds without a result. The four rare bugs of the residence filters were not searched; `ResidenceRaceTest` scripts them.
Some recorded seeds are outdated. The longest search, for `CACHE_SURVIVES_IMPORT`, ended at seed 227.
