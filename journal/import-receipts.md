# Repeating an import

## Problem

The manual tells operators to repeat an interrupted `import`. The repeat wrote every line again, so it [undid the payments](bugs/repeated-import-overwrites-admitted-retry.md) that finished customers had accepted.
A fix must also cover a record that was deleted since, an input from a pipe, a customer whose lines are scattered, and nodes of 0.5.0.

## Options

None of the rejected ones was built.

| Option | Result |
|---|---|
| Write only missing records | Keeps every put, at any feature level. It creates a deleted record again, such as a spent voucher. It is the base of the design. |
| Store a hash of the file with the customer's last line | A stream has neither a hash nor a known last line until it ends. A large customer that is served while half written has no mark. |
| Store the last line number and the input's checksum there | A customer's batches would have to run in order, and the repeat cannot verify a line that it has not reached. |
| Write only customers whose last write was an import's | A re-home, an expiry and a stored key raise the version too, and nothing could be added to a customer in use. |
| An idempotency key per batch | Works on 0.5.0, but lasts 24 hours, appears in exports, and is refused while the customer awaits its keys. |
| A receipt per batch | Built. |

## Design

- A receipt is an expiring system record in the batch's own transaction. Its key is a keyed hash of the records and their line numbers. Without the numbers, the third of the lines `k=1`, `k=2`, `k=1` would be skipped.
- So batches must be equal in every run, and the size of a window cannot follow the heap. The number of windows in flight does.
- A run may replace the versions that it has written, or found in receipts, so the last line for a key still wins. It keeps them in memory; an evicted one causes a rejected line, never a wrong value.
- A receipt says whether its batch omitted a rejected line. Otherwise the repeat of a run that died before its report would exit with 0.
- A batch that changes no record gets a receipt too, and a receipt whose write a restore has undone counts as absent. The first version lacked both; a model that tested it got a deleted
  record back, and an import that reported success without writing.
- Below level 3, a missing record proves nothing. So the run creates records only in customers whose version was 0 when it first met them.

## Limits

A backup has the receipts, so a seed has exactly those of its records. They are a record kind of their own for that: replicas derive the journal's list of backed-up keys, and release 0.5.0 omits the run id from it.
Exports lack receipts, and `backup restore` brings back none that a recovery has lost. Then, after 30 days, or with an edited input, a repeat still replaces no value, but creates deleted records again.

## Measurements

Three local nodes with emulated delays and the command shared ten cores of a busy machine. Release 0.5.0 and this version each had a cluster, and ran alternately, with new customers
in each of three rounds. Values have 128 bytes. Times are in seconds, and include about 2.4 s for starting the command. The first round also warmed the nodes up.

| Command | Customers | 0.5.0 | This version |
|---|---|---|---|
| `import` | 3 of 3 records | 3.3, 2.6, 2.7 | 2.9, 2.6, 2.6 |
| `import` | 15,000 of 33 | 11.1, 9.6, 8.7 | 12.9, 7.6, 7.3 |
| `import` | 40,000 of one | 8.9, 7.2, 5.3 | 8.4, 6.5, 6.7 |
| A repeated `import` | 15,000 of 33 | 17.6, 10.1, 10.4 | 14.1, 6.6, 6.5 |
| `export`, without a backup agent | 3 of 3 | 2.6, 2.5, 3.0 | 2.8, 2.4, 2.5 |
| `export` | 15,000 of 33 | 6.3, 4.9, 5.4 | 7.7, 6.0, 5.3 |
| `export` | 40,000 of one | 7.5, 6.1, 6.3 | 7.4, 7.5, 6.5 |

The cost of the receipts is within the noise. A repeat no longer reads or writes the records. With a heap of 128 MiB, the command imported 80,000 scattered lines, 300 values of 400 kB, and 24 of 4 MB.
