# CPU time per operation

The target for `bank` is 20 µs of server CPU time per operation, summed over all replicas, and about 5 µs in the client.
**Both are still missed.** With pacing, the changes below save about 30% in the server and 25% in the client's I/O threads.
Later work, and the roofline, are in [The request path](request-path.md).

## Method

Three `eu` nodes of one shard each share 4 cores of an 8-core AMD EPYC virtual machine. The generator and three almost
idle `us` nodes have the other 4. The traffic is the `bank` mix on 60,000 customers, with TLS, syncs, emulated round
trips, 100 re-homes/s and 5 moves/s (so purges run). The loop is closed, with 6,000 requests outstanding. After 16 s of
warm-up, thread CPU times are taken for about 10 s; the JIT compiler's are left out. Nodes use G1 with a 20 ms pause goal,
not the default collector. Every answer is checked, and no run had a violation.

**The host is noisy.** One build gave 23.1 and 32.2 µs two minutes apart. Only neighboring runs are comparable, and a
single difference under 10% proves little. Four runs never began: pre-touching the heaps outlasted the script's wait.

| Alternating, in µs per operation | Before | After |
|---|---|---|
| Server | 34.8, 37.8, 36.4 | 25.4, 26.2, 25.3 |
| Client I/O threads | 11.6, 12.0, 11.7 | 8.6, 9.0, 8.4 |
| Operations/s | 94,000, 88,000, 93,000 | 124,000, 115,000, 131,000 |

"After" includes the pacing of polls and log commits, which was separate work. Without it, the best run was 20.5 µs at
163,000 operations/s, while the host was quiet.

## Changes

Each row is one run before and one after, on top of the earlier rows, unless it lists more.

| Change | Server µs | Evidence that led to it |
|---|---|---|
| Headers cached in the index entry; a direct-mapped cache in front of the tree | 31.5 to 29.7 | The tree search was 4.6%, the core's own header map 3%. |
| Reads of up to 4 KiB copy from a mapping | 29.7 to 27.0 | `pread` was 9.5%. |
| Blocks of 1 KiB instead of 4; FIFO instead of LRU for extent metadata | 27.0 to 25.7 | A read copies and checksums a whole block. |
| A busy client flushes every 250 µs | 25.7 to 25.5; client 8.8 to 7.6 | Wake-ups and socket writes were half of the client. |
| Prefetch the index entries of 16 requests together | 21.4 to 21.3 (the second under a profiler); 23.1 to 20.5; 32.2 to 24.0 (mostly noise) | Trivial getters cost 100-170 ns per operation: cache misses. |

Costs:

- The index grew by 15-32 B per customer. The lookup cache stops growing at 4 MiB per shard.
- A page fault in a mapped read delays a safepoint until the disk answers, which `pread` did not. Read-ahead is off, and
  longer reads remain system calls. Data larger than memory was not measured.
- FIFO probably hits less often than LRU once the metadata exceeds the cache. That was not measured either.

## What failed

| Attempt | Result |
|---|---|
| Encode a frame into an array, then copy it (`227d9be`, removed in `5c05f19`) | The guess was that protobuf is slow on direct buffers. One run agreed (25.5 to 24.4), but the profile did not: encoding stayed at 4%, since its cost is cache misses on the values. It added 7% to allocation. |
| Reuse one block buffer for point reads | Under 2% by the profile, for a result that is valid only until the next call and a buffer that erasure must clear. Not committed. |
| Merge small runs up to 512 B instead of 2 KiB | 9% fewer bytes written; the store's thread stayed at the same CPU time. Not committed. |
| Let the shard and the client defer their next poll by 400 and 250 µs | At a fixed 75,000 operations/s, 39.0 to 33.7 µs. `PacedIoHandler` was written at the same time and does the same, so this was not committed. |

Wrong guesses: the client's HMAC was 2% of the generator, not 19%. Validation and probes were not among a node's large
costs at this rate per customer. The 4% in `SegmentFiles.getHandle` appears to be the following copy, misattributed: other
runs charge it to `MappedFile.read`.

The new block size made a corruption test fail. Its flipped bit had turned the marker `<1:2>` into `<5:2>`, which the
erasure check took for another customer's old data. Markers now have a parity bit, and the same length.

## Other paths

| Path | Result |
|---|---|
| One hot account | 32,000 payments/s with 512 outstanding, and 35,000 with 1,024. The target is 20,000. Nothing was changed for it. |
| `domicile get` from a release | 2.0-2.2 s before; 0.8-1.2 s after the first data command, which takes 1.5-1.8 s. |
| 4 MiB values, half of them writes, 12 outstanding | 29 and 46 operations/s in two short, cold runs. The write p99 was 3.7 and 1.4 s. |
| `import`, 33 records per customer, sharing 8 cores with nine nodes | 87,000-115,000 records/s into a cold cluster, and 137,000-202,000 into a warm one. The target of 200,000 was reached once. |
| `import`, one record per customer | 4,096 concurrent transactions instead of 1,024: 8,100 to 10,600 records/s. |

For the command line, a dynamic class archive alone gave 1.5 s and an AOT cache 1.2-1.4 s, but creating them added 2.6
and 6.6 s to a command. Recording a class list and building a static archive in the background does not delay the
command, and cannot capture contents. Netty loaded Bouncy Castle (0.27 s) only to parse a key, and picocli's start-up,
which inspected every command, took 0.3 s. A four times larger import window gained nothing.

## What remains

At 20.5 µs, the shard has 11.2, the store's thread 4.1, the collector 3.8 and the log 1.2.

- Writes are a sixth of the operations and, estimated from the profile, half of the time. Purges force a checkpoint
  every 0.9 s, so most writes get a run and a descriptor of their own on three replicas. The nodes write about 14 KB per
  write, with zeroing, padding and sockets. [Purges without checkpoints](purge-without-checkpoint.md) describes the later change.
- Pending changes are about twelve objects per write, and live long enough to be copied by the collector.
- Below saturation the cost is higher, since batches are smaller: at 70,000 operations/s it went from 43.7 to 39.0 µs,
  before prefetching and pacing.
- The compiler still takes 2-4 µs per operation 40 s after a start.
