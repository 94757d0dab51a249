# Failed syncs, unreadable sectors and full disks

## The page cache after a failed sync

Linux marks pages clean when their write fails. A process that restarts without a reboot reads what its predecessor meant
to write. We reproduced it with ext4 on a loop device over a FUSE file that returns EIO: after a failed zeroing of a 1 MiB
segment and an open of the store, `e201a4f` left 174,762 markers on the device, and the fix leaves none.

| Option | Result |
|---|---|
| Drop the cache of all files at each open | Rejected by reasoning: every restart would serve from a cold cache. |
| Always overwrite spare files and the head's unused range | Rejected by reasoning: up to 48 MiB of writes per shard and start. |
| Skip a chunk only if it is zero on the device and in the cache | Chosen. The cache matters too: a later write to the page would flush its stale bytes. |

Read-backs, manifests and `audit` also read the device. An erasure sorts its extents and reads back 256 KiB windows, because
one direct read per extent would make the removal of a partition a long series of random reads. That cost is not measured.
The log's frames needed no change, since direct I/O never caches them. We assume that a device does not serve bytes that it
has dropped from its own cache, and that the file system honours `O_DIRECT`.

The planted bug for this survived 800 seeds when the simulator failed the next sync or the next overwrite's sync. With
failures aimed at the sync that leaves a whole file zero, 4 of 600 seeds catch it.

## Unreadable sectors

- Catching `InternalError` around a mapped read works only in the interpreter. Compiled code throws it later, outside the
  `try`. A sentinel in the first and last byte reveals an abandoned copy, and a native call then delivers the error.
- A cached write to a part of an unreadable block fails, because the kernel reads the block first. The file layer replaces
  the whole block, so that no caller needs its own repair.
- Most of a log is preallocated space. An unreadable sector behind a zero sector cannot have held a durable frame, so it is
  repaired without reporting damage.

## Transient read errors

Every failed read counted as a lost block, and the repair of a lost block overwrites data. So two failed `pread` calls at
a start zeroed a whole log or store, and one in a log segment zeroed the records after it.

| Option | Result |
|---|---|
| Retry, and count only EIO, ENODATA, EBADMSG, EILSEQ and EUCLEAN as damage | Not sufficient by itself: an outage of the device can outlast any retry, and can report EIO. |
| Stop at every read error, as `e201a4f` did | Rejected by reasoning: one bad sector would cost a whole disk again. |
| Also require that the device delivers another block of the file before each failed attempt | Chosen. No run of consecutive failures, of any length, counts as damage. |

A file of one block has no other block to read. Only manifests are that small, and an open now stops unless it has read
one valid copy, or has read that there is none. Errors that alternate with successes four times in a row still count as
damage, and the replica then recovers from its peers.

The search for the same mistake elsewhere found `Files.exists`, which returns false after any error. One failed `access`
call made an existing log segment count as new, and filled it with zeros. `SystemCallFailureTest` injects these errors
into a real process with `strace`; 10 of its 12 cases failed before the fix. With transient errors in the simulator, 5 of
the first 30 seeds failed.

## Two full disks

| Cause | Fix |
|---|---|
| Full followers refused entries that were already admitted. The leader resigned, and no successor could make the first commit that reads need. | A full follower uses its log's preallocated space if the commit depends on it. Always accepting was rejected: with one full disk it would use up the space that erasure needs. |
| The client repeated `unavailable` until its timeout. | The refusal says when fewer than two reachable regions have space. Otherwise the client still waits for the handover. |
| The checkpoint after a restart copied the whole log, and blocked it. | A checkpoint waits until the log has preallocated room. |
| A start wrote the map, the audit directory and Netty's native libraries. | Each has a fallback. |

The last two causes were not among our guesses: a simulator script found the first, and a real volume the libraries. On
two loop-mounted ext4 volumes that filled under 24 HTTP writers, no write had an unknown outcome, the slowest refusal took
50 ms, and no read failed.
