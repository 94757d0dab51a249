# The independent promise check

A model that wrote neither the product nor its first tests listed the promises ([docs/promises.md](../docs/promises.md)),
extended the fault harness, and ran it. Another such model repeated the check after the later changes. The bugs are in
[bugs.md](bugs.md). Unless stated, each run had an 8-core virtual machine with 32 GiB, except those of e181db5, which had
8 cores of a shared 32-core one.

## The check of 0.4.0 under load

A model that wrote none of the code listed the promises of the manual, recorded calls of the Java client under faults, and checked the record.
Its labels are model-labelled. The recorder and the checker are not in the repository. [Earlier checks of 0.4.0](checks-of-0.4.0.md) had 500 calls/s.

### Method

| Part | What ran |
|---|---|
| Cluster | Two jurisdictions of three nodes with one shard each, and a backup agent in `eu`, on eight CPUs of a shared machine. The settings are those of `init`, with emulated delays and a limit on each heap. Each process has its own network namespace. |
| Disks | ext4 on a loop device with a volatile write cache. A power cut freezes the device, kills the process, and drops or tears the unflushed writes. |
| Load | Requests are offered in an open loop, with at most 8,000 open calls. Of 16,000 customers, 320 get 30% of them. 20% are writes, 2% payments across two to five customers, and the rest reads, scans and reads across customers. Values have up to 300 KB. |
| Beside it | Each second, up to 5 moves, 7 re-homes, a purge, and an erasure after a hold and an expiry. One in eight moves gets an abort. There is a feed consumer in each jurisdiction, a listing every 20 s and a restore point every 30 s. |
| History | Each write increments a counter, and unkeyed ones also insert a record. Every result, read, feed event and backup export must equal the replayed state in bytes and versions. The graph of all calls must be acyclic and agree with real time. |
| Byte search | One whole device every 1.5 s, for a marker that is in every id, value and idempotency key. At the end, it must find each customer on every disk of its jurisdiction. `audit`, `backup verify` and `receipt verify` follow. |
| Planted violations | After each run, the checker changes the record in 35 ways, at least one for each check in the table below. |

| Promise | Violations that the checker reports |
|---|---|
| P1 | A lost write, or a changed record that nobody wrote to, also after power cuts of all three regions with one disk wiped or one node absent |
| P2, P4, purges, drains | A marker on a device outside the allowed set, after `done` or `aborted`, or on a drained node; an answer from the wrong jurisdiction |
| P3, transactions across customers | A stale or premature read, a cycle, a partial transaction, a failed condition that no state justifies |
| P5 | A write that was acknowledged while two regions were down |
| At most once, definite errors, versions, idempotency keys | An effect that is repeated, unreported or refused; a repeated version; a repeat with another result |
| Feed | A gap, a duplicate, a wrong value, an event behind a resolved time, a cut through a transaction, a final copy that differs |
| Backups | An export that is no state of the history, lacks an acknowledged write, differs from the feed's cut, or splits a transaction |
| Listing, expiry, holds | A missing or repeated resident; a record that expires early, or is read 50 ms late; an erasure under a hold |
| Planned changes, liveness | Any failed request; a call or a move that is open 120 s after the load |

### Results

The product of `77245fb2` is the final one. **No run had a wrong answer, a lost write or a foreign copy.** The checker found all 35 planted violations in each record.

| Commit | Faults or changes | Offered per shard | Answers in `eu` | Seconds; those with 5,000 answers per shard or more | Violations |
|---|---|---|---|---|---|
| `0a797cb9` | 17 faults of both lists below | 6,000/s | 7.5 M | 851; 170 | **Hot customers stayed unavailable** |
| `d33f071c` | Upgrade, rollback and upgrade of six nodes; finalize; add and drain | 5,500/s | 11.1 M | 706; 646 | None in the 18 restarts; **223 failed requests** in the drain |
| `77245fb2` | Pauses, a slow CPU, a slow and hung disk, four kinds of partition, a graceful restart, a killed agent; power cuts of two regions, of all `us` nodes, and of all `eu` nodes with one wipe | 5,670/s | 3.5 M | 259; 186 | None |
| `77245fb2` | Add and drain with a power cut and a kill; an absence of 35 s; kills during a start; power cuts of a rebuild's target and source, of a peer during a catch-up, and of all `eu` nodes and the agent | 5,670/s | 4.9 M | 467; 214 | None |
| `77245fb2` | Upgrade and rollback of two regions, then an upgrade of all three (14 restarts); finalize; add, drain and remove | 5,500/s | 5.0 M | 318; 295 | None. No request failed, apart from `wrong_jurisdiction` after moves. The slowest took 502 ms. |
| `77245fb2` | Again, with no other cluster on its CPUs: kills during a start, and a power cut of a peer during a catch-up | 5,670/s | 1.3 M | 90; 67 | None. No request failed. The slowest took 2.1 s. |

The runs with planned changes send only 1.5% of the transactions across customers to the hot customers, in place of 30%.

| Finding | Outcome |
|---|---|
| On `0a797cb9`, payments across customers collapsed on the hottest customers, and did not recover. Callers repeated each `outcome_unknown` with its key, as the manual says, and thousands of such calls stayed open. Writes of the 16 hottest took 18 s on average, and those of cold customers 27 ms. | Fixed in `d2d31214`. With the same mix at 6% less load, the final runs recovered after each fault. |
| That run also reported one lost write, one partial transaction and two wrong feed copies. | False: those calls were still open during the final scans, which returned the state just before them. The recorder now ends all retries first. |
| The 223 failures came within 9 s, while the whole test suite began on the same CPUs. Steps of the loop took 120 ms with under 3 ms of CPU time. | The cause is inferred. No request failed in the drain on `77245fb2`, which had its own CPUs. |
| In the run of 467 s, `eu` answered almost nothing for 10 s during the kills at a start, and for 50 s after the power cut during a catch-up. Two other clusters were starting on the same CPUs, and border links timed out too. | The cause is inferred. One repetition without those clusters had no stall. It also had a fifth of the history, and another seed. |
| One planted violation was first reported under another name, because a loop ended at its first finding. | The checker was corrected, and run again on that record. |

### Scripts of earlier bugs, and the remaining fixes

All six black-box checks of known bugs pass: readiness with slow disks on `e1fe4c8d`, and the others on `77245fb2`.

Of 110 scripts that each reproduced a bug of an earlier release, 75 ran, on `e1fe4c8d`, `d33f071c` or `77245fb2`. None shows its bug. One no longer applies, because it waits for a half-restored
customer to be served. Some needed changes for this release: the attestations and the exit code of `region recover`, the audit directory, a constructor of `RequestOptions`, and a timeout of 120 s
in place of 40 s for a recovery of seven nodes on a busy machine. **The other 35 did not run,** for lack of CPU time. Most of those are about memory, overload, full disks, slow links and recoveries that hang.

These fixes had not been [tried on real processes](checks-of-0.4.0.md). Each passed on `e1fe4c8d`. Two first attempts timed out beside a fault test with a higher priority, and were repeated.

| Fix | Result |
|---|---|
| One version for two values | A cut-off leader's write was recovered with version 3, and its successor's lost write had 65,731. `If-Match` with the latter got 412. |
| A recovery erased a new customer | An id was erased, created again after a restore, and recovered together with the old erasure. It was quarantined as `ambiguous_erasure`, and exported whole. |
| Half of a transfer after a re-home | The customer was quarantined as `gap`. |
| A restore of all jurisdictions, with `--receipts` and with `--audit-logs` | The erased customer stayed erased, and the moved one was quarantined as `undone_move`. |

The adoption of a foreign abort, held changes during a copy, the distrusted replacement disk and a real Jetty client were not tried.
`demo` passed from the archive of `77245fb2`, and from a fresh clone of `67ea35db`.

| Changed test | Judgement, from reading |
|---|---|
| `Markers` (`77282e65`) | As strict: a marker has the same length, and every whole one is found. |
| `RecordCacheTest` (`9ab3460e`) | It finds every allocation that recurs, now also in the second step. It misses one that the compiler removes before the third pass. |
| `BackupChecker` (`d33f071c`) | Weaker than necessary: after a loss of writes, a restore point could fall for the rest of the seed. `f81f8574` limits that to the first one of an incarnation. |

### Not covered

| Subject | Gap |
|---|---|
| P2 | The traffic is encrypted and was not read. Only the fault harness sees it. |
| P6, takeover times, size | The run has 16,000 homes, and its machine is too busy for a time limit. |
| Layout | Several shards per node, three jurisdictions, `wal_directory` and reserved CPUs |
| Interfaces | HTTP under this load; roles; `import` and `export` under this load |
| Faults | Wrong clocks, full or damaged disks, slow links, `region recover`, `region replace` and `node remove --dead` under this load |
| Feed and backups | A reader or an agent that is away for longer than the retention; `backup restore` and `backup seed` under this load |
| Upgrade | The previous release is this one without feature level 1, as in `RollingUpgradeIT`. No real pair of releases exists yet. |

## The check after the shared log, deltas and streams

A model that had written none of the code checked three commits. **It found no wrong answer, lost write or foreign copy, and
two failures of liveness.** It wrote the fix `b24318d8`, which nobody else has reviewed. No later commit was run.

Three nine-node clusters shared nine 8-core virtual machines. Each ran `bench` with 30,000 `bank` customers at 30,000 to 60,000
operations/s, a third of them writes, and 40 moves/s. Heaps were 1 to 6 GiB, so that some backlogs were dropped. Power cuts hit
one region for up to 85 s, whole jurisdictions, and peers during a catch-up. The first round also cut two regions, and all nine
nodes. Pauses took up to 55 s. The later rounds added customers of 10 MB, with values of up to 900 KB. At the end, a scanner that
shares no code with the product searched all files and `debug` logs.

| | `2fcc3a1a` | `079bc93e` | `b24318d8` |
|---|---|---|---|
| Shards per node; measured seconds | 1, 4, 6; 520 | 1, 2, 4; 400 | 1, 2, 4; 300 |
| Power cuts, counted per machine | 33 | 18 | 15 |
| Answers; acknowledged writes; misses | 59.2 M; 18.3 M; 13.6 M | 41.7 M; 13.6 M; 2.3 M | 30.4 M; 9.9 M; 2.6 M |
| Moves done; deltas received; move streams resumed | 62,503; 151,076; 265 | 43,035; 92,352; 234 | 35,826; 79,315; 59 |
| Violations in answers, final scans and receipts (P1, P3, P4, at most once) | 0 | 0 | 0 |
| `unfinished_move` | 0 | **4,766** | 0 |
| Customers not on exactly the three nodes of one jurisdiction; markers in logs; findings of `audit` (P2, P4) | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Harness, 600 s (P1 to P5, fencing): seed, result | 1537214409, passed | 1342047969, passed | 1865486114, passed |
| The same with `--nodes-per-region 2 --membership` | 278719733, **failed** | Not run | 278719733, passed |

No `bench` run passed its limits, since all had misses. The last two plain harness runs had `--customers 96`.

- **The harness failure** was a healthy disk that a peer took for an old one ([bugs](bugs.md), with the case that remains). A seed
  does not repeat its timing, so the evidence for the fix is `ReplacedDiskTest`, which fails without it.
- **The unfinished moves are not fixed.** Those that `status` listed waited for one restarted machine with 43 to 59% steal, whose
  threads were erasing. They finished within 150 s of the restart, without an operator. The last round ended with the same faults, and in one cluster
  no move finished for about 48 s; the limit is 60 s. The inferred cause is that one purge takes all waiting customers, and reports
  none before its end.

**These runs did not reveal two cache bugs that were present**, which `079bc93e` and `00fbc1c2` fix. The power cuts have the
[gaps of the previous check](#not-covered). They also had no history check beyond that of `bench`, no check of P5, and no search at
the time of `done`; only the harness had those.

## The check after the rewrite of the data path

A model that wrote none of the code checked `be31b0d` and then `bf13917` with power cuts. **It found no violation.** Two
hits of the byte search on `be31b0d` have only an inferred cause. No later commit was run.

### Method

| Part | What ran |
|---|---|
| Cluster | Nine 4-core virtual machines with one node of two shards each, ext4 and emulated delays. `memory_mib` was 256 in `eu`, 1,024 in `us` and 64 in `br`, for frequent checkpoints. |
| Background load | `bench` with 15,000 `bank` customers at 40,000 operations/s, a third of them writes. In the runs of `bf13917`, each node's first shard wrote 1.4 to 3 GB of log through under 160 MiB of files, and 65 to 241 store segments through at most 18 files. |
| Recorded load | A driver on the Java client, which is not in the repository, with 900 customers. Each had two writers and a reader, and was re-homed, moved or erased about every 15 s. A transaction incremented a counter, and inserted, overwrote and deleted records of up to 900 KB, under an idempotency key. |
| History check | The counter orders a customer's writes. Every read and scan must equal the replayed state in bytes and versions, in real-time order. Unknown outcomes and some acknowledged writes were repeated with their keys. In each history of `bf13917`, the checker reported all four planted violations. |
| Byte search | A scanner that shares no code with the product read all files of each node in a loop, in 0.4 to 1.1 s per pass (medians), and after each cut before the restart. A marker is a hit if it is read before its move began, or after the client saw `done` or `aborted`. The last pass found every resident. |
| Random faults | Power cuts of one node or a whole jurisdiction, also during a recovery; pauses of 2 to 3 s. Every cut dropped the data of a file that was appended to without a sync. |
| Scripted faults | Cuts of two regions; of all nine nodes; during a catch-up; with disks limited to 600 operations/s; of the two current replicas while the third was isolated, after which only one returned at first. Symmetric, one-way, partial and border partitions. On `bf13917`, a pause of 20 s. |

### Results

| | `be31b0d`, both kinds | `bf13917`, random | `bf13917`, scripted | `bf13917`, no faults |
|---|---|---|---|---|
| Power cuts, counted per node | 60 | 55 | 26 | 0 |
| Recorded calls and move events | 2,932,261 | 2,710,762 | 2,087,982 | 2,743,367 |
| Acknowledged transactions | 1,099,696 | 1,045,096 | 796,099 | 1,103,470 |
| Of these, after an unknown outcome | 6,801 | 4,204 | 3,023 | 0 |
| Moves done; aborted; erasures | 7,010; 1,334; 995 | 6,534; 1,259; 861 | 4,631; 946; 682 | 5,905; 1,199; 867 |
| Answers that `bench` checked | 21.6 M | 14.3 M | 10.4 M | 13.4 M |
| Violations in the history and in `bench` | **0** | **0** | **0** | **0** |
| Search passes; hits; hits shown to be false | 5,182; 2; **0** | 4,510; 2; 2 | 3,560; 1; 1 | 4,663; 2; 2 |
| Findings of `audit` on nine nodes | 0 | 0 | 0 | Not run |

The last column was meant to have the scripted faults, but their schedule was not started.

**The search's markers were too weak.** In each hit on `bf13917`, a log sector ended five digits into the marker of
another customer, and the next sector's checksum began with three digits that completed a valid marker. The first run
saved no bytes. Its two hits fit that cause: each was in one node's log only, and appeared after passes without it, 9 s
and 153 s after `done`. A marker needs more than two check digits.

| Promise | Evidence |
|---|---|
| P1, P3, at most once, atomic transactions and scans, rising versions | The history check with its final scans; `bench` |
| P2 | The search, and `audit`. No answer came from outside the allowed set, and no `debug` log had a marker. |
| P4 | The search. Every move finished, and `bench` verified 1,347 receipts. The longest successful write call took 4.51 s. |
| P5 | No write was sent and acknowledged while two regions were down. The other jurisdictions continued. |
| Recovery | Every node restarted without an operator, and none exited or logged damage. After a cut of a whole jurisdiction and a restart 2 s later, its write rate took about 15 to 30 s to recover. |

No `bench` run passed its limits. With faults it had misses. Without them, on nodes that shared their cores and disks with the
scanner, the p99 was 20 ms for reads and 39 ms for writes, and up to 6.7 s for a move from `us` to reach `done`.

### Not covered

- A cut kept direct writes and whatever the kernel had written back, and tore no 4 KiB block. The log uses direct writes,
  so **these runs cannot show a missing sync of the log**, or a torn sector. Only the simulator and the crash tests do.
- Cuts were not aimed at a step of a checkpoint. A copy that outlives `done` by less than one pass can escape the search.
- Network traffic, the HTTP API, the cost of a takeover (P6), and peak load.
- Empty, old, damaged and full disks; clock faults; changes of nodes; `region recover`; upgrades; bad input; revocation.

## The check after the edge-case fixes

A third model, which wrote none of the code, checked `3a041ef` on 8 cores of a shared 32-core machine. It found three bugs
and fixed them in `e2bf3ba`, `29909ab` and `688eb21`. Nobody else has reviewed those fixes. Each was behind a documented
assumption or an exemption of a checker.

### Reproductions on nine processes, at `3a041ef`

| Case | Result |
|---|---|
| 16 and 3,000 random bytes in a footer of two nodes, while the third lacks writes | All 300 balances correct, without an operator. **No log line reports the damage.** |
| The same with 12,000 bytes | Unavailable, as documented. After `region recover`, all 300 correct. |
| `--bootstrap` on a replacement disk | A new disk id. An erasure waits for the old disk until it is retired. |
| A start on the retired disk, also with `--restored` or `--bootstrap` | Exit code 1, with the reason on standard error |
| An expired node certificate | The erasure waits and names it. After a valid one is installed, the receipt verifies. |
| Ten edits of a move's JSON; the Java client's receipt | All ten refused; verified |
| One clock 24 h 10 min behind; three clocks two days ahead (libfaketime) | No payment of 40 repeated in either. Later writes, a re-home, a move and an erasure succeed. |
| A move in a paused node's socket, then a pin through a leader whose clock is wrong by 10 s | **The customer moved abroad**, with either sign. Refused at `b2de043`. |
| `export`, `import`, `get`, `scan` and `txn` with the cluster's files but no `local.json` | Each stays in one jurisdiction. |
| 200 connections that do not read a 4 MiB value, heap of 1 GiB | The node stays up. Slowest write through another node: 0.18 s. With 600 connections of three requests, writes on that port took up to 4 s. |
| Two full ext4 volumes, and a restart on them | 919 of 919 writes refused within 0.26 s, and all reads served. Writes resume once there is space. |
| `eu` to `br` to `us`, with two or three regions of `br` down | Located in 0.09 s. The last node of `br` gives a hint in 0.4 s. |
| `audit` afterwards | No finding on nine nodes |

### Fault harness, with `--customers 96`

| Commit | Options | Result | Calls | Faults | Moves done; erasures | Longest write call |
|---|---|---|---|---|---|---|
| `e2bf3ba` | `--duration 300 --seed 411` | **Passed** | 272,023 | 89 | 1,739; 220 | 4.8 s |
| `b2de043` | `--duration 120 --seed 412` | **Passed** | 172,000 | 44 | 1,117; 121 | 4.7 s |

They check P1 to P5, the fencing of P6, and at-most-once, at under 1,500 calls/s. The cost of a takeover was not measured.

### Changes to tests

| Change | Verdict |
|---|---|
| 3402166, `ShardFuzzTest` | Stricter: 20,000 more inputs, half of them with incarnations. |
| 3402166, `PlacementTracker` | Stricter: after a loss, only the jurisdictions of the customer's moves may hold contents, instead of all. That is still wider than P2, which the promises page now says. |
| 3a041ef, `Disaster` waits for a durable join | As strict: an empty snapshot is a lost disk, and a recovery needs one disk with data. |
| 3a041ef and ca5f025 exempt erasures after any two losses | **Wider than the documented limit.** The customer must now have been resident in the other restored jurisdiction. |
| 3a041ef resets the version after a lost creation | **It hid a bug**: the runbook promises that no version is issued twice. The reset is removed. |
| 92bb0be removes `ReportTest.skipsOnlyExemptRegions` | Stricter: `PassRulesTest` exempts a jurisdiction only while it lacks a quorum, and fails misses before, after and elsewhere. |

With two disasters wherever allowed and every erasure given to the operator, 1 of 3,000 seeds failed at `b2de043`: seed 119,
by the repeated version. Seeds 1 to 2,500 pass at `688eb21`.

### Still preventable

- With two restored jurisdictions, an erased customer can return in the earlier one although the operator gave its receipt
  (4 of the 3,000 seeds). The command lists it only if the restored data shows an earlier move.
- `server` formats a data directory on tmpfs without a warning.
- A delayed placement command still depends on wall clocks if two are wrong, or one by less than 1 s. Recording the
  monotonic time of each apply would need no wall clock, but would refuse valid commands after a restart. It was not built.
- `status` says that a jurisdiction with two full disks serves and survives a region loss. Only its problems name the disks.

## The final check

Commit `bfc5953`. **No run had a violation.** `bank` kept its latency limits at 4,000 operations/s, and not at 20,000.

### Fault harness

Two runs of `bin/fault-test --duration 1800`, started with the script's last command on prebuilt jars. The second had
`DOMICILE_JAVA_OPTIONS="-Xmx10g -XX:SoftMaxHeapSize=4g"` for its history. Its load saturated the CPUs in a shorter run.

| | `--seed 311 --nodes-per-region 2 --membership` | `--seed 312 --customers 192` |
|---|---|---|
| Result | **Passed** | **Passed** |
| Calls, failed ones included | 728,860 | 3,067,008 |
| Faults | 386 | 538 |
| Membership changes; region losses during them | 111; 49 | |
| Moves done; aborted | 6,118; 1,888 | 25,443; 7,779 |
| Erasures done | 694 | 3,155 |
| Transfers accepted | 3,495 | 3,358 |
| Data directories audited, with no finding | 54 | 9 |
| Longest wait for a recovery | 17 s | 25 s |
| Longest write call | 4.8 s | 5.45 s |

The call of 5.45 s ended in a retryable error, since `write_stall` reports any other answer after 5 s. The
load was 400 and 1,700 calls/s, so the runs say nothing about faults at peak load. The harness does not run
`region replace` or `region recover`.

### Power cuts

The harness cannot drop unsynced writes, so a separate driver, which is not in the repository, used the Java client on a
nine-node local cluster. 2,000 customers, 20 of them with 3 MB, made about 4,500 transactions/s. Each transaction added 1
to a balance, inserted a ledger entry and overwrote a record, under an idempotency key. 120 threads re-homed, moved and
erased customers. The driver appended every acknowledgement to a file that survived the cuts.

A cut killed all nine nodes and the driver at once, and dropped the unsynced writes on the nodes' volume; a file that the
driver rewrote without a sync was old after each. After a cut the driver searched the raw files for customers' markers with
its own scanner, started the nodes, and compared every record with its history. It then finished the interrupted moves,
searched again, and repeated each unanswered write with its key.

| Figure | Result |
|---|---|
| Cuts | 8: seven under load, with 118 to 120 moves in progress, and one during the recovery from another |
| Acknowledged transactions; lost or repeated | 1,055,905; **0** |
| Found applied after a cut without having been answered | 563 |
| Moves done, 110 erasures included; unfinished | 6,486; 0 |
| Markers outside the allowed set, or in a log | **0**, while the last search found all 1,890 residents |
| `audit` at the end | No finding on nine nodes |

**The first cut, on f73ceef, failed.** It came two minutes after `local start`. Every `node.json` was empty, so no node
could start: the file was renamed without a sync. bfc5953 fixes that, and its first cut came under a minute after
`local start`. With those files recreated, the f73ceef cluster had all its acknowledged writes, after a second cut too.

One attempt on bfc5953 was invalid: a cleanup command had not run, so the driver compared the f73ceef cluster with an empty
history. It reported 13,489 misplaced markers, which shows that the search can fail.

### Benchmark with faults

`bin/domicile bench --customers 20000 --rate RATE` at full length, with fixed heaps of 1,500 MiB. The nine nodes and the
generator shared the 8 cores. There were about 125 re-homes and 14 moves per second. Latencies are over the network floor.

| Workload, ops/s | Violations | Longest write outage; move stall | Read p99; write p99 of the worst region | Verdict |
|---|---|---|---|---|
| `bank`, 4,000 | 0 | 480 ms; 709 ms | 4.3 ms; 9.3 ms | Passed |
| `bank`, 20,000 | 0 | 535 ms; 795 ms | 13.9 ms; 27.5 ms | **Failed 22 latency limits**, with no miss |
| `two-regions-down`, 4,000; figures of `us` and `br` | 0 | 53 ms; within the limit | 4.0 ms; 8.7 ms | Passed |
| `bank`, 8,000, 100 s, on f73ceef | 0 | 472 ms; 424 ms | 9.3 ms; 18.7 ms | **Failed 17 latency limits**, with no miss |

No run had an election without a fault, and each catch-up took 6 to 11 s.

### Promise by promise

| Promise | Evidence on bfc5953 |
|---|---|
| P1 Durability | Harness `history` and `durability`; the power cuts; the benchmark's final scans |
| P2 Residency | Harness `traffic_residency`, `file_residency` and `log_contents`; the searches after cuts and benchmarks |
| P3 One home, atomic transactions and scans | Harness `history` |
| P4 Atomic move | Harness `move_state`, `receipt`, `write_stall` and `audit`; the moves that the cuts interrupted |
| P5 No failover abroad | Harness `write_without_quorum`; `two-regions-down` |
| P6 Batched takeover | Fencing, by `history`, and the outages above. The run with 7 M homes was **not repeated**. |
| At most once | Harness `history` and `transfer`; the repeated writes after cuts |
| Empty, old and damaged disks; recovery; changes of nodes | Harness faults, `liveness`, `process_exit` and `drained_node` |
| Revocation, `region recover`, full disks, failed syncs, clock faults, bad input, home following, the audit log, no failed request in a planned change | **Not in these runs.** Only the tests that the promises page names check them. |

## Earlier fault harness runs

| Commit | Options | Result |
|---|---|---|
| 8aa9ce3 | `--duration 1800 --seed 101` | Stopped after 300 s with three false `file_residency` reports; see bugs.md. |
| 5d86d22 or a close ancestor, with the harness of a3b483a | `--duration 1800 --seed 101 --nodes-per-region 2 --membership` | Passed: 826,135 calls, 424 faults, 117 membership changes, 6,572 moves done, 55 directories audited. |
| d8a8176 | `--duration 780 --seed 102 --membership`, full JIT | Passed: 213,626 calls, 126 faults, 41 membership changes, 2,386 moves done, 26 directories audited. |
| e181db5 | `--duration 1800 --seed 201 --nodes-per-region 2 --membership` | Passed: 557,360 calls, 371 faults, 115 membership changes, 6,592 moves done, 57 directories audited. |
| e181db5 | `--duration 1800 --seed 202 --membership`, full JIT | Passed: 343,618 calls, 275 faults, 75 membership changes, 5,266 moves done, 31 directories audited. |
| f73ceef | `--duration 600 --seed 301 --membership` | Passed: 2,627 moves done, 31 directories audited. |
| f73ceef | `--duration 600 --seed 302 --customers 192`, heaps of 1,500 MiB | Passed: 6,055 moves done, 9 directories audited. |

## Two regions down

`bench/workloads/two-regions-down.json` is `bank` with `eu-1` paused and `eu-2` killed from 60 s to 120 s of 180 s. Moves to
and from `eu` are requested throughout. No request enters abroad, since one that enters in `eu` must fail.

The final check's run passed. Four earlier runs had no violation, and no miss in `us` or `br`. Every blocked move finished after the outage. **None kept the
latency limits (p99 of 5 ms for reads and 10 ms for writes), and on this machine most windows before the fault missed them
too.** The table gives the range of the read p99 over the floor, in ms, over the 10 s windows of `us` and `br`.

| Run | Set-up | Before | During | First 10 s after | What it showed |
|---|---|---|---|---|---|
| 1 | 12,000 ops/s, nothing pinned | 4-105 | 5-118 | 1,294-2,425 | The restart of `eu` starved the others of CPU. Jurisdictions must not share cores. |
| 2 | 6,000 ops/s, two cores per jurisdiction and for the generator | 3-9 | 5-991 | 281-426 | The stall probes of the blocked moves grew to 7,000 payments/s, twelve times the writes of `us` and `br`. They now send one per second. |
| 3 | The same with that fix; twice the moves | 4-21 | 5-117 | 96-155 | The latency equals the generator's own lag: its one thread also retries 2,500 failing `eu` requests. |
| 4 | 2,000 ops/s, measured by a second generator with 2,000 ops/s in `us` and `br` only | 5-61 | 4-19 | 20-29 | No difference beyond the noise. Writes: 10-92 before, 11-59 during. |

In run 4 the heap after a collection was 29-41 MB on the sampled `us` and `br` nodes before the fault, and 30-43 MB during
it. Their resident memory rose by at most 5 MB, and their file descriptors by about ten. A customer who moves into `eu`
just before or after the outage is refused as retryable for longer than `move_stall_millis`, so that limit can fail too.
Runs 1 and 2 used ZGC, and runs 3 and 4 generational Shenandoah. Runs 1 to 3 also counted 6 or 7 elections outside the fault; in run 2 `us` had stalled for a second.

## Review of changes to tests

| Commit | Change | Verdict |
|---|---|---|
| e351cc2 | Check digits in the benchmark's markers | As strict: the length is the same, and every whole marker is still found. A cut marker passes as another customer's one time in 1,024 of those in which it did before. The run id shrank to 4 characters, which can only add false reports. The cause that its author inferred was later observed in the harness. |
| ea33924 | Sequence gaps are checked per replica; the lasting fault goes to the corrupted node | Stricter for changes that keep records. A change that replaces all records may now skip, which the design allows. Two replicas out is outside the promise. |
| 077da00 | Receipts may omit a released disk, and one that a restore gave an old replica | As strict for a fixed membership. A release is itself checked by a byte search, and a restored disk by the final one. |
| 0c55ccc | Maps spread between any two nodes; the operator adds a node for a stuck move | The first matches the server. The second concedes a real limit, which the runbook states. |
| 2292fc3 | A node has at most 8 peers, with a mean up to 2.5, instead of exactly 2 | **Looser.** The balancer moves replicas during the run, so 2 is no longer exact. The bound on messages is unchanged. No promise depends on it. |
| 3c01793 | A removed node's process stops instead of losing power | **Milder.** It matches what the server does, but a client can still wait 400 ms for a removed machine that is switched off within 4 s. |
| 3e9ad0f | The heap test no longer requires the resident customer's markers after the move | As strict on the erased customer. The same search must still find markers before the move. |
| 26faa80 | `bin/test` runs 14 of the 23 planted bugs | Less coverage by default; a property runs the rest. |
| 074d121 | Restores overlap other faults, with 400 ms instead of 1 s to detect them; `ONE_LEADER` | Stricter. |
| e181db5 | The simulator skips an unflagged restore if no peer has received a later durable position | **Milder**, and within the design: no peer can see that rollback, so it needs `--restored`. The promises page states the assumption. |
| c9980a1 | The harness kills a node before it restarts it | The same fault as before, now that `local restart` is graceful. |
| e211c57 | A corrupted node's exit is excused only if it reports corruption | Stricter. |
| 7775fbe | The proxy verifies no certificates, and refuses early for a node that is down | No check changed. |

The other commits under `testing/` up to e181db5 add checks or only restructure code.

The check's own changes to tests: the marker suffix, the exemption of HTTP ports and of a paused gateway from
`traffic_residency`, a shorter dead node delay, C1-only node JVMs, the slower stall probes, and `exempt_regions`.
A second reader checked the suffix, the exemptions, the probes and `exempt_regions`. The suffix finds every whole marker.
The exemptions cover clients only, and a test shows that a paused node's own frames are still reported. The probes are
slower only while a destination has no quorum, which makes that load lighter. Only `two-regions-down.json` exempts regions,
and only from limits, not from violations. `RecordedWorkload`'s parity bit keeps one flipped bit from spelling another
marker, and is as strict.

### From e202e2c to bfc5953

No change hides a violation of a promise. The review read the changes to existing tests and checkers; it did not run the
planted bugs.

| Change | Verdict |
|---|---|
| `TakeoverCostTest` sums 30 takeovers | As strict on a dependence on the number of homes: the limit is still 10%. Each takeover must still finish in 1.5 s and apply under 20 changes, and must now have groups to take over. |
| `AuditIT` writes until a checkpoint | As strict: the expected findings are the same. An erasure no longer causes the checkpoint that the test needs. |
| `MembershipIT` waits for the removed node to stop | The same assertions. It no longer checks `disk list` before the node has learned of its removal. |
| `MarkerScanner` and `MarkerSearch` remove valid sector headers | Stricter: they find a marker that a header cuts, and search an invalid sector whole. They now depend on the product's `SectorHeaders`; the power cuts' scanner does not. |
| `RequestFramesFuzzTest` expects a frame with unknown fields to be refused | As strict: every input still has one expected result. |
| `ObservedStore` allows sequence gaps after `acceptDataLoss` | Only two cases of `SurvivorRebuildTest` call it, after destroying two disks. No campaign does, and a sequence must still rise. |
| `Scenario` draws `maxTransfers`; the simulated disk misses its cache | More coverage. No simulator limit changed. The new draw changes what each seed does. |
| `STORE_NOT_PURGED` and `LOG_NOT_PURGED` replace `CHECKPOINT_INSTEAD_OF_PURGE` | Stricter: one planted bug for each half of a purge. |
| `KnownPlacementFaultsTest` delays a request with a placement version | Stricter: the client's clock is a minute ahead, and aborts and re-homes are covered. |
| `ModelComparison` expects a purge to make only fenced customers durable; `SegmentStoreCorruptionTest` adds a checkpoint | **Milder**, as is the new contract of `RecordStore.purge`. The log holds the other changes. The check of erased bytes is the same. |
| `RecordedWorkload` starts a checkpoint with each purge | **A gap.** `SegmentStoreCrashTest` crashes at every mutation of the two together, but never of a purge alone. Only random crashes cover that. |
| The fault case of `TransferIT` moved into the harness | Longer, and with all faults. It no longer requires that the final recovery finds an abandoned transfer. |
| Acceptance tests share a cluster and run commands in process | The same assertions, with less use of `bin/domicile` itself. |

## Two harness runs of 30 minutes at ce5185c

The run with one node per region passed, with 6,222 finished moves.

`bin/fault-test --duration 1800 --seed 208330140 --customers 48 --nodes-per-region 2 --membership` failed with one
violation, `unexpected_error` at 694 s: `TransferWorkload.runMoves` threw `wrong_jurisdiction: no client for jurisdiction br`,
5.3 s after a fault began to drop the outbound traffic of `eu-2`. No other check failed. The likely cause is in the harness:
it repeats `startMove` without an idempotency key, through a router that knows only the source, so a repeat after a lost
response finds that the customer has left. This is inferred from the code and the timing, and has not been reproduced.
That guess was wrong: the router followed the hint of a retryable error ([bugs](bugs.md)).

## Simulator and harness on the new data path

Seeds 1 to 100,000 pass at `bf13917`. The 31 planted bugs of `bin/test` are revealed there; the 11 rare ones were only compiled.

Two harness runs of 30 minutes pass at `da457e7`, each on eight cores: seed 688725322 with 6,471 finished moves, and seed
208330140 with `--nodes-per-region 2 --membership` and 6,038. [Bugs](bugs.md) has the two earlier failures of the second.
