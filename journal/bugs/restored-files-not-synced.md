# A power cut after a restore left no node able to start

**Found by** a model that checked recorded histories.

**Symptom.** All three data directories were restored with `cp -r`. The nodes started, `region recover` finished, and writes were acknowledged.
After a power cut 17 s after the copy, every node stopped with "label is corrupt".

**Cause.** A start synced only the log's segments, the manifests and some directories. The label, `topology.json` and the store's segments are
only read, so they stayed in the page cache until the kernel wrote them, after about 30 s. The same held for a rename of `topology.json`
by a process that was killed before its directory sync.

**Fix.** `DataDirectory.open` syncs every file and directory in the data directory, and its ancestors on the same file system, before it
decides on trust or changes anything. It skips the lock file, since closing a descriptor of it would release the lock, and what the node's user cannot
open. `server` also syncs the configuration files, but starts if that fails: they may be on a read-only file system.

`syncfs` was rejected without a trial: it also waits for every other program's writes, and reports their errors. A sync only on an untrusted disk would
miss a store that was copied into a trusted directory.

**Test.** `SystemCallFailureTest.openSyncsEveryFileAndDirectoryBeforeItsFirstChange`, and the `fsync` cases of
`persistentErrorStopsTheOpenAndKeepsTheData`. On real processes, all records were intact after the same power cut.

**Cost.** One sync per file at a start, on 32 threads. With 10,000 clean files on ext4 in a virtual machine, an open took 277 to 298 ms instead of 30 to 39 ms with none. After a restore, the start waits until the copy is written.
