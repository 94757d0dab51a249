package io.domicile.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.schedule.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Several streams share the commits and the space of one log, and are otherwise independent. */
class SharedLogTest {
    private static final LogSettings SETTINGS = new LogSettings(64, 128, 1024, 512, 512, 2048);
    private static final int STREAM_COUNT = 3;

    private ManualScheduler scheduler;
    private SimulatedDisk device;
    private List<Writer> writers;

    @BeforeEach
    void formatFirstLog() {
        formatLog(1);
    }

    @Test
    void recordsOfAllStreamsShareOneWriteAndOneSync() {
        writers.getFirst().appendRecord(1);
        flushUntilIdle();
        long mutationCount = device.getMutationCount();

        writers.forEach(writer -> writer.appendRecord(1));
        flushUntilIdle();

        assertThat(device.getMutationCount() - mutationCount).isEqualTo(2);
        assertThat(writers)
                .extracting(writer -> writer.log.getDurablePosition())
                .containsExactly(2L, 1L, 1L);
    }

    @Test
    void spaceIsReusedOnceIdleStreamsHaveTruncatedToo() {
        Writer busy = writers.getFirst();
        busy.appendRecord(3000);
        flushUntilIdle();
        assertThat(busy.log.getSizeBytes())
                .isGreaterThan(busy.records.getFirst().contents().size());
        long idleBytes = writers.getLast().log.getSizeBytes();
        assertThat(idleBytes).isBetween(busy.log.getSizeBytes() / STREAM_COUNT, busy.log.getSizeBytes());

        busy.startTruncation(false);
        flushUntilIdle();
        assertThat(busy.log.getSizeBytes()).isZero();
        assertThat(writers.getLast().log.getSizeBytes()).isEqualTo(idleBytes);

        writers.forEach(writer -> writer.startTruncation(false));
        flushUntilIdle();
        assertThat(device.getUsedBytes())
                .isLessThan(STREAM_COUNT * SETTINGS.maxSpareBytes() + 3L * SETTINGS.segmentBytes());
    }

    @Test
    void erasureOfTruncatedContentsNeedsNoTruncationOfOtherStreams() {
        for (int count = 0; count < 20; count++) {
            writers.forEach(writer -> writer.appendRecord(10));
        }
        writers.get(1).startTruncation(true);
        flushUntilIdle();

        assertThat(writers.get(1).startPosition).isEqualTo(21);
        reopenLog();
        writers.forEach(Writer::checkReplay);
    }

    @Test
    void streamThatStartsAfterDamageIsDamagedAndContinues() {
        Writer truncated = writers.getLast();
        for (int count = 0; count < 5; count++) {
            writers.forEach(writer -> writer.appendRecord(10));
            flushUntilIdle();
        }
        truncated.startTruncation(false);
        flushUntilIdle();
        device.corruptBit("log/" + SegmentFiles.getFileName(0), 20);

        reopenLog();
        assertThat(writers).allMatch(writer -> writer.log.isDamaged());
        truncated.appendRecord(1);
        writers.getFirst().startTruncation(false);
        flushUntilIdle();

        reopenLog();
        assertThat(truncated.replayRecords())
                .containsExactly(truncated.records.getLast().getReplayedBytes(Map.of()));
        assertThat(writers).extracting(writer -> writer.log.isDamaged()).containsExactly(false, true, true);
    }

    @Test
    void lostTailAfterShutdownIsReportedAsDamage() {
        SharedLog log = reopenLog();
        writers.getFirst().appendRecord(1);
        flushUntilIdle();
        SimulatedDisk.Snapshot unwritten = device.takeSnapshot();
        writers.getLast().appendRecord(1);
        writers.getLast().log.flush();
        scheduler.runUntil(() -> writers.getLast().log.getDurablePosition() == 1);

        log.shutDown();

        SimulatedDisk.Snapshot intact = device.takeSnapshot();
        reopenLog();
        assertThat(writers).noneMatch(writer -> writer.log.isDamaged());
        writers.forEach(Writer::checkReplay);

        device.restoreSnapshot(intact.replaceFiles(path -> path.contains("segment-"), unwritten));
        reopenLog();
        assertThat(writers).allMatch(writer -> writer.log.isDamaged());
    }

    @Test
    void otherStreamCountIsRefusedWithoutChanges() {
        long mutationCount = device.getMutationCount();

        assertThatThrownBy(() -> SegmentedLog.open(openDirectory(), SETTINGS))
                .hasMessageContaining("3 shards, not to 1");
        assertThat(device.getMutationCount()).isEqualTo(mutationCount);
    }

    @ParameterizedTest
    @MethodSource("io.domicile.storage.wal.LogCrashTest#listSeeds")
    void crashAtEveryMutationKeepsTheDurableRecordsOfEachStream(long seed) {
        AtomicBoolean crashed = new AtomicBoolean(true);
        int crashIndex = 0;
        for (; crashed.getAndSet(false); crashIndex++) {
            formatLog(seed);
            SplittableRandom random = new SplittableRandom(seed);
            device.armCrashPoint(crashIndex, () -> crashed.set(true));
            for (int step = 0; step < 200 && !crashed.get(); step++) {
                writers.get(random.nextInt(STREAM_COUNT)).runStep(random);
                scheduler.runNextEvent();
            }

            reopenLog();
            writers.forEach(Writer::checkReplay);
            writers.getLast().startTruncation(true);
            flushUntilIdle();
            assertThat(writers.getLast().truncating).isFalse();
        }
        assertThat(crashIndex).as("number of crash points").isGreaterThan(50);
    }

    private void formatLog(long seed) {
        scheduler = new ManualScheduler();
        device = new SimulatedDisk(seed, scheduler, SimulatedDisk.Settings.DEFAULT);
        writers = IntStream.range(0, STREAM_COUNT).mapToObj(Writer::new).toList();
        SharedLog.format(openDirectory(), SETTINGS, STREAM_COUNT);
        reopenLog();
    }

    private SharedLog reopenLog() {
        device.crash();
        SharedLog log = SharedLog.open(openDirectory(), SETTINGS, STREAM_COUNT, CommitCycle.SINGLE_COMMITS);
        for (Writer writer : writers) {
            writer.acknowledgedPosition = writer.log == null ? 0 : writer.log.getDurablePosition();
            writer.log = log.openStream(writer.index, Runnable::run, Scheduler.createUnpaced());
        }
        return log;
    }

    private void flushUntilIdle() {
        do {
            writers.forEach(writer -> writer.log.flush());
        } while (scheduler.runNextEvent());
    }

    private Disk openDirectory() {
        return device.openDirectory("log", Runnable::run, failure -> {
            throw new AssertionError(failure);
        });
    }

    /** One stream, and the records that it must hold. */
    private final class Writer {
        final int index;
        final List<LoggedRecord> records = new ArrayList<>();
        SegmentedLog log;
        long acknowledgedPosition;
        long startPosition = 1;
        long requestedStartPosition = 1;
        boolean truncating;

        Writer(int index) {
            this.index = index;
        }

        void runStep(SplittableRandom random) {
            int choice = random.nextInt(100);
            if (choice < 20) {
                appendRecord(2 + random.nextInt(20));
            } else if (choice < 28 && !truncating) {
                startTruncation(random.nextBoolean());
            }
            log.flush();
        }

        void appendRecord(int markerCount) {
            String contents = createMarker(records.size() + 1).repeat(markerCount);
            records.add(new LoggedRecord("record-" + records.size(), new Digest(1, index), 0, contents));
            records.getLast().appendTo(log);
        }

        void startTruncation(boolean erases) {
            truncating = true;
            requestedStartPosition = log.roll();
            Runnable onCompleted = () -> {
                truncating = false;
                startPosition = requestedStartPosition;
                for (long position = 1; erases && position < startPosition; position++) {
                    assertThat(device.containsBytes(createMarker(position).getBytes(UTF_8)))
                            .isFalse();
                }
            };
            if (erases) {
                log.truncateAndErase(requestedStartPosition, onCompleted);
            } else {
                log.truncate(requestedStartPosition, onCompleted);
            }
        }

        List<ByteString> replayRecords() {
            List<ByteString> replayed = new ArrayList<>();
            log.replay(replayed::add);
            return replayed;
        }

        void checkReplay() {
            List<ByteString> replayed = replayRecords();
            int lastPosition = (int) log.getLastPosition();
            assertThat(log.isDamaged()).isFalse();
            assertThat(log.getLastPosition()).isGreaterThanOrEqualTo(acknowledgedPosition);
            assertThat(lastPosition - replayed.size() + 1L).isIn(startPosition, requestedStartPosition);
            assertThat(records.subList(lastPosition - replayed.size(), lastPosition))
                    .extracting(record -> record.getReplayedBytes(Map.of()))
                    .isEqualTo(replayed);
        }

        private String createMarker(long position) {
            return "<<<<%d:%d>>>>".formatted(index, position);
        }
    }
}
