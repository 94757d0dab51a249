# Exporting one version of a customer

## Problem

`export` read a customer as independent scan pages. Two accounts that always sum to 0, with 12 MiB between their keys, were exported with
sums of 76 to 232. An export is the source of `customer restore`. The store keeps no old versions, and writes must not wait for a reader.

## Options

| Option | Result |
|---|---|
| Repeat the scan until the version is unchanged | Never ends for a customer who is written all the time. Not built. |
| Freeze the customer | Stalls payments for the whole read. Not built. |
| Keep the old values of overwritten records on the leader | Adds a disk read to each applied change, can need the customer's size in memory, and is lost in a takeover. Not built. |
| Stateless passes: one scan, then deltas until one fits a page | The first plan. The last delta must be one step of the shard, but a delta scan passes the whole memtable, of up to 256 MiB, and each extent's metadata, however few keys changed. Dropped after reading the cursor. |
| A session around the `Export` of streams, which observes the changed keys | Built. The last page takes only point reads. |

## Design

- A session is only a cache. The cursor has a delta base and a key, so any replica continues with a delta and the rest of the scan.
  Without that delta, in another jurisdiction or after a recovery, the page tells the client to discard what it has.
- Each page has a new random token. With a page number, a duplicated request would advance the session unseen, and the client would miss a page.
- A scan page has 1 MiB. A page of changed keys has up to 8 MiB, so that the largest transaction fits.
- The command sorts the mutations in runs of 16 MiB, so the format and order of the output are unchanged, and a failed customer leaves no line.
  The temporary file is unlinked and encrypted: a user who pipes an export has not chosen a disk for its contents.
- No bounded reader can catch a faster writer. The command rejects the customer after changes of 1 GiB plus four times its size, or after 64 resumptions.

## What failed

To bound the memory of changed keys, a session first stopped tracking at the limit, and followed its scan with another delta. With a limit of
15 keys, five of the ten seeds did not end in 1,000 pages. Now a page also drains the changed keys during the scan, once
they exceed the session's share. Only a session whose client falls behind reaches the limit, and it is dropped.

On real processes, a takeover then revealed [a slow path of the delta scan](bugs/delta-scan-beside-large-record.md).

## Measurements

Nine nodes, the command and the writer shared three cores of a busy virtual machine. The old and the new command ran alternately against the
same nodes, and wrote identical files. Values have 128 bytes.

| Customers | Before, s | After, s |
|---|---|---|
| 10,000 of 33 records | 5.8, 5.2, 5.2, 4.3 | 4.2, 6.3, 4.2, 6.3 |
| One of 1,000,000 records | 13.7, 11.8, 11.5, 12.3 | 9.4, 11.6, 14.4, 10.0 |

The large customer was then exported once under each load, with a heap of 128 MiB. Each transaction changed two accounts and added a
record. In each export the accounts and the number of those records agreed.

| Load | Export, s | Transactions/s | Write p99 and maximum, ms |
|---|---|---|---|
| 64 writers, no export | | 8,000 | 15, 25 |
| 64 writers | 15.0 | 5,500 | 32, 73 |
| 64 writers, export from another region | 18.8 | 5,200 | 28, 51 |
| 2 writers that also overwrite two values of 1 MiB | 20.4 | 40 | 113, 143 |
| 64 writers, 1.9 million records, and the leader is killed after 5 s | 26.3 | 1,800 | 82, 676 |
