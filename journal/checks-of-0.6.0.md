# Checks of 0.6.0

A model that wrote none of the changes read them, and then tried the likeliest faults on unchanged programs, through HTTP and the command line.
The clusters had three or six local processes without emulated delays, on two or three cores of a loaded machine. The builds were from `347de799` to `22f7b631`.

## Findings

All six are in `import` and `export`, and the faulty command exited with 0 in each. Most come from a new record or header field that another feature did not carry or undo.

| Steps | Wrong result | Runs that showed it | Fix |
|---|---|---|---|
| Put a customer's records. Import a file with the same values, or with one other value, which is rejected. Delete that record, and repeat the import. | The deleted record exists again. A batch that wrote nothing had stored no receipt. | One per variant | `6c3e4cb6` |
| Create a restore point, import a file, run `backup restore` to that point, and repeat the import. | It reports the records as imported, and they are missing. The restore had kept the receipts. | One | `6c3e4cb6` |
| Import a file, delete a record, and create a restore point. Lose all disks, seed and recover the jurisdiction, and repeat the import. | The deleted record exists again. The backup had no receipts. | Two | `917d9bfd` |
| Import a line with `"pinned": true`, re-home the customer, and import another file that pins it to the first home. | The customer stays where it is. Both files had the same idempotency key for the pin. | Two | `3c99d216` |
| Put a record with a time to live. Import a line with its value and no `expires_at`. | The line counts as imported, and the record then expires. | Two | `3c99d216` |
| Damage a payment's stored result on all replicas, and run `customer restore --yes` with records that include the payment. Export the customer, import it under another id, and repeat the payment there. | It pays twice. The export had dropped the refusal of unknown keys. | Two | `ac78b19b`. The import of a `backup export` still [acts like a release](../docs/recovery.md#a-customer-is-damaged). |

The first five passed on real processes after their fixes. After the sixth fix, `export` rejected that customer.
Without the triggers, a repeated import kept a deletion, and the restored customer refused the payment's repeat.

## What passed

Each row has its own checker, which compares the answers with what the clients had sent.

| Subject | Check | Validation of the checker |
|---|---|---|
| Feed gaps | 4,716 writes ran beside moves, aborted moves, purges, erasures, re-homes, holds and expiry. A region was killed three times, and once returned with an empty disk. Eight readers paused for up to 25 s. Each write was exactly one change, or lay in a gap, and a snapshot or a departure followed each gap. Two readers continued after 115 `feed_gap` errors with the same cursor. | Without the gap events, it reported 3 lost writes of 27. |
| One state in an export | Eight exports of 700 to 873 customers, by ids and with `--all`, ran beside 5,911 transfers, creations and re-homes. Four had killed or paused regions, and four had purges. Each had whole transfers, every transfer acknowledged before its start, and exactly their idempotency keys. | With `--separate-states`, it reported 11 partial transfers. |
| Lost idempotency keys | The refusal held in a transaction across customers, and after a re-home, a purge, a move, a move back, `backup restore`, a crash of all nodes, and a seed. | After `customer release`, the repeat paid again. |
| Import receipts | The repeat kept a deletion after a move, after a purge, with a partly unchanged batch, and with appended lines and a checkpoint. | The findings above |
| Erasure during a drain | A node was drained, killed and restarted during 1,349 erasures and purges. Its dropped replicas erased 37 customers singly. No file of that region had a removed value, but a search could end up to 6 s after `done`. | None |
| Non-blocking reads | 9,587 writes, repeats, failed conditions, reads and scans matched a model across restarts with an evicted page cache. Only 133 requests were counted as misses, so this is weak evidence. | None |
| Slow HTTP batches | 400 batches arrived in five pieces, with absent customers, escaped field names and values that look like JSON. Each outcome matched the stored value. 43 batches got 503, without an effect. | None |

The feed's checker first reported one lost write. It had assumed that a change's time precedes its acknowledgement, but the first part of a transaction can get its time later.
It now takes the time from a reader that has the change, and otherwise allows such a part 5 s.

## Not covered

- Shared connections. A Java load reached about 2,500 requests per second, below the rate at which a shard asks for them, so their code was only read.
- The upgrade from 0.5.0, its rollback, and everything below feature level 3.
- Feed gaps from the retention, a quarantine or a restore, and `feed read`.
- Exports without a backup agent, during moves, or across jurisdictions. By the code, each jurisdiction has its own cut, so a customer who pays and moves between two cuts could leave half of a transfer. Only a local cluster allows such an export.
- Seeds and restores around a recovery, and lost decisions and links.
- Leader placement, the balancer's decisions, replaced TLS connections, and an agent whose nodes were all replaced.
- Network partitions, wrong clocks, full disks and power cuts.
