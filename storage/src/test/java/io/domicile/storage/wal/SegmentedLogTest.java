package io.domicile.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.ByteSearch;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.ShardThread;
import io.domicile.storage.disk.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedLogTest {
    private static final LogSettings SETTINGS = new LogSettings(64, 128, 1024, 1024, 1024, 4096);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedDisk device = new SimulatedDisk(1, scheduler, SimulatedDisk.Settings.DEFAULT);
    private final List<Throwable> fatalErrors = new ArrayList<>();
    private SegmentedLog log;

    @BeforeEach
    void formatLog() {
        SegmentedLog.format(openDirectory(), SETTINGS);
        reopenLog();
        flushUntilIdle();
    }

    @Test
    void recordsAppendedDuringCommitShareOneWriteAndOneSync() {
        commitRecords(1);
        long mutationCount = device.getMutationCount();
        log.append(Slice.copyOf(createRecord(0)));
        log.flush();
        scheduler.runUntil(() -> log.getDurablePosition() == 2);
        for (int index = 0; index < 5; index++) {
            log.append(Slice.copyOf(createRecord(index)));
            log.flush();
        }

        flushUntilIdle();

        assertThat(device.getMutationCount() - mutationCount).isEqualTo(4);
        assertThat(log.getDurablePosition()).isEqualTo(7);
    }

    @Test
    void recordedTailThatReadsAsUnwrittenIsReportedAsDamage() {
        List<ByteString> records = commitRecords(1);
        SimulatedDisk.Snapshot unwritten = device.takeSnapshot();
        commitRecords(2);
        log.recordDurableEnd();
        flushUntilIdle();
        assertThat(reopenLog()).hasSize(3);
        assertThat(log.isDamaged()).isFalse();
        String firstSegment = device.listPaths().stream()
                .filter(path -> path.contains("segment-"))
                .findFirst()
                .orElseThrow();

        device.restoreSnapshot(device.takeSnapshot().replaceFiles(firstSegment::equals, unwritten));

        assertThat(reopenLog()).isEqualTo(records);
        assertThat(log.isDamaged()).isTrue();
        truncateAll();
        reopenLog();
        assertThat(log.isDamaged()).isFalse();
    }

    /** The first segment is from before a crash that lost the last batch, and the others are from after the restart. */
    @ParameterizedTest
    @ValueSource(ints = {1, 12})
    void copyThatJoinsSegmentsOfTwoRunsIsReportedAsDamage(int batchCount) {
        List<ByteString> lostHistory = commitRecords(1);
        SimulatedDisk.Snapshot afterCrash = device.takeSnapshot();
        lostHistory.addAll(commitFilledRecords("a", batchCount));
        SimulatedDisk.Snapshot beforeCrash = device.takeSnapshot();
        device.restoreSnapshot(afterCrash);
        reopenLog();
        commitFilledRecords("b", batchCount);

        device.restoreSnapshot(
                device.takeSnapshot().replaceFiles(path -> path.endsWith(SegmentFiles.getFileName(0)), beforeCrash));

        List<ByteString> replayed = reopenLog();
        assertThat(replayed).isNotEmpty().isEqualTo(lostHistory.subList(0, replayed.size()));
        assertThat(log.isDamaged()).isTrue();
        replayed.addAll(commitRecords(2));
        assertThat(reopenLog()).isEqualTo(replayed);
    }

    @Test
    void smallerDeferredErasureCompletesBeforeEarlierLargeOne() {
        Digest large = new Digest(1, 1);
        Digest small = new Digest(2, 2);
        new LoggedRecord("record", large, 0, "<large>".repeat(50_000)).appendTo(log);
        new LoggedRecord("record", small, 0, "<small>".repeat(100)).appendTo(log);
        List<Digest> erasedOwners = new ArrayList<>();
        Consumer<Set<Digest>> awaitBothOwners = deferred -> {
            assertThat(deferred).containsExactly(small);
            log.runAfterDeferredErasures(large, () -> erasedOwners.add(large));
            log.runAfterDeferredErasures(small, () -> {
                assertThat(device.containsBytes("<small>".getBytes(UTF_8))).isFalse();
                erasedOwners.add(small);
            });
        };

        log.eraseContents(
                Map.of(large, 1), _ -> log.eraseContents(Map.of(small, 1), awaitBothOwners, () -> {}), () -> {});
        flushUntilIdle();

        assertThat(erasedOwners).containsExactly(small, large);
    }

    @Test
    void reservationTakesNothingUnlessItLeavesAsMuchFree() {
        long usedBytes = device.getUsedBytes();
        device.setCapacityBytes(usedBytes + 30_000);
        for (int attempt = 0; attempt < 100; attempt++) {
            assertThat(log.reserveSpace(10_000)).isFalse();
            flushUntilIdle();
        }
        assertThat(device.getUsedBytes()).isEqualTo(usedBytes);
        assertThat(log.hasCapacity()).isTrue();

        device.setCapacityBytes(usedBytes + 50_000);
        for (int attempt = 0; attempt < 100; attempt++) {
            flushUntilIdle();
        }

        assertThat(log.reserveSpace(10_000)).isTrue();
    }

    @Test
    void everyFlippedBitIsHarmlessOrReportedAsDamage() {
        List<ByteString> records = commitRecords(12);
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        int lossCount = 0;
        for (String path : device.listPaths()) {
            for (int offset = 0; offset < device.getFileSizeBytes(path); offset++) {
                device.corruptBit(path, offset);
                List<ByteString> replayed = reopenLog();
                assertThat(replayed).isEqualTo(records.subList(0, replayed.size()));
                if (replayed.size() < records.size()) {
                    lossCount++;
                    assertThat(log.isDamaged()).as("%s at %d", path, offset).isTrue();
                }
                device.restoreSnapshot(snapshot);
            }
        }
        assertThat(lossCount).isGreaterThanOrEqualTo(12 * SETTINGS.sectorBytes());
    }

    @Test
    void unreadableSectorIsRepairedAndIsDamageOnlyIfItMayHoldRecords() {
        List<ByteString> records = commitRecords(12);
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        for (String path : device.listPaths()) {
            long segmentOffset = SectorHeaders.parseSegmentOffset(path.substring("log/".length()));
            for (int offset = 0; offset < device.getFileSizeBytes(path); offset += SETTINGS.sectorBytes()) {
                long blockIndex = segmentOffset == SectorHeaders.NOT_A_SEGMENT
                        ? Long.MAX_VALUE
                        : (segmentOffset + offset) / SETTINGS.blockBytes();
                device.makeSectorUnreadable(path, offset);

                for (int startCount = 0; startCount < 2; startCount++) {
                    assertThat(reopenLog()).isEqualTo(records.subList(0, (int) Math.min(blockIndex, records.size())));
                    assertThat(log.isDamaged()).as("%s at %d", path, offset).isEqualTo(blockIndex <= records.size());
                }
                try (DiskFile file = openDirectory().openFile(path.substring("log/".length()))) {
                    file.read(offset, ByteBuffer.allocate(SETTINGS.sectorBytes()));
                }
                device.restoreSnapshot(snapshot);
            }
        }
    }

    @Test
    void twoUnreadableManifestsStopTheOpenWithoutChanges() {
        commitRecords(3);
        device.makeSectorUnreadable("log/manifest-0", 0);
        device.makeSectorUnreadable("log/manifest-1", 0);
        long mutationCount = device.getMutationCount();

        assertThatThrownBy(this::reopenLog).hasMessageContaining("log/manifest-1");
        assertThat(device.getMutationCount()).isEqualTo(mutationCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transientReadErrorsDuringOpenLoseNothing(boolean reportsEio) {
        List<ByteString> records = commitRecords(12);
        for (int allowedCount = 0; allowedCount < 12; allowedCount++) {
            for (int failureCount = 1; failureCount < 100; failureCount++) {
                device.failReadsAfter(allowedCount, failureCount, reportsEio);
                try {
                    assertThat(reopenLog()).isEqualTo(records);
                } catch (UncheckedIOException e) {
                    assertThat(failureCount).as(e.getMessage()).isGreaterThan(8);
                }
                device.cancelReadFailures();

                assertThat(reopenLog()).isEqualTo(records);
                assertThat(log.isDamaged()).isFalse();
            }
        }
    }

    @Test
    void erasureOverwritesUnreadableContentsAndLeavesTheDamageVisible() {
        Digest owner = new Digest(1, 1);
        new LoggedRecord("record", owner, 0, "<marker>").appendTo(log);
        flushUntilIdle();
        device.makeSectorUnreadable("log/segment-0000000000000000", 0);

        AtomicBoolean erased = new AtomicBoolean();
        log.eraseContents(Map.of(owner, 1), () -> erased.set(true));
        flushUntilIdle();

        assertThat(erased).isTrue();
        assertThat(device.containsBytes("<marker>".getBytes(UTF_8))).isFalse();
        assertThat(reopenLog()).isEmpty();
        assertThat(log.isDamaged()).isTrue();
    }

    @Test
    void restartWithoutRebootAfterFailureOfEverySyncReplaysOnlyDurableRecords() {
        List<ByteString> truncatedRecords = commitRecords(20);
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        int syncCount = 0;
        for (; syncCount == fatalErrors.size(); syncCount++) {
            device.restoreSnapshot(snapshot);
            reopenLog();
            device.failSyncAfter(syncCount);
            log.truncateAndErase(log.roll(), () -> {});
            for (int index = 100; index < 130 && syncCount == fatalErrors.size(); index++) {
                log.append(Slice.copyOf(createRecord(index)));
                flushUntilIdle();
            }
            device.failSyncAfter(-1);
            long durablePosition = log.getDurablePosition();

            device.killProcess();
            List<ByteString> replayed = openLog();

            assertThat(log.getDurablePosition()).isGreaterThanOrEqualTo(durablePosition);
            assertThat(device.containsBytes(truncatedRecords.getFirst().toByteArray()))
                    .isEqualTo(replayed.contains(truncatedRecords.getFirst()));
            assertThat(reopenLog()).as("after failure of sync %d", syncCount).isEqualTo(replayed);
            assertThat(log.isDamaged()).isFalse();
        }
        assertThat(syncCount).isGreaterThan(40);
    }

    @Test
    void lostWriteBeforeLaterBatchIsDamage() {
        List<ByteString> records = commitRecords(3);
        try (DiskFile file = openDirectory().openFile("segment-0000000000000000")) {
            file.writeZeros(SETTINGS.blockBytes(), SETTINGS.blockBytes());
            file.sync();
        }

        assertThat(reopenLog()).containsExactly(records.getFirst());
        assertThat(log.isDamaged()).isTrue();
    }

    @Test
    void missingSegmentIsDamageAndOneMissingManifestIsNot() {
        List<ByteString> records = commitRecords(12);
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        for (String name : openDirectory().listFiles()) {
            openDirectory().deleteFile(name);
            openDirectory().syncDirectory();

            List<ByteString> replayed = reopenLog();

            assertThat(log.isDamaged()).as(name).isEqualTo(name.startsWith("segment-"));
            assertThat(replayed).isEqualTo(log.isDamaged() ? records.subList(0, replayed.size()) : records);
            device.restoreSnapshot(snapshot);
        }
    }

    @Test
    void opensOnFullDiskWithMissingSegment() {
        commitRecords(12);
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        List<String> segmentNames = listSegmentNames();
        assertThat(segmentNames).hasSizeGreaterThan(2);
        for (String name : segmentNames) {
            restoreWithoutFile(snapshot, name);
            List<ByteString> expected = new ArrayList<>(reopenLog());
            restoreWithoutFile(snapshot, name);
            device.setCapacityBytes(0);

            assertThat(reopenLog()).as(name).isEqualTo(expected);

            expected.add(createRecord(100));
            log.append(Slice.copyOf(expected.getLast()));
            device.setCapacityBytes(1 << 20);
            for (int tick = 0; tick < 100; tick++) {
                flushUntilIdle();
            }
            assertThat(reopenLog()).as(name).isEqualTo(expected);
            assertThat(log.isDamaged()).as(name).isTrue();
        }
    }

    @Test
    void opensOnFullDiskWithOneManifestCopy() {
        List<ByteString> records = commitRecords(12);
        restoreWithoutFile(device.takeSnapshot(), "manifest-1");
        device.setCapacityBytes(0);

        assertThat(reopenLog()).isEqualTo(records);
        assertThat(log.isDamaged()).isFalse();

        device.setCapacityBytes(1 << 20);
        truncateAll();
        restoreWithoutFile(device.takeSnapshot(), "manifest-0");
        assertThat(reopenLog()).isEmpty();
        assertThat(log.isDamaged()).isFalse();
    }

    @Test
    void opensOnFullDiskWithoutManifest() {
        commitRecords(12);
        restoreWithoutFile(device.takeSnapshot(), "manifest-0");
        restoreWithoutFile(device.takeSnapshot(), "manifest-1");
        device.setCapacityBytes(device.getUsedBytes());

        assertThat(reopenLog()).isEmpty();
        assertThat(log.isDamaged()).isTrue();
    }

    @Test
    void opensOnFullDiskWithShortSegment() {
        commitRecords(12);
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        for (String name : listSegmentNames()) {
            restoreWithHalfOfFile(snapshot, name);
            List<ByteString> expected = new ArrayList<>(reopenLog());
            restoreWithHalfOfFile(snapshot, name);
            device.setCapacityBytes(0);

            assertThat(reopenLog()).as(name).isEqualTo(expected);

            expected.add(createRecord(100));
            log.append(Slice.copyOf(expected.getLast()));
            flushUntilIdle();
            assertThat(reopenLog()).as(name).isEqualTo(expected);
            assertThat(log.isDamaged()).as(name).isTrue();
            truncateAll();
            assertThat(expected).as(name).noneMatch(record -> device.containsBytes(record.toByteArray()));
        }
    }

    /** A copy that runs out of space ends with a short file, here within any current or stale block. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensOnFullDiskWithShortLastSegment(boolean truncatesBeforeExtension) {
        List<ByteString> records = new ArrayList<>(commitRecords(40));
        log.truncate(log.roll(), () -> {});
        flushUntilIdle();
        records.addAll(commitRecords(12));
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        for (String name : listSegmentNames()) {
            for (int lengthBytes = 40; lengthBytes < SETTINGS.segmentBytes(); lengthBytes += SETTINGS.blockBytes()) {
                restoreWithShortLastSegment(snapshot, name, lengthBytes);
                List<ByteString> expected = new ArrayList<>(reopenLog());
                restoreWithShortLastSegment(snapshot, name, lengthBytes);
                device.setCapacityBytes(0);

                assertThat(reopenLog()).isEqualTo(expected);
                assertThat(reopenLog()).isEqualTo(expected);
                assertThat(log.isDamaged()).isTrue();

                if (truncatesBeforeExtension) {
                    truncateAll();
                    assertThat(records).noneMatch(record -> device.containsBytes(record.toByteArray()));
                    expected.clear();
                    assertThat(reopenLog()).isEmpty();
                }
                device.setCapacityBytes(1 << 20);
                for (int tick = 0; tick < 100; tick++) {
                    flushUntilIdle();
                }
                expected.addAll(commitRecords(20));
                assertThat(reopenLog()).isEqualTo(expected);
                assertThat(log.isDamaged()).isEqualTo(!truncatesBeforeExtension);
            }
        }
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void shortLastSegmentTakesRecordsOnFullDisk() {
        List<ByteString> records = commitRecords(2);
        restoreWithShortLastSegment(device.takeSnapshot(), SegmentFiles.getFileName(0), 600);
        device.setCapacityBytes(0);
        reopenLog();

        records.addAll(commitRecords(2));

        assertThat(reopenLog()).isEqualTo(records);
        ScanResult scan = ScanResult.scanLog(openDirectory(), SETTINGS);
        assertThat(scan.records).isEqualTo(records);
        assertThat(scan.unattributedBytes).isZero();
    }

    @Test
    void recordInRecreatedSegmentSurvivesPowerLossAndIsErased() {
        // Extends the log in advance, since an extension after the repair would sync the directory.
        commitRecords(4);
        openDirectory().deleteFile(SegmentFiles.getFileName(0));
        openDirectory().syncDirectory();
        reopenLog();
        truncateAll();
        ByteString record = createRecord(4);
        log.append(Slice.copyOf(record));
        flushUntilIdle();

        device.restoreSnapshot(device.copyDurableState(scheduler).takeSnapshot());

        assertThat(reopenLog()).containsExactly(record);
        assertThat(log.isDamaged()).isFalse();
        truncateAll();
        assertThat(device.containsBytes(record.toByteArray())).isFalse();
    }

    @Test
    void crashDuringRepairDoesNotHideDamage() {
        commitRecords(12);
        device.corruptBit("log/segment-0000000000000000", 20);
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        long startCount = device.getMutationCount();
        reopenLog();
        for (long index = device.getMutationCount() - startCount - 1; index >= 0; index--) {
            device.restoreSnapshot(snapshot);
            device.armCrashPointIncludingForeground(index, () -> {});
            assertThatThrownBy(() -> SegmentedLog.open(openDirectory(), SETTINGS))
                    .isInstanceOf(SimulatedDisk.CrashPoint.class);

            assertThat(reopenLog()).isEmpty();
            assertThat(log.isDamaged()).isTrue();
        }
    }

    @Test
    void lossOfBothManifestsErasesTheSegments() {
        List<ByteString> records = commitRecords(3);
        openDirectory().deleteFile("manifest-0");
        openDirectory().deleteFile("manifest-1");
        openDirectory().syncDirectory();

        assertThat(reopenLog()).isEmpty();
        assertThat(log.isDamaged()).isTrue();
        assertThat(device.containsBytes(records.getFirst().toByteArray())).isFalse();
    }

    @Test
    void unformattedLogIsDamagedUntilTruncated() {
        device.wipe();
        assertThat(reopenLog()).isEmpty();
        commitRecords(2);
        assertThat(reopenLog()).hasSize(2);
        assertThat(log.isDamaged()).isTrue();

        truncateAll();

        assertThat(log.isDamaged()).isFalse();
        assertThat(reopenLog()).isEmpty();
        assertThat(log.isDamaged()).isFalse();
        assertThat(log.append(Slice.copyOf(createRecord(0)))).isEqualTo(3);
    }

    @Test
    void fullDiskLeavesReserveForCheckpointAndTruncationRestoresCapacity() {
        device.setCapacityBytes(0);
        while (log.hasCapacity()) {
            commitRecords(1);
        }
        long position = log.roll();
        log.append(Slice.copyOf(ByteString.copyFrom(new byte[700])));
        AtomicBoolean erased = new AtomicBoolean();
        log.truncateAndErase(position, () -> erased.set(true));
        flushUntilIdle();

        assertThat(erased).isTrue();
        assertThat(log.hasCapacity()).isTrue();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void recordThatDoesNotFitCommitsOnceSpaceReturns() {
        device.setCapacityBytes(0);
        ByteString record = ByteString.copyFromUtf8("x".repeat(10_000));
        log.append(Slice.copyOf(record));
        flushUntilIdle();
        assertThat(log.getDurablePosition()).isZero();
        assertThat(log.hasCapacity()).isFalse();

        device.setCapacityBytes(1 << 20);
        for (int tick = 0; tick < 100; tick++) {
            flushUntilIdle();
        }

        assertThat(log.hasCapacity()).isTrue();
        assertThat(reopenLog()).containsExactly(record);
    }

    @Test
    void truncationReturnsSpaceBeyondTheSpareLimit() {
        commitRecords(200);
        assertThat(log.getSizeBytes()).isEqualTo(200L * SETTINGS.blockBytes());

        truncateAll();

        assertThat(log.getSizeBytes()).isZero();
        assertThat(device.getUsedBytes()).isLessThan(SETTINGS.maxSpareBytes() + 2L * SETTINGS.segmentBytes());
    }

    @Test
    void truncationCompletesBeforeTheLogHasShrunk() {
        commitRecords(200);
        long usedBytes = device.getUsedBytes();
        List<Long> usedBytesAtCompletion = new ArrayList<>();

        log.truncate(log.roll(), () -> usedBytesAtCompletion.add(device.getUsedBytes()));
        flushUntilIdle();

        assertThat(usedBytesAtCompletion).singleElement().matches(completionBytes -> completionBytes >= usedBytes);
        assertThat(device.getUsedBytes()).isLessThan(SETTINGS.maxSpareBytes() + 2L * SETTINGS.segmentBytes());
    }

    @Test
    void failedSyncIsFatalAndAcknowledgesNothing() {
        // After this commit the next one triggers no allocation, so the sync that fails is the commit's.
        commitRecords(1);
        device.failNextSync();
        log.append(Slice.copyOf(createRecord(0)));
        log.flush();
        scheduler.runUntilIdle();

        assertThat(fatalErrors).hasSize(1);
        assertThat(log.getDurablePosition()).isEqualTo(1);
    }

    @Test
    void invalidCallsAreRefused() {
        assertThatThrownBy(() -> log.truncateAndErase(5, () -> {}))
                .hasMessageContaining("Position 5 is not a result of roll");
        assertThatThrownBy(() ->
                        log.append(Slice.copyOf(ByteString.copyFrom(new byte[SegmentedLog.MAX_RECORD_BYTES + 1]))))
                .hasMessageContaining("exceeds the limit");
        assertThatThrownBy(() -> SegmentedLog.format(openDirectory(), SETTINGS)).hasMessageContaining("Cannot format");
        assertThatThrownBy(() -> SegmentedLog.open(openDirectory(), LogSettings.SIMULATION))
                .hasMessageContaining("[64, 128, 1024]");
    }

    @Test
    void newerFormatVersionIsRefusedWithoutChanges() {
        try (DiskFile file = openDirectory().openFile("manifest-1")) {
            ByteBuffer buffer = ByteBuffer.allocate(64);
            file.read(0, buffer);
            CRC32C checksum = new CRC32C();
            checksum.update(buffer.putInt(4, ManifestFiles.FORMAT_VERSION + 1).array(), 0, 60);
            file.write(0, buffer.putInt(60, (int) checksum.getValue()).flip());
        }
        long mutationCount = device.getMutationCount();

        assertThatThrownBy(() -> SegmentedLog.open(openDirectory(), SETTINGS))
                .hasMessageContaining("format version " + (ManifestFiles.FORMAT_VERSION + 1));
        assertThat(device.getMutationCount()).isEqualTo(mutationCount);
    }

    @Test
    void realFilesKeepLargestRecordAndEraseIt(@TempDir Path directory) {
        ShardThread shardThread = new ShardThread();
        ByteString largestRecord = ByteString.copyFromUtf8("<marker>".repeat(SegmentedLog.MAX_RECORD_BYTES / 8));
        List<ByteString> records = List.of(ByteString.EMPTY, largestRecord, createRecord(1));
        byte[] marker = largestRecord.substring(0, 8).toByteArray();
        SegmentedLog.format(shardThread.openDisk(directory), LogSettings.DEFAULT);
        try (SegmentedLog realLog = SegmentedLog.open(shardThread.openDisk(directory), LogSettings.DEFAULT)) {
            records.forEach(record -> realLog.append(Slice.copyOf(record)));
            shardThread.runUntil(() -> {
                realLog.flush();
                return realLog.getDurablePosition() == records.size();
            });
        }
        assertThat(ByteSearch.containsBytes(directory, marker)).isTrue();

        try (SegmentedLog realLog = SegmentedLog.open(shardThread.openDisk(directory), LogSettings.DEFAULT)) {
            List<ByteString> replayed = new ArrayList<>();
            realLog.replay(replayed::add);
            assertThat(replayed.equals(records)).isTrue();
            AtomicBoolean erased = new AtomicBoolean();
            realLog.truncateAndErase(realLog.roll(), () -> erased.set(true));
            shardThread.runUntil(() -> {
                realLog.flush();
                return erased.get();
            });
        }
        assertThat(ByteSearch.containsBytes(directory, marker)).isFalse();
    }

    /** Commits each record in a batch of its own. */
    private List<ByteString> commitRecords(int recordCount) {
        List<ByteString> records = new ArrayList<>();
        for (int index = 0; index < recordCount; index++) {
            records.add(createRecord(index));
            log.append(Slice.copyOf(records.getLast()));
            flushUntilIdle();
        }
        assertThat(log.getDurablePosition()).isEqualTo(log.getLastPosition());
        return records;
    }

    /** Commits more than one segment of {@code character}, as {@code batchCount} batches of one record. */
    private List<ByteString> commitFilledRecords(String character, int batchCount) {
        List<ByteString> records = Collections.nCopies(
                batchCount, ByteString.copyFromUtf8(character.repeat(SETTINGS.segmentBytes() / batchCount)));
        for (ByteString record : records) {
            log.append(Slice.copyOf(record));
            flushUntilIdle();
        }
        return records;
    }

    private void restoreWithoutFile(SimulatedDisk.Snapshot snapshot, String name) {
        device.restoreSnapshot(snapshot);
        openDirectory().deleteFile(name);
        openDirectory().syncDirectory();
    }

    private void restoreWithHalfOfFile(SimulatedDisk.Snapshot snapshot, String name) {
        device.restoreSnapshot(snapshot);
        shortenFile(name, SETTINGS.segmentBytes() / 2);
    }

    private void restoreWithShortLastSegment(SimulatedDisk.Snapshot snapshot, String name, int lengthBytes) {
        device.restoreSnapshot(snapshot);
        listSegmentNames().stream().filter(other -> other.compareTo(name) > 0).forEach(this::eraseFile);
        shortenFile(name, lengthBytes);
    }

    private void shortenFile(String name, int lengthBytes) {
        device.setCapacityBytes(1 << 20);
        byte[] bytes = device.copyRawBytes("log/" + name);
        eraseFile(name);
        openDirectory().allocateFile(name, lengthBytes);
        openDirectory().syncDirectory();
        try (DiskFile file = openDirectory().openFile(name)) {
            file.write(0, ByteBuffer.wrap(bytes, 0, lengthBytes));
            file.sync();
        }
    }

    private void eraseFile(String name) {
        try (DiskFile file = openDirectory().openFile(name)) {
            file.writeZeros(0, file.getSizeBytes());
            file.sync();
        }
        openDirectory().deleteFile(name);
    }

    private List<String> listSegmentNames() {
        return openDirectory().listFiles().stream()
                .filter(SegmentFiles::isSegmentName)
                .toList();
    }

    private void truncateAll() {
        AtomicBoolean erased = new AtomicBoolean();
        log.truncateAndErase(log.roll(), () -> erased.set(true));
        flushUntilIdle();
        assertThat(erased).isTrue();
    }

    private void flushUntilIdle() {
        do {
            log.flush();
        } while (scheduler.runNextEvent());
    }

    private List<ByteString> reopenLog() {
        device.crash();
        return openLog();
    }

    private List<ByteString> openLog() {
        log = SegmentedLog.open(openDirectory(), SETTINGS);
        List<ByteString> replayed = new ArrayList<>();
        log.replay(replayed::add);
        return replayed;
    }

    private Disk openDirectory() {
        return device.openDirectory("log", Runnable::run, fatalErrors::add);
    }

    private static ByteString createRecord(int index) {
        return ByteString.copyFromUtf8("record-%03d".formatted(index));
    }
}
