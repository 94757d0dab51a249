# Independent checks of version 0.3.0

Models that wrote none of the fixes ran these on real processes over loopback, each on 3 to 8 cores of a shared machine. Each find
has a file in `bugs/`. [The promise check](promise-check.md) has the checks of earlier versions.

## Recorded histories

| Commit | Calls | Faults | Result |
|---|---|---|---|
| `f8b67416` | 470,829 | Its list was not kept | No violation |
| `eae34b58` | 349,386 | Kills, pauses, cuts, empty, old and replaced disks; a node added and removed | No violation. The checker found 18 of 18 planted kinds. |
| `eae34b58` | 181,407 | 14 recoveries of jurisdictions, 10 of them in pairs, under moves and erasures; 40 other faults | The key of a request that joined a move was not replayed. The checker found 80 of 80 planted violations, before two of its rules were relaxed after false reports. |
| `6fa9b7b9` | 220,695 | 23 faults | No violation. The checker found 18 of 18 planted kinds. |
| `6fa9b7b9` | 103,533 | 16 recoveries of two or three jurisdictions; `region replace` and `node remove --dead` twice each | A claimed customer could not be located. One key was not replayed after its records were lost; the recorder now skips such keys. |
| `fc4a5db3` | 914,000 | About 180 faults and 56 recoveries, also during traffic and with two shards | Three bugs, all in recoveries that lose data. The checker found 40 of 40 planted kinds, after two plants were corrected. |
| `6dd60db4` | 63,818 in the phase with losses | The same harness, one run | One customer had a repeated version, which is [an open bug](bugs/recovery-repeats-version-of-discarded-write.md). |

All but the first cover durability, one home and one history per customer, transactions, idempotency keys, epochs, moves, receipts,
and the files' contents while no move is open. **They do not cover** these promises:

- Damaged, failing or full disks, power cuts, block-level rollbacks, gaps and `customer restore`.
- Wrong or suspended clocks, and the expiry of keys.
- Contents in traffic, logs or heaps, and in files at the moment of `done`.
- Except in the last two: drains, and a recovery during traffic or with several shards. In none: copies of mixed ages.
- Latency, takeover time, overload, memory bounds and slow links.
- Roles, certificates, audit logs, metrics, upgrades, `import`, `export` and the transfer example.

## Load at `eae34b58`

With default settings and 10,000 to 24,000 requests/s, 16.2 M answers were checked under kills, pauses, power cuts, and slow, hung and full
disks. None was wrong, and no node crashed. No planted violation validated that checker. Seen and not explained:

- With nine nodes on five cores, requests failed for about 50 s after a jurisdiction restarted (2 of 2).
- With one region down and flushes of 100 ms, a survivor gave up its groups for 5 s (once). The guess is that `LogMaintenance.extendLog` publishes space only after allocating all segments.
- A drain to a node with flushes of 400 ms moved none of 7 replicas in 115 s (once, without a control).

Nine loads with values of 4 MiB and heaps of 384 or 768 MiB crashed no node. Sixty concurrent puts of that size delayed another user's small
writes by up to 4.5 s.

## The runbook at `eae34b58`

All 14 entries were followed on clusters whose nodes had been changed, with 4 region replacements and 4 recoveries. All 32 exports equalled an
exact model. `status` reported an outage after a revocation. Not run: a certificate that has really expired, two full volumes, six rows of the
recovery's table, and seven rows of the tables for stuck moves and drains.

## Disks and upgrades

| Commit | Run | Result |
|---|---|---|
| `6fa9b7b9`, `9b90666b` | About 165,000 writes and 1,764 erasures under 66 power cuts, 37 kills, 16 faults of full disks, and 28 old or empty stores | No violation |
| `379b3c56` | 735 erasures while a full node released replicas, under 22 power cuts or kills | No erased contents on the raw devices |
| `6fa9b7b9` | The upgrade from `e201a4f` through 0.2.0, with 13,393 requests, a restore, `export` and `import` | No violation |
| `820d1aaf` | The upgrade from 0.2.0 by the changelog, with two shards, 6,849 requests and 84 moves | No violation, and no distrusted disk |

No planted violation validated the checkers of the upgrades. Seen and not explained: on a hung disk with `relatime`, a shard's thread blocked in a read.

## Simulator seeds

Seeds 1 to 100,000 passed at release 0.2.0, with fewer kinds of faults. No commit since has run that many.

| Commit | Seeds | Failures |
|---|---|---|
| `6fa9b7b9` | 301 to 10,300 | None |
| `fc4a5db3` | 10,301 to 24,300 | [16673](bugs/repaired-store-stays-marked.md) and [17704](bugs/empty-disk-drops-ordered-plans.md), both fixed |
| `1107e977` | 24,301 to 30,300 | None |
| `bc280785` | 30,301 to 34,300 | [31254](bugs/recovery-adopts-foreign-abort.md), open |

No independent model has tested `9a5e5319` or `6dd60db4`.
