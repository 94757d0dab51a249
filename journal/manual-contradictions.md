# Where the manual of 0.4.0 disagreed with itself or the product

One model listed every promise of the manual, and another followed the manual as a bank would. This is how their differences were settled.

## The manual was wrong, and is corrected

- A purge needs no `expected_epoch`, and purges and holds take an idempotency key. A release and the erasure of a duplicate take a digest too.
- Every role may read health and metrics. Role `backup` may locate. An operator reads the names of holds, and gets no listing over HTTP. The console works with `operator`.
- `backup add` needs the authorities. `operator` may run `backup list`. A new agent's history starts when it is added.
- The audit log's actions lacked those of feeds and agents. The runbook's waits of a move lacked agents, disk space, transactions and expiry.
- `lost` and `duplicate_id` are not refused as `records_damaged`. Damage can stop a partition beside a lagging replica. A receipt can rest on a destroyed disk.
- An HTTP caller repeats refused connections in a rolling restart. A repeated key fails after a purge of its result or a restore.
- The transfer example's commands lacked the option for native access, and `Reconciler` a command for the release archive.

## The product was wrong, and is fixed

Each has a file in [bugs](bugs.md).

- Recoveries served partial transactions, purged values and undone moves, and seeds forgot retired disks. A backup had a gap after its first snapshot.
- `receipt verify` read alike for an erasure and a move, `--receipt` overwrote files, and `DomicileMovesStuck` missed a stuck erasure.
- `status` named a missing file in place of a missing role. A bulk move advised a repeat for errors that no repeat ends; it now says to resolve them.

## Left as they are

| Difference | Reason |
|---|---|
| Throughput, size, takeover times and latency bounds are below the targets. | They need speed work. [Performance](../docs/performance.md) has the measured figures. |
| Jurisdiction and home belong to a customer, not to a record. | That is the design: a customer is the unit of law and of transactions. |
| `done` has no time bound while a holder is down, and moves and locates wait for other jurisdictions. | An earlier `done` would be false. |
| An HTTP caller can send contents to a former jurisdiction. An undetected rollback or a false attestation breaks promises. | They are in the README's known issues. |
| A purge keeps the hashes and sums of idempotency results. | The retry of a payment needs them. [Retention](../docs/retention.md#purges) says so. |
| `customer erase` asks for no confirmation. | A prompt would break the scripts that follow the released manual. |
| `backup list` needs a node. The console and the problems of `status` omit agents, which have a table of their own. A restore's audit line lacks its time, and a hold's its name. Purges and holds take no digest. | Each would be a new feature. A hold's name must be erasable, and the audit log is not. |

## Not settled

- With two regions paused, `status` shows the healthy survivor as `catching_up`.
- A purge, and a lock whose last customer is unavailable, have no stated bound on the wait of that customer's requests.
- The statements on ZFS, and `Cannot upgrade` beside the promise that old data opens, were not run.
