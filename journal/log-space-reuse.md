# Reusing log space without zeroing it

## Problem

Format 3 zeroed and read back every truncated byte, so each byte of the log crossed the device three times. Recovery
needed the zeros to tell a torn tail from corruption, and erasure needed them because nothing located truncated contents.

## Design

| Choice | Alternative (reasoned about, not built) | Why |
|---|---|---|
| Each sector stores the number that its segment had when it was written (0.8% of the space). | Only the offset in the checksum, as before | A stale sector would be invalid, like a corrupt one. A flipped bit in the last commit would then look like a torn write. |
| No fragment crosses a block, and each fragment of contents names its owner and generation (16 more bytes per record). | Frames as before, and exact ranges in memory | Commits overwrite the head of a stale record first, and `audit` must attribute the rest. The eraser decides by the block that it has read, so it cannot zero a reused range. The index shrank from 32 to 8 bytes per entry. |
| The eraser and the commit thread lock ranges at the write frontier. | Erasing on the commit thread | A purge takes tens of milliseconds. An overwrite that is not synced yet is no erasure, so the eraser waits for it. The simulator runs tasks atomically and cannot see this race; a test with real threads fails without the lock. |
| The manifest names the offset at which format 4 begins. | Rewriting an old log at the first start | It needs no free space and no time. |

## Measurements

Nine logs in one process on an 8-core virtual machine, with 150,000 records of 470 bytes per second and a purge of 17
customers per log every 0.9 s. That is the log traffic of `bank` at 300,000 operations/s. Each row is 30 s on a quiet host.

| Log | Written, MB/s | Read, MB/s | Append to durable, p50 / p99, ms | Purge p50, ms | Maintenance cores |
|---|---|---|---|---|---|
| `02d99eb`, truncating 64 MiB | 190 | 94 | 1.09 / 2.66 | 12 | 0.12 |
| Format 4, still zeroing | 195 | 96 | 1.14 / 2.59 | 9 | 0.10 |
| Format 4, reusing | 99 | 2 | 1.13 / 2.44 | 16 | 0.05 |
| The same, truncating 256 MiB | 106 | 7 | 1.16 / 2.94 | 65 | 0.17 |

Seven more runs, while the host was noisy, gave the same bytes within 15%, and a p99 of 5 to 11 ms in no consistent order.
So reuse halves the bytes, and I could not show a gain in latency, which I had expected. A longer log makes purges
dearer: a customer has more entries in it, and each costs a read, a write and a read-back.

## The first purge after a start

At first (`d434329`) an open did not index the log, so the first purge waited for a checkpoint and then zeroed all stale
space. I estimated 1.5 s for that. In a run with a restart of one region, `done` had a p99 of 8.3 s. An open now indexes the
blocks that it reads anyway, and compares their owners with the store's tombstones (`d37829f`). On nine nodes at
300,000/s, the slowest `done` was 5.9 s before and 3.7 s after; one run each, with other changes between them.

## What went wrong

- Both planted bugs for stale bytes survived a search of several minutes. The harness did not reload the log's package,
  so it ran the unchanged classes. After that fix, seeds 2 and 5 revealed them.
- The first commit after a start replaced the recovered index of its segment. Simulator seed 2 found the surviving bytes.
- The benchmark's byte search skipped files that vanished. That was harmless while a renamed segment was all zero.
