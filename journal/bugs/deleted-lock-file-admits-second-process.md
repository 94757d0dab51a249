# A second start distrusted a running node's disk

A model that tested starts found it.

After the `lock` file was deleted, a second process opened the data directory of a running node, and failed only at its ports. The node's disk was
distrusted at its next start.

The lock belonged to the deleted file. A process now also locks the directory itself with flock(2). It still locks the file, for earlier releases.

`DataDirectoryTest.secondOpenIsRefusedAfterTheLockFileIsDeleted` shows it.
