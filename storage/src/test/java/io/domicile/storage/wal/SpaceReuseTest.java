package io.domicile.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.storage.ByteSearch;
import io.domicile.storage.WriteAheadLog.ContentsOwner;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.ShardThread;
import io.domicile.storage.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A truncation recycles segments with their bytes, which must never replay, and must stay erasable and attributable. */
class SpaceReuseTest {
    private static final LogSettings SETTINGS = new LogSettings(64, 128, 1024, 0, 0, 8192);
    private static final Digest OWNER = new Digest(1, 1);
    private static final Digest OTHER_OWNER = new Digest(1, 2);
    private static final byte[] STALE_MARKER = "~~~~~~".getBytes(UTF_8);

    private ManualScheduler scheduler;
    private SimulatedDisk device;
    private SegmentedLog log;

    @Test
    void staleRecordsStayOnTheDiskButNeverReplay() {
        createStaleSegments();
        List<ByteString> expected = new ArrayList<>();

        while (device.containsBytes(STALE_MARKER)) {
            assertThat(reopenLog()).isEqualTo(expected);
            assertThat(log.isDamaged()).isFalse();
            expected.add(commitRecord(OTHER_OWNER, "+"));
        }

        assertThat(expected).as("blocks that overwrote stale ones").hasSizeGreaterThan(20);
    }

    @ParameterizedTest
    @CsvSource({"1000000, 30000, 32000", "100000, 8192, 10000"})
    void keepsWorkingSetOnlyOnDiskWithAmpleSpace(long capacityBytes, long minBytes, long maxBytes) {
        formatLog(1);
        log.close();
        device.setCapacityBytes(capacityBytes);
        log = SegmentedLog.open(openDirectory(), SETTINGS.fitToCheckpoints(20_000));
        commitRecord(OWNER, "~".repeat(25_000));
        assertThat(device.getUsedBytes()).isGreaterThan(40_000);

        awaitCallback(onErased -> log.truncateAndErase(log.roll(), onErased));

        assertThat(device.getUsedBytes()).isBetween(minBytes, maxBytes);
        assertThat(device.containsBytes(STALE_MARKER)).isFalse();
    }

    @Test
    void scannerAttributesStaleContentsWhoseFirstBlocksWereOverwritten() {
        createStaleSegments();
        while (device.containsBytes(STALE_MARKER)) {
            assertThat(scanOwners()).contains(OWNER);
            commitRecord(OTHER_OWNER, "+");
        }
        assertThat(scanOwners()).containsExactly(OTHER_OWNER);
    }

    @Test
    void erasureZeroesStaleContentsAndKeepsTheRecordsThatReusedTheirSpace() {
        createStaleSegments();
        ByteString record = commitRecord(OTHER_OWNER, "+".repeat(700));

        awaitCallback(onErased -> log.eraseContents(Map.of(OWNER, 1), onErased));

        assertThat(device.containsBytes(STALE_MARKER)).isFalse();
        assertThat(scanOwners()).containsExactly(OTHER_OWNER);
        assertThat(reopenLog()).containsExactly(record);
        assertThat(log.isDamaged()).isFalse();
    }

    @Test
    void staleContentsFromBeforeRestartAreErasable() {
        createStaleSegments();
        reopenLog();
        long position = log.roll();
        ByteString record = commitRecord(OTHER_OWNER, "+");

        awaitCallback(onErased -> log.truncateAndErase(position, onErased));

        assertThat(device.containsBytes(STALE_MARKER)).isFalse();
        assertThat(reopenLog()).containsExactly(record);
    }

    @Test
    void openListsAndIndexesTheOwnersOfStaleAndCurrentContents() {
        createStaleSegments();
        commitRecord(OTHER_OWNER, "~".repeat(100));
        reopenLog();
        assertThat(log.takeRecoveredOwners().map(Set::copyOf))
                .hasValue(Set.of(new ContentsOwner(OWNER, 0), new ContentsOwner(OTHER_OWNER, 0)));

        awaitCallback(onErased -> log.eraseContents(Map.of(OWNER, 1, OTHER_OWNER, 1), onErased));

        assertThat(device.containsBytes(STALE_MARKER)).isFalse();
        reopenLog();
        assertThat(log.takeRecoveredOwners().map(Set::copyOf)).hasValue(Set.of());
    }

    @Test
    void everyFlippedBitOfRecordsInReusedSpaceIsDamage() {
        String path = createStaleSegments();
        commitRecord(OTHER_OWNER, "+");
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        for (int offset = 0; offset < SETTINGS.blockBytes(); offset++) {
            device.restoreSnapshot(snapshot);
            device.corruptBit(path, offset);

            assertThat(reopenLog()).isEmpty();
            assertThat(log.isDamaged()).as("offset %d", offset).isTrue();
        }
    }

    @Test
    void lostWriteThatLeavesStaleBlockIsDamage() {
        String path = createStaleSegments();
        ByteBuffer staleBlock = ByteBuffer.wrap(device.copyRawBytes(path), 0, SETTINGS.blockBytes());
        commitRecord(OTHER_OWNER, "+");
        commitRecord(OTHER_OWNER, "+");
        try (DiskFile file = openDirectory().openFile(path.substring("log/".length()))) {
            file.write(0, staleBlock);
            file.sync();
        }

        assertThat(reopenLog()).isEmpty();
        assertThat(log.isDamaged()).isTrue();
    }

    @ParameterizedTest
    @MethodSource("io.domicile.storage.wal.LogCrashTest#listSeeds")
    void crashAtEveryMutationKeepsDurableRecordsAndCompletedErasures(long seed) {
        AtomicBoolean crashed = new AtomicBoolean(true);
        for (int crashIndex = 0; crashed.getAndSet(false); crashIndex++) {
            formatLog(seed);
            Workload workload = new Workload(seed, log, 400, device::containsBytes);
            device.armCrashPoint(crashIndex, () -> crashed.set(true));
            for (int step = 0; step < 300 && !crashed.get(); step++) {
                workload.runStep();
                scheduler.runNextEvent();
            }
            long durablePosition = log.getDurablePosition();

            workload.checkReplay(reopenLog(), log, durablePosition);
            awaitCallback(onErased -> log.truncateAndErase(log.roll(), onErased));
            assertThat(device.containsBytes("~~~~".getBytes(UTF_8))).isFalse();
        }
    }

    /** In a log of few segments, erasures keep rewriting the stale blocks that commits are about to overwrite. */
    @Test
    void concurrentErasuresNeverOverwriteCommits(@TempDir Path directory) {
        LogSettings settings = new LogSettings(512, 4096, 65_536, 0, 0, 1 << 20);
        ShardThread thread = new ShardThread();
        SegmentedLog.format(thread.openDisk(directory), settings);
        log = SegmentedLog.open(thread.openDisk(directory), settings);
        for (int seed = 0; seed < 8; seed++) {
            Workload workload = new Workload(seed, log, 8000, marker -> ByteSearch.containsBytes(directory, marker));
            thread.runUntil(() -> {
                workload.appendRecord();
                workload.runStep();
                return workload.records.size() > 200;
            });
            long durablePosition = log.getDurablePosition();
            log.close();

            log = SegmentedLog.open(thread.openDisk(directory), settings);
            workload.checkReplay(replayLog(), log, durablePosition);
            AtomicBoolean erased = new AtomicBoolean();
            log.truncateAndErase(log.roll(), () -> erased.set(true));
            thread.runUntil(() -> {
                log.flush();
                return erased.get();
            });
        }
        log.close();
    }

    /** Leaves an empty log whose next block is the first of three segments with stale contents. Returns that file. */
    private String createStaleSegments() {
        formatLog(1);
        commitRecord(OWNER, "~".repeat(1825));
        assertThat(log.getSizeBytes()).isEqualTo(3L * SETTINGS.segmentBytes());
        awaitCallback(onTruncated -> log.truncate(log.roll(), onTruncated));
        assertThat(device.containsBytes(STALE_MARKER)).isTrue();
        return "log/" + SegmentFiles.getFileName(3L * SETTINGS.segmentBytes());
    }

    /** Without the list, the first purge after a start waits until the whole log is erased. */
    @Test
    void openListsOneMillionOwners() {
        LogSettings settings = new LogSettings(512, 4096, 4 << 20, 0, 0, 4 << 20);
        scheduler = new ManualScheduler();
        device = new SimulatedDisk(1, scheduler, new SimulatedDisk.Settings(512, 1_000, 2_000));
        SegmentedLog.format(openDirectory(), settings);
        log = SegmentedLog.open(openDirectory(), settings);
        for (int number = 1; number <= 1_000_000; number++) {
            new LoggedRecord("r", new Digest(number, number), 0, "c").appendTo(log);
            if (number % 50_000 == 0) {
                flushUntilIdle();
            }
        }
        device.crash();

        log = SegmentedLog.open(openDirectory(), settings);

        assertThat(log.takeRecoveredOwners().map(List::size)).hasValue(1_000_000);
    }

    private void formatLog(long seed) {
        scheduler = new ManualScheduler();
        device = new SimulatedDisk(seed, scheduler, SimulatedDisk.Settings.DEFAULT);
        SegmentedLog.format(openDirectory(), SETTINGS);
        reopenLog();
    }

    private ByteString commitRecord(Digest owner, String contents) {
        LoggedRecord record = new LoggedRecord("record-" + log.getLastPosition(), owner, 0, contents);
        record.appendTo(log);
        flushUntilIdle();
        return record.getReplayedBytes(Map.of());
    }

    private void awaitCallback(Consumer<Runnable> operation) {
        AtomicBoolean completed = new AtomicBoolean();
        operation.accept(() -> completed.set(true));
        flushUntilIdle();
        assertThat(completed).isTrue();
    }

    private void flushUntilIdle() {
        do {
            log.flush();
        } while (scheduler.runNextEvent());
    }

    private List<ByteString> reopenLog() {
        device.crash();
        log = SegmentedLog.open(openDirectory(), SETTINGS);
        return replayLog();
    }

    private List<ByteString> replayLog() {
        List<ByteString> replayed = new ArrayList<>();
        log.replay(replayed::add);
        return replayed;
    }

    private Set<Digest> scanOwners() {
        ScanResult result = ScanResult.scanLog(openDirectory(), SETTINGS);
        assertThat(result.unattributedBytes).isZero();
        return result.owners;
    }

    private Disk openDirectory() {
        return device.openDirectory("log", Runnable::run, failure -> {
            throw new AssertionError(failure);
        });
    }

    /** Appends, truncates and erases at random, and searches the disk whenever an erasure completes. */
    private static final class Workload {
        private static final int OWNER_COUNT = 4;

        private final SplittableRandom random;
        private final SegmentedLog log;
        private final int maxContentsBytes;
        private final Predicate<byte[]> isOnDisk;
        private final long firstPosition;
        private final List<LoggedRecord> records = new ArrayList<>();
        private final Map<Digest, Integer> generations = new HashMap<>();
        private Map<Digest, Integer> erasedGenerations = Map.of();
        private long startPosition;
        private long requestedStartPosition;
        private boolean truncating;

        Workload(long seed, SegmentedLog log, int maxContentsBytes, Predicate<byte[]> isOnDisk) {
            this.random = new SplittableRandom(seed);
            this.log = log;
            this.maxContentsBytes = maxContentsBytes;
            this.isOnDisk = isOnDisk;
            this.firstPosition = log.getLastPosition() + 1;
            this.startPosition = firstPosition;
            this.requestedStartPosition = firstPosition;
        }

        void runStep() {
            int choice = random.nextInt(100);
            if (choice < 20) {
                appendRecord();
            } else if (choice < 24 && !truncating) {
                truncating = true;
                requestedStartPosition = log.roll();
                log.truncate(requestedStartPosition, () -> {
                    truncating = false;
                    startPosition = requestedStartPosition;
                });
            } else if (generations.equals(erasedGenerations)) {
                startErasure();
            }
            log.flush();
        }

        void appendRecord() {
            Digest owner = drawOwner();
            String marker = createMarker(owner);
            String contents = marker.repeat(1 + random.nextInt(maxContentsBytes / marker.length()));
            records.add(
                    new LoggedRecord("record-" + records.size(), owner, generations.getOrDefault(owner, 0), contents));
            records.getLast().appendTo(log);
        }

        void checkReplay(List<ByteString> replayed, SegmentedLog reopenedLog, long durablePosition) {
            assertThat(reopenedLog.isDamaged()).isFalse();
            assertThat(reopenedLog.getLastPosition()).isGreaterThanOrEqualTo(durablePosition);
            long position = reopenedLog.getLastPosition() - replayed.size() + 1;
            assertThat(position).isIn(startPosition, requestedStartPosition);
            for (ByteString actual : replayed) {
                LoggedRecord record = records.get((int) (position++ - firstPosition));
                assertThat(List.of(record.getReplayedBytes(erasedGenerations), record.getReplayedBytes(generations)))
                        .contains(actual);
            }
        }

        private void startErasure() {
            Digest owner = drawOwner();
            String marker = createMarker(owner);
            generations.merge(owner, 1, Integer::sum);
            log.eraseContents(Map.of(owner, generations.get(owner)), () -> {
                assertThat(isOnDisk.test(marker.getBytes(UTF_8))).as(marker).isFalse();
                erasedGenerations = Map.copyOf(generations);
            });
        }

        private Digest drawOwner() {
            return new Digest(1, random.nextInt(OWNER_COUNT));
        }

        private String createMarker(Digest owner) {
            return "~~~~%d:%d>>>>".formatted(owner.low(), generations.getOrDefault(owner, 0));
        }
    }
}
