# An emptied or older store was trusted at the upgrade

**Found by** a model that tested the upgrade, on real processes.

**Symptom.** A store's files were deleted, or replaced by an earlier copy, between the last stop of 0.2.0 and the first start of 0.3.0.
11 and 6 of 18 quorum reads were wrong, and an acknowledged write was lost.

**Cause.** The log of an earlier release [names no commit of the store](bug-store-behind-log.md).

**Fix.** Beside such a log, a store counts as damaged if its file times show that a tool has replaced or deleted files (`StoreFileTimes`):

- its marker file is newer than the trust marker's anchor;
- it has no other file, and its directory was modified after both; or
- it has a file that is newer than the directory's modification time, which a restore has set back.

No `chown` or `chmod` has any of these effects. Two other designs were rejected without being built:

- A truncated log beside a store without a manifest is no evidence, since an idle shard has no manifest.
- A merge with the peers before the first request would make every upgrade depend on merges, which stall on a full volume and
  behind a damaged customer. With two regions it also proves nothing if the peer lags.

**Tests.** `TrustMarkerTest.deletedOrRestoredStoreFilesAreRecognized`, `StoreBehindLogTest.storeThatWasReplacedBeforeUpgradeCopiesWhatItLacks`.

**Cost.** A store that was replaced by a complete copy under an earlier release recovers once.

**Open.** A restore of the store alone that only overwrites its files is not recognized, nor is anything on a file system without birth times.
`TrustMarkerTest.restoreThatOnlyOverwritesStoreFilesIsRecognized` is expected to fail.
