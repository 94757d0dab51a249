package io.domicile.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.LogCursor;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.schedule.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of two streams retains its truncated records. */
class RetentionTest {
    private static final LogSettings SETTINGS = new LogSettings(64, 128, 1024, 512, 512, 8192);
    private static final int OWNER_COUNT = 10;
    private static final int RECORD_COUNT = 200;

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedDisk device = new SimulatedDisk(1, scheduler, SimulatedDisk.Settings.DEFAULT);
    private final List<LoggedRecord> records = new ArrayList<>();
    private SegmentedLog log;
    private SegmentedLog otherLog;
    private long lastRollPosition;

    @BeforeEach
    void writeAndTruncateRecords() {
        SharedLog.format(openDirectory(), SETTINGS, 2);
        reopenLog();
        for (int index = 1; index <= RECORD_COUNT; index++) {
            appendRecord(index % OWNER_COUNT, index == 25 ? 1_000 : 2 + index % 17);
            new LoggedRecord("other", new Digest(2, 0), 0, "contents").appendTo(otherLog);
            flushUntilIdle();
            if (index % 20 == 0) {
                lastRollPosition = log.roll();
                runToCompletion(onTruncated -> log.truncate(lastRollPosition, onTruncated));
                runToCompletion(onTruncated -> otherLog.truncate(otherLog.roll(), onTruncated));
            }
        }
        assertThat(listIndexPaths()).hasSizeGreaterThan(10);
    }

    @Test
    void cursorReadsFromTheRollBeforeItsPosition() {
        assertThat(readRecords(log.openCursor(1))).isEqualTo(listExpectedRecords(Map.of()));
        assertThat(readRecords(log.openCursor(45)))
                .isEqualTo(listExpectedRecords(Map.of()).subList(40, RECORD_COUNT));
        assertThat(log.getSizeBytes()).isZero();
        assertThat(ScanResult.scanLog(openDirectory(), SETTINGS).unattributedBytes)
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void erasureFindsRetainedAndRecycledContents(boolean damagesIndexes, boolean releasesLog) {
        if (damagesIndexes) {
            listIndexPaths().forEach(path -> device.corruptBit(path, 9));
        }
        if (releasesLog) {
            log.retainFrom(lastRollPosition);
            flushUntilIdle();
        }
        for (int owner = 0; owner < OWNER_COUNT; owner++) {
            Map<Digest, Integer> generations = Map.of(createDigest(owner), 1);
            assertThat(hasContents(owner)).isTrue();
            runToCompletion(onErased -> log.eraseContents(generations, onErased));
            assertThat(hasContents(owner)).isFalse();
        }
    }

    @Test
    void erasedRecordsAreReadWithoutContents() {
        Map<Digest, Integer> generations = Map.of(createDigest(5), 1);
        runToCompletion(onErased -> log.eraseContents(generations, onErased));

        assertThat(readRecords(log.openCursor(1))).isEqualTo(listExpectedRecords(generations));
    }

    @ParameterizedTest
    @CsvSource({"3,3", "3,4"})
    void selectiveErasureKeepsOtherOwnersAndUntruncatedContents(int firstOwner, int lastOwner) {
        List<ByteString> expectedRecords = new ArrayList<>(listExpectedRecords(
                firstOwner == lastOwner ? Map.of(createDigest(3), 1) : Map.of(createDigest(3), 1, createDigest(4), 1)));
        appendRecord(firstOwner, 2);
        expectedRecords.add(records.getLast().getReplayedBytes(Map.of()));
        flushUntilIdle();

        runToCompletion(
                onErased -> log.eraseTruncatedContents(createDigest(firstOwner), createDigest(lastOwner), onErased));

        assertThat(readRecords(log.openCursor(1))).isEqualTo(expectedRecords);
    }

    @Test
    void consumedBatchIsZeroed() {
        LogCursor cursor = log.openCursor(1);
        Slice record = new Slice();
        runToCompletion(cursor::readBatch);
        assertThat(cursor.nextRecord(record)).isTrue();
        byte[] buffer = record.getArray();

        while (cursor.nextRecord(record)) {
            assertThat(record.getArray()).isSameAs(buffer);
        }

        assertThat(buffer).containsOnly(0);
    }

    @Test
    void releaseWaitsForTheRunningReadAndFailsTheNext() {
        LogCursor cursor = log.openCursor(1);
        device.delayQueues("log-read", Duration.ofSeconds(10));

        runToCompletion(onRead -> {
            cursor.readBatch(onRead);
            log.retainFrom(lastRollPosition);
        });

        assertThat(consumeBatch(cursor)).startsWith(records.getFirst().getReplayedBytes(Map.of()));
        assertThat(readRecords(cursor)).isEmpty();
        assertThat(cursor.hasFailed()).isTrue();
        assertThat(listIndexPaths()).isEmpty();
        assertThat(device.getUsedBytes()).isLessThan(2 * SETTINGS.maxSpareBytes() + 3L * SETTINGS.segmentBytes());
    }

    @Test
    void damageFailsTheCursorButNotTheLog() {
        device.corruptBit("log/" + SegmentFiles.getFileName(2L * SETTINGS.segmentBytes()), 20);
        LogCursor cursor = log.openCursor(1);

        List<ByteString> readRecords = readRecords(cursor);

        assertThat(cursor.hasFailed()).isTrue();
        assertThat(readRecords)
                .isNotEmpty()
                .isEqualTo(listExpectedRecords(Map.of()).subList(0, readRecords.size()));
        reopenLog();
        assertThat(log.isDamaged()).isFalse();
    }

    @Test
    void firstErasureAfterRestartRemovesTheRetainedSegments() {
        reopenLog();
        assertThat(hasContents(0)).as("the open does not wait for the erasure").isTrue();
        assertThat(listIndexPaths()).isEmpty();

        runToCompletion(onErased -> log.eraseContents(Map.of(), onErased));

        assertThat(IntStream.range(0, OWNER_COUNT)).noneMatch(this::hasContents);
    }

    private void appendRecord(int owner, int markerCount) {
        records.add(new LoggedRecord(
                "record-" + records.size(),
                createDigest(owner),
                0,
                createMarker(owner).repeat(markerCount)));
        records.getLast().appendTo(log);
    }

    private List<ByteString> listExpectedRecords(Map<Digest, Integer> erasedGenerations) {
        return records.stream()
                .map(record -> record.getReplayedBytes(erasedGenerations))
                .toList();
    }

    private List<ByteString> readRecords(LogCursor cursor) {
        List<ByteString> result = new ArrayList<>();
        do {
            runToCompletion(cursor::readBatch);
            result.addAll(consumeBatch(cursor));
        } while (!cursor.isAtEnd() && !cursor.hasFailed());
        return result;
    }

    private static List<ByteString> consumeBatch(LogCursor cursor) {
        List<ByteString> result = new ArrayList<>();
        for (Slice record = new Slice(); cursor.nextRecord(record); ) {
            result.add(record.toByteString());
        }
        return result;
    }

    private List<String> listIndexPaths() {
        return device.listPaths().stream()
                .filter(path -> path.startsWith("log/index-"))
                .toList();
    }

    private boolean hasContents(int owner) {
        return device.containsBytes(createMarker(owner).getBytes(UTF_8));
    }

    private void runToCompletion(Consumer<Runnable> operation) {
        AtomicBoolean isComplete = new AtomicBoolean();
        operation.accept(() -> isComplete.set(true));
        flushUntilIdle();
        assertThat(isComplete).isTrue();
    }

    private void reopenLog() {
        device.crash();
        SharedLog sharedLog = SharedLog.open(openDirectory(), SETTINGS, 2, CommitCycle.SINGLE_COMMITS);
        log = sharedLog.openStream(0, Runnable::run, Scheduler.createUnpaced());
        otherLog = sharedLog.openStream(1, Runnable::run, Scheduler.createUnpaced());
        log.retainFrom(0);
    }

    private void flushUntilIdle() {
        do {
            log.flush();
            otherLog.flush();
        } while (scheduler.runNextEvent());
    }

    private Disk openDirectory() {
        return device.openDirectory("log", Runnable::run, failure -> {
            throw new AssertionError(failure);
        });
    }

    private static Digest createDigest(int owner) {
        return new Digest(1, owner);
    }

    private static String createMarker(int owner) {
        return "<<<%d>>>".formatted(owner);
    }
}
