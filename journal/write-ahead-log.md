# The write-ahead log, and the RocksDB store behind it

## Problem

One log per shard serves all its Raft groups. A commit must be one write and one `fdatasync` of space that already
exists. Under 55 moves/s the shard also rolls, truncates and zeroes the log about once a second, which must cost in
proportion to the bytes written and must not delay commits. Recovery must tell a torn tail from lost durable records,
because a replica that lost records may not vote.

## Design

| Choice | Alternative (reasoned about, not built) | Why |
|---|---|---|
| One stream of offsets over 4 MiB files; a roll only ends a frame. | A file per roll. | A roll per second would zero or allocate a whole file, or put a directory sync on the commit path. |
| A checksum per 512-byte sector, with the sector's ordinal in its batch (1.6% of the space). | A checksum per batch. | On a zero-filled file a torn write leaves each sector zero or valid. So a flipped bit is recognized even in the last batch, where a batch checksum would take it for a torn write and drop acknowledged records. |
| Each frame is padded to 4 KiB. | Rewriting the last partial block. | A torn rewrite could damage durable records. The cost is 4 KiB per commit, written once as data and once as zeros. |
| Spare segments are listed in the manifest before they are used. | Finding the end by listing files. | A missing last file is noticed, and the commit path never writes metadata. |
| Two manifest files, both overwritten before the log acts on the change. | Write and rename; or two alternating slots. | A rename needs free space, so a full disk could not truncate. With alternating slots, corruption of the newer one points recovery at zeroed space, which looks like an empty log. |

One loss is not detectable: a device that acknowledges the sync of the last batch and later returns zeros for it. Peers
remember the durable position for that case. In the other direction, a flipped bit in unused space, or a device that
garbles a sector when the power fails, is reported as damage although no durable record is lost.

## Measurements

A 32-core virtual machine with ext4 on a virtio disk, shared with other builds (load average about 4.5), so tails are
noisy. One shard, closed loop, 300-byte records, 1 s of warm-up and 3 s measured; ranges cover three alternating runs.
Latency runs from append to the completion on the shard's thread. CPU is the whole process, zeroing included.

| Records per batch | I/O | Truncation | Commits/s | p50, µs | p99, µs | CPU per commit, µs | Time to erased, ms |
|---|---|---|---|---|---|---|---|
| 1 | direct | none | 3,663-3,973 | 231-253 | 472-496 | 134-208 | |
| 1 | direct | each second | 3,856-4,157 | 211-241 | 492-608 | 119-181 | 12-31 |
| 1 | page cache | each second | 3,249-3,884 | 241-272 | 449-653 | 129-154 | 8-19 |
| 64 | direct | each second | 2,502-3,293 | 266-317 | 974-1,822 | 163-198 | 42-132 |
| 64 | page cache | each second | 2,881-3,280 | 274-307 | 806-1,146 | 174-196 | 25-80 |

Truncating each second does not move the median. I expected the page cache to be clearly worse, because a commit's sync
also flushes the zeros of the same file. It was not: the two are within noise, and erasure is faster through the cache
because its read-back never reaches the device. Direct I/O stays for that very reason, and because after a failed sync
the cache can show data that the device lacks. An idle shard holds 24 to 28 MiB; a busy one keeps up to 64 MiB spare.

## What went wrong

- **The JDK leaks native memory on direct I/O from a heap buffer.** The first runs took 330-470 ms to erase about 50 MB,
  which `dd` writes and reads in 130 ms. My first guess, that the virtual disk splits requests into pages, was wrong.
  `Util.getTemporaryAlignedDirectBuffer` in JDK 25 takes a buffer from its cache and drops it without freeing it if it
  is not aligned. After 4 s of load the process had 458 MB resident, against 244 MB with our own aligned buffer
  (`DirectFile`). No functional test noticed; one now checks the resident size.
- **A false alarm in the erasure check.** Two seeds found the marker `<<<<48>` of a lost record. The bytes were the
  `<<<<4` of a live record at the end of a sector, followed by a checksum that began with `8>`. Markers now repeat
  their id. The seeds and the assertions are unchanged.

## Tests

`LogCrashTest` crashes a random workload at each of its writes, syncs and directory operations, crashes the recovery as
well, and mixes power cuts with killed processes. It runs 20 seeds by default, and passed 200
(`-Ddomicile.seedCount=200`). It caught each of four planted omissions: the commit's sync, the directory sync after
recycling, zeroing the torn tail, and finishing an interrupted truncation. `SegmentedLogTest` flips a bit in every byte
of every file, and expects either all records or a report of damage.

## RocksDB store

One run per size: 30 records of 250 bytes per customer, a 256 MiB budget, files in the page cache, uniform access. Up to
about 5,000 writes/s continued during the purges, and the slowest of them took 2.9 ms.

| Data | Read, µs | Write, µs | Purge of 6 customers, s | Of 20, s | Of 100, s |
|---|---|---|---|---|---|
| 78 MiB | 9.9 | 6.7 | 0.4-0.8 | 0.4 | 0.7 |
| 793 MiB | 20.2 | 10.2 | 2.1-3.3 | 4.0 | 3.2 |

A purge compacts one range over the whole batch once that is cheaper than a range per customer. So any rate of moves
makes progress, but the time to `done` grows with the data. Deleted files are not overwritten.

- Compaction alone leaves record keys in `MANIFEST`. With `max_manifest_file_size=1` each edit starts a new one, but from
  the state before that edit, so a purge ends with one more flush. Without that last step the byte search test fails.
- The store keeps the number of its last flush in a separate file, and reports damage if the database is behind it. I
  added that expecting a truncated `MANIFEST` to open as an older state. That guess was wrong: RocksDB reported every cut
  that lost data, at record boundaries too. The number stays because it exposes a database whose files are all gone.
- The Java binding has no compaction filters, so a background scan deletes expired records.
- The store passed 200 seeds of the model comparison. Its crash there is a close without a flush, not a power cut.
