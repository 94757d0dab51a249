package io.domicile.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Crashes a random workload at each of its writes, syncs and directory operations, and then crashes its recovery. */
class LogCrashTest {
    private static final LogSettings SETTINGS = new LogSettings(64, 128, 1024, 512, 512, 3072);

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("domicile.seedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void crashAtEveryMutationKeepsDurablePrefixAndErasesTheRest(long seed) {
        int crashIndex = 0;
        while (new Scenario(seed).runWithCrashAt(crashIndex)) {
            crashIndex++;
        }
        assertThat(crashIndex).as("number of crash points").isGreaterThan(50);
    }

    private static final class Scenario {
        private final ManualScheduler scheduler = new ManualScheduler();
        private final SplittableRandom random;
        private final SimulatedDisk device;
        /** Every record by position, from index 0 for position 1. */
        private final List<ByteString> records = new ArrayList<>();

        private SegmentedLog log;
        private long requestedStart = 1;
        private long erasedStart = 1;
        private int nextRecordId;
        private boolean truncationInProgress;
        private boolean crashed;

        Scenario(long seed) {
            random = new SplittableRandom(seed);
            device = new SimulatedDisk(seed, scheduler, SimulatedDisk.Settings.DEFAULT);
            SegmentedLog.format(openDirectory(), SETTINGS);
            log = SegmentedLog.open(openDirectory(), SETTINGS);
        }

        /** Returns false if the workload has no such mutation. */
        boolean runWithCrashAt(int mutationIndex) {
            device.armCrashPoint(mutationIndex, () -> crashed = true);
            runWorkload();
            boolean reachedCrashPoint = crashed;
            recoverAndVerify();

            device.armCrashPoint(random.nextInt(40), () -> crashed = true);
            runWorkload();
            recoverAndVerify();

            startTruncation(log.roll());
            while (truncationInProgress) {
                log.flush();
                assertThat(scheduler.runNextEvent()).isTrue();
            }
            assertThat(device.containsBytes("<<<<".getBytes(UTF_8))).isFalse();
            return reachedCrashPoint;
        }

        private void runWorkload() {
            long rolledPosition = log.roll();
            for (int step = 0; step < 200 && !crashed; step++) {
                int choice = random.nextInt(100);
                if (choice < 20) {
                    appendRecord();
                } else if (choice < 28) {
                    rolledPosition = log.roll();
                } else if (choice < 36 && !truncationInProgress) {
                    startTruncation(rolledPosition);
                } else {
                    log.flush();
                    scheduler.runNextEvent();
                }
            }
        }

        private void appendRecord() {
            int repeatCount = 2 + random.nextInt(random.nextInt(8) == 0 ? 300 : 20);
            // The id appears twice, or another record's prefix and the next sector's checksum could spell the marker.
            String marker = "<<<<%1$d:%1$d>".formatted(nextRecordId++);
            ByteString record = ByteString.copyFromUtf8(marker.repeat(repeatCount));
            records.add(record);
            assertThat(log.append(Slice.copyOf(record))).isEqualTo(records.size());
        }

        private void startTruncation(long position) {
            truncationInProgress = true;
            requestedStart = position;
            long awaitedPosition = log.getLastPosition();
            log.truncateAndErase(position, () -> {
                assertThat(log.getDurablePosition()).isGreaterThanOrEqualTo(awaitedPosition);
                assertErased(erasedStart, position);
                truncationInProgress = false;
                erasedStart = position;
            });
        }

        private void recoverAndVerify() {
            long durablePosition = log.getDurablePosition();
            int allowedMutationBound = 0;
            do {
                endProcess();
                allowedMutationBound += 20;
                device.armCrashPointIncludingForeground(random.nextInt(allowedMutationBound), () -> {});
            } while (!tryOpenLog());
            List<ByteString> replayed = replayLog();
            long lastPosition = log.getLastPosition();
            long startPosition = lastPosition - replayed.size() + 1;
            assertThat(log.isDamaged()).isFalse();
            assertThat(lastPosition).isGreaterThanOrEqualTo(durablePosition).isEqualTo(log.getDurablePosition());
            assertThat(startPosition).isIn(erasedStart, requestedStart);
            assertThat(replayed).isEqualTo(records.subList((int) startPosition - 1, (int) lastPosition));
            assertErased(erasedStart, startPosition);
            assertErased(lastPosition + 1, records.size() + 1);

            // Whatever recovery reported must be durable, even if it came from the page cache.
            device.crash();
            log = SegmentedLog.open(openDirectory(), SETTINGS);
            assertThat(replayLog()).isEqualTo(replayed);

            records.subList((int) lastPosition, records.size()).clear();
            erasedStart = startPosition;
            requestedStart = startPosition;
            truncationInProgress = false;
            crashed = false;
        }

        private boolean tryOpenLog() {
            try {
                log = SegmentedLog.open(openDirectory(), SETTINGS);
                return true;
            } catch (SimulatedDisk.CrashPoint crashPoint) {
                return false;
            }
        }

        private void endProcess() {
            if (random.nextInt(3) == 0) {
                device.killProcess();
            } else {
                device.crash();
            }
        }

        private List<ByteString> replayLog() {
            List<ByteString> replayed = new ArrayList<>();
            log.replay(replayed::add);
            return replayed;
        }

        private void assertErased(long startPosition, long endPosition) {
            for (ByteString record : records.subList((int) startPosition - 1, (int) endPosition - 1)) {
                String text = record.toStringUtf8();
                String marker = text.substring(0, text.indexOf('>') + 1);
                assertThat(device.containsBytes(marker.getBytes(UTF_8)))
                        .as(marker)
                        .isFalse();
            }
        }

        private Disk openDirectory() {
            return device.openDirectory("log", Runnable::run, failure -> {
                throw new AssertionError(failure);
            });
        }
    }
}
