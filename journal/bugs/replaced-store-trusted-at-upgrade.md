# An emptied or older store was trusted at the upgrade

**Found by** a model that tested the upgrade, on real processes.

**Symptom.** A store's files were deleted, or replaced by an earlier copy, between the last stop of 0.2.0 and the first start of 0.3.0.
11 and 6 of 18 quorum reads were wrong, and an acknowledged write was lost.

**Cause.** The log of an earlier release [names no commit of the store](store-behind-log.md).

**First fix.** A store counted as damaged if birth times showed that a tool had replaced or deleted its files. That missed a restore over the same
files, and file systems without birth times. A model that tested it also found that it distrusted complete stores that had been relocated under 0.2.0.

**Fix.** File times cannot tell an older store from a complete copy or a `chmod`, but the operator can. Beside a log of an earlier format, the
node refuses to start, before it writes to the store or the log, if a tool has changed the store after the log's last write (`StoreFileTimes`).
The error names both ways on: `--restored`, or a `touch` of the log's manifests.

The contents give no better evidence. We read these candidates in the released code:

- The log's manifest and bases name nothing in the store, and the store has no log index. An idle shard has no manifest, also after a truncation.
- Sequence numbers reveal a gap only for customers with an entry in the remaining log.
- The time of the newest write also advances with entries that change no record, so it need not precede the store's last commit.
- A merge with the peers before the first request would make every upgrade depend on merges, which stall on a full volume. With two regions it
  proves nothing if the peer lags.

**Tests.** `TrustMarkerTest.overwrittenOrEmptiedStoreIsRefusedAtUpgrade`, `deletedOrRestoredStoreFilesAreRecognized` and `*IsUpgraded`;
`StoreBehindLogTest.storeThatWasReplacedBeforeUpgradeCopiesWhatItLacks`.

**Cost.** After a copy, `chown` or `touch` of a store between the stop and the upgrade, the node can need one command before it starts.

## A later `chmod -R` hid the restore

**Symptom.** A restore of the store alone over the same files was still trusted if `chown -R` or `chmod -R` of the whole directory followed it, or if it
neither preserved times nor included the file `present`. On real processes, 10 of 10 quorum reads returned an overwritten value.

**Cause.** The check exempted a change that also reached the log, and a manifest that was written last, because a healthy node can have the same file times.

A second attempt, on paper, found no complete fix:

- Replicas could exchange the sum of each partition's sequence numbers, over store and log. That needs no copy, but it proves something only between logs that end
  with the same change. Beside a lagging peer, the old store and a healthy one give the same result, so every such upgrade would have to wait for the third region.
- Segments that the restored manifest lacks also remain after a crash, and need not exist after a restore.
- A log that was truncated long after the store's last commit is normal for an idle shard.
- Refusing the upgrade after every `chmod -R` covers only the first case. A container that runs `chown -R` before each start could then never upgrade.

A third attempt looked at the steady clock's ranges, which name the newest reading in a stored header. They omit the changes that the shard itself proposed.
Comparing the store's last commit with the time of the log's first mark misses a backup that was taken between a mark and its partial checkpoint.

**Fix.** The two states are equal, so both are refused: any change of the store after the last log write and the last renewal of the trust marker.
A stream that was never truncated and has no merge is exempt, because its replay repairs an older store (`LogCoverage`). The `touch` command now includes
the label, whose modification time a later `chown` keeps. It counts only until the earlier release writes to the log again.

Release 0.1.0 renewed no marker, and its cleaner can commit last. That ends with the deletion of a segment, whereas a copy ends with a write or creates the manifests anew.

**Tests.** In `TrustMarkerTest`: `restoreOverStoreFilesIsRecognizedAfterChangeOfAllMetadata`, whose log is now truncated, as the loss requires;
`restoreWithoutFileTimesAndStoreMarkerIsRecognized` and `confirmation*`. Also `LogCoverageTest`.

**Cost.** The upgrade needs the `touch` command after `chown -R`, `chmod -R` or `cp -al` of a stopped node, and after a crash between a commit of the store and
the next log write. The disk stays trusted.

## The confirmation used files that other commands change

**Found by** a model that tested the preceding fix, on real processes.

**Symptom.** An older store passed the check, and quorum reads returned overwritten values, if `cp` restored the label with it, or if `store` became a
symbolic link to a backup. And if the `touch` command ran within one tick of the file system's clock of a `chown -R`, healthy disks of 0.1.0 were distrusted.

**Cause.** Any write of the label counted as the confirmation, and the check read only the times of the link's target. The marker of 0.1.0 is valid only if
every change time follows the last write to a shard's file, which the `touch` of the log's manifests imitated.

**Fix.** The confirmation is a file of its own, `upgrade-confirmed`, which no earlier backup has and which lies outside the shards. The check also reads the change
time of the shard's directory, which a new link or a renamed parent advances.

**Limit.** A mount over a store, or a change of a link outside the data directory, alters none of these times. Like a block-level rollback, it needs `--restored`.

**Tests.** In `TrustMarkerTest`: `restoreWithLabelOrBySymbolicLinkIsRecognized`, `replacedShardDirectoryIsRecognized`, `confirmationChangesNoFileOfShard` and
`confirmationCoversOnlyEarlierReplacementOfStore`.

**Cost.** The confirmation needs space for an empty file.

## A restore that ends with a deletion, on data of 0.1.0

**Found by** the same model. After `cp` of a backup's manifests and segments over the store, and `rm` of the segments that the backup lacks, the node was
trusted, and 12 of 12 quorum reads were stale.

**Cause.** The exemption for the cleaner of 0.1.0 assumes that a copy ends with a write. This one ends with a deletion, as the cleaner does.

**Attempts.** Without the exemption, the test passes and `storeThatWasCleanedBesideLegacyMarkerIsUpgraded` fails: a healthy node whose cleaner ran last would need the
confirmation, although `UpgradeIT` requires an upgrade without an operator after a kill. How often the cleaner runs last was not measured, so the change was not kept at first.
Requiring the manifests to be the newest files was rejected on paper, because the order of a copy is arbitrary.

**Fix.** The exemption is deleted: a refusal costs one `touch`, and trust can lose writes. Verifying the store against the peers would need all three regions.
Two runs of `UpgradeFirstReleaseIT` refused 0 of 18 healthy nodes. They kill the nodes soon after a write, so a long idle time before the stop is unmeasured.

**Tests.** In `TrustMarkerTest`: `restoreThatEndsWithDeletionBesideLegacyMarkerIsRecognized` and `storeThatWasCleanedBesideLegacyMarkerIsUpgradedAfterConfirmation`.
