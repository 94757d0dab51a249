package io.domicile.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.domicile.storage.directory.DataDirectory.Stamp;
import io.domicile.storage.wal.LogSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies the tools of operators to the directory {@code data}. */
class TrustMarkerTest {
    private static final Stamp STAMP = new Stamp("cluster-1", "eu", "eu-1-a", 1);

    @TempDir
    Path root;

    private Path path;

    @BeforeEach
    void formatDirectory() {
        path = root.resolve("data");
        DataDirectory.format(path, STAMP);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "chmod -R go-rwx data",
                "chown -R $(id -u):$(id -g) data",
                "find data -exec touch {} +",
                "cp -al data backup",
                "cp -al data backup && rm -r backup",
                "mkdir parent && mv data parent/renamed && mkdir data && mv parent/renamed/* data"
            })
    void changeOfMetadataKeepsTrust(String command) throws Exception {
        runShell(command);

        assertThat(isUntrusted()).isFalse();
        assertThat(isUntrusted()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "cp -a data backup, cp -a backup/. data",
        "cp -a data backup, cp -r backup/. data",
        "cp -a data backup, rm -r data && cp -a backup data",
        "cp -al data backup, rm -r data && mv backup data",
        "cp -al data backup, rm -r data/* && cp -al backup/. data",
        "tar cf backup.tar data, tar xf backup.tar",
        "tar cf backup.tar data, tar xf backup.tar --skip-old-files"
    })
    void restoredBackupOfRunningNodeIsUntrusted(String backupCommand, String restoreCommand) throws Exception {
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            runShell(backupCommand);
            directory.renewTrustMarker();
            // Before the close, as after a crash.
            runShell(restoreCommand);

            assertThat(new TrustMarker(path).isValid()).isFalse();
        }
        assertThat(isUntrusted()).isTrue();
        assertThat(isUntrusted()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rm -r $STORE && cp -a backup $STORE",
                "rm -r $STORE && cp -r backup $STORE",
                "rm -r $STORE && mv backup $STORE",
                "rm $STORE/* && cp backup/* $STORE",
                "rm $STORE/*-* && cp -a backup/*-* $STORE && chmod -R go-rwx data",
                "rm -r $STORE && cp -r backup $STORE && chmod -R go-rwx data",
                "touch $STORE/segment-1 && cp -a backup/. $STORE",
                "rm $STORE/segment-0 && cp -a backup/. $STORE"
            })
    void deletedOrRestoredStoreFilesAreRecognized(String command) throws Exception {
        changeStoreBeforeUpgrade(command);

        assertUpgradeIsRefused();
        assertUpgradeIsRefused();
    }

    @Test
    void emptiedStoreBesideLegacyMarkerIsRecognized() throws Exception {
        writeLegacyMarker();
        changeStoreBeforeUpgrade("rm $STORE/*-*");

        assertUpgradeIsRefused();
        assertUpgradeIsRefused();
    }

    @Test
    void olderStoreOfUnverifiedDirectoryIsRefused() throws Exception {
        writeLegacyMarker();
        changeStoreBeforeUpgrade("cp -a data copy && cp -a backup/. copy/shard-0/store && cp -a copy/. data");

        assertUpgradeIsRefused();
        assertUpgradeIsRefused();
    }

    @Test
    void confirmedChangeOfMetadataBesideLegacyMarkerIsOnlyUnverified() throws Exception {
        writeLegacyMarker();
        changeStoreBeforeUpgrade("chmod -R go-rwx data");
        assertUpgradeIsRefused();

        runCommandOfRefusal();

        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            assertThat(directory.isUntrusted()).isFalse();
            assertThat(directory.isUnverified()).isTrue();
        }
    }

    @Test
    void storeWhoseAllocationFailedBeforeStopIsUpgraded() throws Exception {
        changeStoreBeforeUpgrade("rm $STORE/*-* && sleep 0.02 && cd data/trust-* && mv inode-* $(echo inode-*)0");

        assertFullyTrusted();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp -a backup/. $STORE",
                "cp backup/* $STORE",
                "cp -p backup/*-* $STORE",
                "rm $STORE/*-*",
                "rm $STORE/*-* && chmod -R go-rwx data"
            })
    void overwrittenOrEmptiedStoreIsRefusedAtUpgrade(String command) throws Exception {
        changeStoreBeforeUpgrade(command);

        assertUpgradeIsRefused();
        assertUpgradeIsRefused();
        DataDirectory.open(path, STAMP, true).close();
        assertThat(isUntrusted()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp -a data/shard-0 volume && rm -r data/shard-0 && ln -s ../volume data/shard-0",
                "rm $STORE/*-*"
            })
    void storeOnWhichEarlierReleaseHasRunIsUpgraded(String command) throws Exception {
        changeStoreBeforeUpgrade(command + " && echo entry > data/shard-0/log/segment-1");

        assertFullyTrusted();
    }

    @Test
    void changeOfStoreMetadataKeepsTrustAfterConfirmation() throws Exception {
        changeStoreBeforeUpgrade("chmod -R go-rwx $STORE");
        assertUpgradeIsRefused();

        runCommandOfRefusal();

        assertFullyTrusted();
    }

    /** The last two commands stand for a crash after a commit of the store, and for a start that ended early. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "true",
                "chmod -R go-rwx data",
                "cp -al data links",
                "cp -a data copy",
                "echo newer > $STORE/manifest-a",
                ": > $STORE/present"
            })
    void intactStoreIsUpgraded(String command) throws Exception {
        changeStoreBeforeUpgrade(command);

        assertFullyTrusted();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rm -r $STORE && cp -r backup $STORE", "rm -r $STORE && mv backup $STORE"})
    void replacedStoreIsRecognizedWithoutBirthTimes(String command) throws Exception {
        changeStoreBeforeUpgrade(command);

        Path logDirectory = path.resolve("shard-0/log");
        assertThat(StoreFileTimes.isChangedWithoutLog(
                        path.resolve("shard-0/store"),
                        logDirectory,
                        StoreFileTimes.readLastWriteTime(logDirectory, "")))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp -a backup/. $STORE && chmod -R go-rwx data",
                "cp backup/* $STORE && chmod -R go-rwx data",
                "cp -a backup/. $STORE && find data -type f -exec chmod 600 {} +",
                "rm -r $STORE && mv backup $STORE && chmod -R go-rwx data",
                "rm $STORE/*-* && touch -r backup $STORE && chmod -R go-rwx data"
            })
    void restoreOverStoreFilesIsRecognizedAfterChangeOfAllMetadata(String command) throws Exception {
        changeStoreOfTruncatedLog(command);

        assertUpgradeIsRefused();
        assertUpgradeIsRefused();
    }

    @ParameterizedTest
    @CsvSource({
        "false, cp backup/*-* $STORE",
        "true, cp backup/*-* $STORE",
        "true, cp backup/*-* . && mv manifest-* segment-* $STORE"
    })
    void restoreWithoutFileTimesAndStoreMarkerIsRecognized(boolean hasLegacyMarker, String command) throws Exception {
        if (hasLegacyMarker) {
            writeLegacyMarker();
        }
        changeStoreOfTruncatedLog(command);

        assertUpgradeIsRefused();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp data/label . && cp backup/*-* $STORE && cp label data && chmod -R go-rwx data",
                "mv $STORE replaced && ln -s ../../backup $STORE"
            })
    void restoreWithLabelOrBySymbolicLinkIsRecognized(String command) throws Exception {
        changeStoreOfTruncatedLog(command);

        assertUpgradeIsRefused();
    }

    /** Neither command changes a time of the store's directory or files. */
    @ParameterizedTest
    @ValueSource(strings = {"mv shard-copy data/shard-0", "ln -s ../shard-copy data/shard-0"})
    void replacedShardDirectoryIsRecognized(String command) throws Exception {
        runShell("mv data/shard-0/log log && ln -s $PWD/log data/shard-0/log && cp -a data/shard-0 shard-copy");
        changeStoreOfTruncatedLog("mv data/shard-0 replaced && " + command);

        assertUpgradeIsRefused();
    }

    /** Equal times of a shard's file and of a {@code chown} would make the marker of release 0.1.0 invalid. */
    @Test
    void confirmationChangesNoFileOfShard() throws Exception {
        writeLegacyMarker();
        changeStoreOfTruncatedLog("chmod -R go-rwx data");
        String listing = "find data/shard-0 -printf '%p %T@ %C@\\n'";
        runShell(listing + " > times");

        runCommandOfRefusal();

        runShell(listing + " | diff times -");
        assertThat(isUntrusted()).isFalse();
    }

    @Test
    void confirmationCoversOnlyEarlierReplacementOfStore() throws Exception {
        changeStoreOfTruncatedLog("cp -a $STORE copy && rm -r $STORE && mv copy $STORE");
        runCommandOfRefusal();
        assertFullyTrusted();

        runShell("cp -a backup/. data/shard-0/store");

        assertUpgradeIsRefused();
    }

    /** The command of the message is needed once, although a container can change the metadata before each start. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmationSurvivesNextChangeOfMetadata(boolean hasLegacyMarker) throws Exception {
        if (hasLegacyMarker) {
            writeLegacyMarker();
        }
        changeStoreOfTruncatedLog("chmod -R go-rwx data");

        runCommandOfRefusal();
        runShell("chmod -R go-rwx data");

        assertThat(isUntrusted()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "false, cp backup/*-* $STORE",
        "true, cp backup/*-* $STORE",
        "false, cp backup/* $STORE && chmod -R go-rwx data",
        "false, cp -p backup/* $STORE",
        "false, cp -p backup/* $STORE && chmod -R go-rwx data",
        "true, cp -p backup/* $STORE && chmod -R go-rwx data",
        "false, chmod -R go-rwx data && cp -p backup/* $STORE",
        "false, mv $STORE replaced && ln -s ../../backup $STORE"
    })
    void restoreAfterConfirmationIsRefused(boolean hasLegacyMarker, String command) throws Exception {
        if (hasLegacyMarker) {
            writeLegacyMarker();
        }
        changeStoreOfTruncatedLog("chmod -R go-rwx data");
        runCommandOfRefusal();

        runShell("STORE=data/shard-0/store && " + command);

        assertUpgradeIsRefused();
        assertUpgradeIsRefused();
    }

    @Test
    void confirmationBeforeFirstRefusalHidesNoRestore() throws Exception {
        changeStoreOfTruncatedLog("touch data/upgrade-confirmed");

        runShell("cp -p backup/* data/shard-0/store && chmod -R go-rwx data");

        assertUpgradeIsRefused();
        assertUpgradeIsRefused();
    }

    @Test
    void completeCopyAfterConfirmationKeepsTrustAfterSecondConfirmation() throws Exception {
        changeStoreOfTruncatedLog("chmod -R go-rwx data");
        runCommandOfRefusal();
        runShell("cp -r data/shard-0/store copy && cp copy/* data/shard-0/store");

        runCommandOfRefusal();

        assertFullyTrusted();
    }

    @Test
    void directoryWithOnlyFilesOfConfirmationIsEmpty() throws Exception {
        changeStoreOfTruncatedLog("chmod -R go-rwx data");
        runCommandOfRefusal();

        runShell("rm -r data/label data/shard-* data/trust-*");

        assertThat(isUntrusted()).isTrue();
    }

    @Test
    void confirmationEndsWhenEarlierReleaseRunsAgain() throws Exception {
        changeStoreOfTruncatedLog("chmod -R go-rwx data");
        runCommandOfRefusal();

        runShell("echo entry > data/shard-0/log/segment-1");
        runShell("cp -a backup/. data/shard-0/store && chmod -R go-rwx data");

        assertUpgradeIsRefused();
    }

    /** The last three commands stand for a crash during a commit, a commit before a stop, and a run after {@code chmod}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "true",
                "cp -a data copy",
                "chmod o= data",
                "echo newer > $STORE/manifest-a",
                "echo newer | tee $STORE/manifest-* && cd data/trust-* && mv inode-* $(echo inode-*)0",
                "chmod -R go-rwx data && echo entry > data/shard-0/log/segment-1"
            })
    void intactStoreOfTruncatedLogIsUpgraded(String command) throws Exception {
        changeStoreOfTruncatedLog(command);

        assertFullyTrusted();
    }

    @Test
    void storeThatWasCleanedBesideLegacyMarkerIsUpgradedAfterConfirmation() throws Exception {
        writeLegacyMarker();
        changeStoreOfTruncatedLog("echo newer | tee $STORE/manifest-* && rm $STORE/segment-0");
        assertUpgradeIsRefused();

        runShell("touch data/upgrade-confirmed");

        assertThat(isUntrusted()).isFalse();
    }

    @Test
    void restoreThatEndsWithDeletionBesideLegacyMarkerIsRecognized() throws Exception {
        writeLegacyMarker();
        runShell("touch data/shard-0/store/manifest-b");
        changeStoreAfterBackup("echo new | tee $STORE/segment-1 $STORE/manifest-*");
        writeLogOfFormat4(2);

        runShell("cp backup/*-* data/shard-0/store && rm data/shard-0/store/segment-1");

        assertUpgradeIsRefused();
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "chmod -R go-rwx data", "find data -exec touch {} +", "cp -al data links"})
    void changeOfMetadataReplacesNeitherIdleNorUsedStore(String command) throws Exception {
        runShell("touch data && " + command);
        assertFullyTrusted();

        changeStoreAfterBackup("touch $STORE/segment-1 && sleep 0.02 && " + command);
        assertFullyTrusted();
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "chmod -R go-rwx data", "find data -exec touch {} +", "cp -al data links"})
    void changeOfMetadataBeforeUpgradeReplacesNeitherIdleNorUsedStore(String command) throws Exception {
        writeLogOfFormat4();
        runShell("touch data && " + command);
        assertFullyTrusted();

        changeStoreBeforeUpgrade("touch $STORE/segment-1 && sleep 0.02 && " + command);
        assertFullyTrusted();
    }

    @Test
    void storeOfCopyThatHasRecoveredIsNotReplaced() throws Exception {
        changeStoreAfterBackup("mv data original && cp -a original data");
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            assertThat(directory.isUntrusted()).isTrue();
            directory.markTrusted();
        }

        assertFullyTrusted();
    }

    @Test
    void storeOfCopyThatHasRecoveredIsUpgraded() throws Exception {
        changeStoreAfterBackup("mv data original && cp -a original data");
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            assertThat(directory.isUntrusted()).isTrue();
            directory.markTrusted();
        }
        writeLogOfFormat4();

        assertFullyTrusted();
    }

    @Test
    void backupWithoutEmptyDirectoriesIsUntrusted() throws Exception {
        runShell("find data -type f | tar cf backup.tar -T -");
        assertThat(isUntrusted()).isFalse();

        runShell("tar xf backup.tar");

        assertThat(isUntrusted()).isTrue();
    }

    @Test
    void copyWithReusedInodeNumberIsUntrusted() throws Exception {
        runShell("cp -a data copy && rm -r data && mv copy data && cd data/trust-*"
                + " && name=$(echo inode-*) && mv $name renamed"
                + " && mv renamed inode-$(stat -c %i renamed/anchor)-${name#inode-*-}");

        assertThat(isUntrusted()).isTrue();
    }

    @Test
    void legacyMarkerIsTrustedAndReplaced() throws Exception {
        writeLegacyMarker();

        assertThat(isUntrusted()).isFalse();
        runShell("chmod -R go-rwx data");

        assertThat(isUntrusted()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cp -a backup/. data", "rm -r data && mv backup data"})
    void restoredBackupWithLegacyMarkerIsUntrusted(String restoreCommand) throws Exception {
        writeLegacyMarker();
        runShell("cp -a data backup");
        assertThat(isUntrusted()).isFalse();

        runShell(restoreCommand);

        assertThat(isUntrusted()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "chown -R $(id -u):$(id -g) data",
                "chmod -R go-rwx data",
                "find data -type f -exec chmod 600 {} +",
                "chmod -R go-rwx data && sleep 0.02 && echo entry >> data/shard-0/log/segment-1"
            })
    void changeOfMetadataBeforeUpgradeKeepsTrust(String command) throws Exception {
        writeLegacyMarker();
        runShell("echo entry > data/shard-0/log/segment-1");

        runShell(command);

        assertThat(isUntrusted()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "cp -a data backup, cp -a backup/. data",
        "cp -a data backup, cp -r backup/. data",
        "cp -a data backup, rm -r data && cp -a backup data && chmod -R go-rwx data",
        "cp -al data backup, rm -r data && mv backup data && chmod -R go-rwx data",
        "tar cf backup.tar data, tar xf backup.tar && chmod -R go-rwx data"
    })
    void restoreBeforeUpgradeIsUntrusted(String backupCommand, String restoreCommand) throws Exception {
        writeLegacyMarker();
        runShell("echo entry > data/shard-0/log/segment-1 && " + backupCommand);
        runShell("echo entry > data/shard-0/log/segment-2");

        runShell(restoreCommand);

        assertThat(isUntrusted()).isTrue();
    }

    /** The second restore skips unchanged files, as rsync does. Only the peers' logs tell either from {@code chmod}. */
    @ParameterizedTest
    @ValueSource(strings = {"cp -a backup/. data", "cp -a backup/shard-0/log/segment-1 data/shard-0/log"})
    void restoreOverSameFilesBeforeUpgradeIsUnverified(String restoreCommand) throws Exception {
        writeLegacyMarker();
        runShell("echo entry > data/shard-0/log/segment-1 && cp -a data backup");
        runShell("echo later entry >> data/shard-0/log/segment-1");
        runShell(restoreCommand);

        // The first start ends before the shards have stored the result.
        DataDirectory.open(path, STAMP, false).close();
        runShell("echo entry >> data/shard-0/log/segment-1");
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            assertThat(directory.isUnverified()).isTrue();
            directory.markTrusted();
        }
        assertFullyTrusted();
    }

    @Test
    void unchangedDirectoryNeedsNoVerificationAtUpgrade() throws Exception {
        writeLegacyMarker();
        runShell("echo entry > data/shard-0/log/segment-1");
        runShell("cd data/shard-0/log && mv segment-1 segment-3 && echo entry > segment-2");

        assertFullyTrusted();
    }

    /** An inode of 128 bytes has no birth time, and its other times have a resolution of 1 s. */
    @Test
    void markerWithoutBirthTimeTellsChangeOfMetadataFromCopy() throws Exception {
        runShell(
                "mkdir volume && truncate -s 64M image && (mkfs.ext4 -q -I 128 image && mount -o loop image volume || true)");
        assumeTrue(Files.exists(root.resolve("volume/lost+found")), "This machine cannot mount the image");
        try {
            path = root.resolve("volume/data");
            DataDirectory.format(path, STAMP);
            // The marker of release 0.2.0 has the change time.
            runShell("cd volume/data/trust-* && mv inode-* $(stat -c inode-%i-%Z000000000-0 inode-*/anchor)");
            assertThat(isUntrusted()).isFalse();

            runShell("sleep 1 && chmod -R go-rwx volume/data");
            assertThat(isUntrusted()).isFalse();

            runShell("cd volume && cp -a data copy && rm -r data && mv copy data && cd data/trust-*"
                    + " && name=$(echo inode-*) && mv $name renamed"
                    + " && mv renamed inode-$(stat -c %i renamed/anchor)-${name#inode-*-}");
            assertThat(isUntrusted()).isTrue();
        } finally {
            runShell("umount --lazy volume");
        }
    }

    /** Like the data volumes of two machines, both file systems have the same mount point and device number. */
    @Test
    void copyOnOtherFileSystemWithSameDeviceNumberHasOtherLocation() throws Exception {
        runShell("mkdir volume && truncate -s 64M image && (losetup --find --show image > device || true)");
        String device = Files.readString(root.resolve("device")).strip();
        assumeTrue(!device.isEmpty(), "This machine has no loop device");
        String mountCommand = "mkfs.ext4 -q -F -I 256 " + device + " && mount " + device + " volume";
        try {
            runShell(mountCommand + " || true");
            assumeTrue(Files.exists(root.resolve("volume/lost+found")), "This machine cannot mount the image");
            path = root.resolve("volume/data");
            DataDirectory.format(path, STAMP);
            long originalLocationId = computeLocationId();
            runShell("cp -a volume/data copy && rm -r volume/data && sleep 1 && cp -a copy volume/data");
            assertThat(computeLocationId())
                    .as("a copy that has replaced its original")
                    .isEqualTo(originalLocationId);

            runShell("umount volume && " + mountCommand + " && cp -a copy volume/data");

            assertThat(computeLocationId()).isNotEqualTo(originalLocationId);
        } finally {
            runShell("umount --lazy volume; losetup --detach " + device);
        }
    }

    private long computeLocationId() {
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            return directory.computeLocationId();
        }
    }

    /** Writes the marker as release 0.1.0 did. */
    private void writeLegacyMarker() throws Exception {
        runShell("rm -rf data/trust* data/anchor-*");
        Path anchor = Files.createFile(path.resolve("anchor-1"));
        Files.writeString(
                path.resolve("trusted"),
                "anchor=anchor-1\ninode=%s\nchange_time=%s\n"
                        .formatted(Files.getAttribute(anchor, "unix:ino"), Files.getAttribute(anchor, "unix:ctime")));
    }

    private void assertFullyTrusted() {
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            assertThat(directory.isUntrusted()).as("untrusted").isFalse();
            assertThat(directory.isUnverified()).as("unverified").isFalse();
        }
    }

    /** Runs {@code command} with the variable {@code STORE}, after a node has written that store and {@code backup} has copied it. */
    private void changeStoreAfterBackup(String command) throws Exception {
        String prefix = "STORE=data/shard-0/store && ";
        runShell(prefix + "touch data $STORE/manifest-a $STORE/segment-0 && cp -a $STORE backup");
        runShell(prefix + command);
    }

    /** Like {@link #changeStoreAfterBackup}, but a node has written the store again, and then a log of format 4. */
    private void changeStoreBeforeUpgrade(String command) throws Exception {
        changeStoreAfterBackup("echo new > $STORE/manifest-a");
        writeLogOfFormat4();
        runShell("STORE=data/shard-0/store && " + command);
    }

    /** Like {@link #changeStoreBeforeUpgrade}, but the store has both manifests, and changes that the log has dropped. */
    private void changeStoreOfTruncatedLog(String command) throws Exception {
        runShell("touch data/shard-0/store/manifest-b");
        changeStoreAfterBackup("echo new | tee $STORE/manifest-*");
        writeLogOfFormat4(2);
        runShell("STORE=data/shard-0/store && " + command);
    }

    private void runCommandOfRefusal() throws Exception {
        Throwable refusal = catchThrowable(this::isUntrusted);
        assertThat(refusal).isInstanceOf(DataDirectoryException.class);
        runShell(refusal.getMessage().replaceFirst(".* run '(.*)' and start again", "$1"));
    }

    private void writeLogOfFormat4() throws IOException {
        writeLogOfFormat4(1);
    }

    private void writeLogOfFormat4(long startPosition) throws IOException {
        LogSettings settings = LogSettings.DEFAULT;
        ByteBuffer manifest = ByteBuffer.allocate(64)
                .putInt(0x444D574C)
                .putInt(4)
                .putInt(settings.sectorBytes())
                .putInt(settings.blockBytes())
                .putInt(settings.segmentBytes())
                .putLong(1)
                .putLong(0)
                .putLong(startPosition);
        CRC32C checksum = new CRC32C();
        checksum.update(manifest.array(), 0, 60);
        manifest.putInt(60, (int) checksum.getValue());
        for (Path file : TrustMarker.listEntries(path.resolve("shard-0/log"), "manifest-")) {
            Files.write(file, manifest.array());
        }
    }

    private void assertUpgradeIsRefused() {
        assertThatThrownBy(this::isUntrusted)
                .isInstanceOf(DataDirectoryException.class)
                .hasMessageContaining("--restored");
    }

    private boolean isUntrusted() {
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            return directory.isUntrusted();
        }
    }

    /** The delay exceeds the resolution of file times, so that the command's times differ from the marker's. */
    private void runShell(String command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder("sh", "-c", "sleep 0.02 && " + command)
                .directory(root.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
