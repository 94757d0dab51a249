# Receipts on volumes that do not overwrite

## Problem

A node erases by overwriting with zeros and reading them back. On Btrfs that succeeds while the old blocks remain: 20 erased
values left 40 copies on the device, under a valid receipt.

## Design

| Choice | Why |
|---|---|
| `server` formats only a file system that is known to overwrite in place. | What overlay, FUSE and NFS do depends on storage that the mount table does not show. |
| `demo`, `local` and existing directories still run. | Data of 0.1.0 must open. Their statements say that the bytes were not overwritten. |
| Each signed statement names the file system (format version 2). | A receipt is verified offline, and its holders can differ. A version 1 statement leaves the question open. |
| The worst volume of a data directory counts. | A shard's log or store can be on another mount. |
| A drained disk that did not overwrite stays in later receipts. | It may keep blocks of every customer of the partitions that it held. |

## Where the file system's type was not enough

- Ext4 with `data=journal` also writes contents to its journal, and XFS on a zoned device writes out of place.
- The mount table omits an option that `tune2fs` has made the default, so the check also reads the driver's list.
- A Btrfs subvolume has a device number that no mount has. The check then uses the type that the JDK reports.

`VolumeIT` runs on mounted images of Btrfs and of both forms of `data=journal`. The check cannot see below the file system,
so snapshots and remapped flash cells remain the operator's concern.
