package io.domicile.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ContentsEraserTest {
    private static final LogSettings SETTINGS = new LogSettings(64, 128, 1024, 512, 512, 3072);

    /** They share one half each, so a comparison of half a digest would erase the wrong customer. */
    private static final List<Digest> OWNERS = List.of(new Digest(1, 1), new Digest(1, 2), new Digest(2, 1));

    private static final Map<Digest, Integer> GENERATIONS = Map.of(OWNERS.get(0), 2, OWNERS.get(1), 1);

    private static final byte[] SUPERSEDED_MARKER = "~~~~~~".getBytes(UTF_8);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void erasureOverwritesOnlySupersededContents(long seed) {
        Scenario scenario = new Scenario(seed);
        scenario.appendRecords();
        scenario.log.truncate(scenario.log.roll(), () -> {});
        scenario.written.clear();
        scenario.appendRecords();

        assertThat(scenario.eraseContents()).isTrue();

        assertThat(scenario.replayAfterCrash())
                .isEqualTo(scenario.written.stream()
                        .map(record -> record.getReplayedBytes(GENERATIONS))
                        .toList());
        assertThat(scenario.device.containsBytes(SUPERSEDED_MARKER)).isFalse();
        assertThat(scenario.countUnattributedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1", "2, 2", "0, 1", "1, 2"})
    void rangeErasureOverwritesEveryGenerationOfOnlyItsOwnersOnFullDisk(int firstIndex, int lastIndex) {
        Scenario scenario = new Scenario(1);
        Map<Digest, Integer> erasedGenerations = new HashMap<>();
        OWNERS.subList(firstIndex, lastIndex + 1).forEach(owner -> erasedGenerations.put(owner, Integer.MAX_VALUE));
        scenario.appendRecords(erasedGenerations);
        scenario.log.truncate(scenario.log.roll(), () -> {});
        scenario.written.clear();
        scenario.appendRecords(erasedGenerations);
        scenario.flushUntilIdle();
        scenario.device.setCapacityBytes(0);

        AtomicBoolean erased = new AtomicBoolean();
        scenario.log.eraseOwnerRange(OWNERS.get(firstIndex), OWNERS.get(lastIndex), () -> erased.set(true));
        scenario.flushUntilIdle();

        assertThat(erased).isTrue();
        assertThat(scenario.replayAfterCrash())
                .isEqualTo(scenario.written.stream()
                        .map(record -> record.getReplayedBytes(erasedGenerations))
                        .toList());
        assertThat(scenario.device.containsBytes(SUPERSEDED_MARKER)).isFalse();
    }

    @Test
    void crashAtEveryMutationKeepsOtherContentsAndReportsNoDamage() {
        assertThat(LongStream.range(0, 12)
                        .map(ContentsEraserTest::crashAtEveryMutation)
                        .sum())
                .as("crashes after which the scanner reports partly erased contents")
                .isPositive();
    }

    /** Returns the number of crashes that left partly erased contents. */
    private static int crashAtEveryMutation(long seed) {
        int tornCount = 0;
        boolean completed = false;
        for (int crashIndex = 0; !completed; crashIndex++) {
            Scenario scenario = new Scenario(seed);
            scenario.appendRecords();
            scenario.flushUntilIdle();
            scenario.device.armCrashPoint(crashIndex, () -> scenario.crashed = true);
            completed = scenario.eraseContents();

            List<ByteString> replayed = scenario.replayAfterCrash();
            assertThat(scenario.log.isDamaged()).isFalse();
            assertThat(replayed)
                    .zipSatisfy(
                            scenario.written,
                            (actual, written) -> assertThat(List.of(
                                            written.getReplayedBytes(Map.of()), written.getReplayedBytes(GENERATIONS)))
                                    .contains(actual));
            tornCount += scenario.countUnattributedBytes() > 0 ? 1 : 0;
        }
        return tornCount;
    }

    @Test
    void erasureOvertakesTruncationAndCoversWhatThatHasNotOverwrittenYet() {
        Scenario scenario = new Scenario(1);
        new LoggedRecord("record-0", OWNERS.get(2), 0, "+".repeat(5000)).appendTo(scenario.log);
        scenario.flushUntilIdle();
        new LoggedRecord("record-1", OWNERS.get(0), 0, "~".repeat(30)).appendTo(scenario.log);
        scenario.flushUntilIdle();
        AtomicBoolean truncated = new AtomicBoolean();
        scenario.log.truncateAndErase(scenario.log.roll(), () -> truncated.set(true));
        while (scenario.log.getSizeBytes() > 0) {
            scenario.log.flush();
            scenario.scheduler.runUntilIdle();
        }
        assertThat(scenario.countUnattributedBytes()).as("after the first step").isZero();
        assertThat(scenario.device.containsBytes(SUPERSEDED_MARKER)).isTrue();

        AtomicBoolean erased = new AtomicBoolean();
        scenario.log.eraseContents(GENERATIONS, () -> erased.set(true));
        scenario.log.flush();
        scenario.scheduler.runUntilIdle();

        assertThat(erased).isTrue();
        assertThat(truncated).isFalse();
        assertThat(scenario.device.containsBytes(SUPERSEDED_MARKER)).isFalse();
    }

    @Test
    void ownerOfManyRecordsDelaysNoOtherErasure() {
        Scenario scenario = new Scenario(1);
        for (int index = 0; index < OWNERS.size(); index++) {
            new LoggedRecord("record-", OWNERS.get(index), 0, index == 0 ? "~".repeat(20_000) : "+".repeat(30))
                    .appendTo(scenario.log);
            scenario.flushUntilIdle();
        }
        List<String> events = new ArrayList<>();
        Runnable onLaterErased = () -> {
            assertThat(scenario.device.containsBytes("++++++".getBytes(UTF_8))).isFalse();
            events.add("later erasure");
        };

        scenario.log.eraseContents(
                GENERATIONS,
                deferred -> {
                    assertThat(deferred).containsExactly(OWNERS.getFirst());
                    scenario.log.eraseContents(Map.of(OWNERS.get(2), 1), onLaterErased);
                },
                () -> events.add("deferred erasure"));
        scenario.flushUntilIdle();

        assertThat(events).containsExactly("later erasure", "deferred erasure");
        assertThat(scenario.device.containsBytes(SUPERSEDED_MARKER)).isFalse();
    }

    @Test
    void erasureDoesNotHideCorruptionOfItsSector() {
        Scenario scenario = new Scenario(1);
        new LoggedRecord("record", OWNERS.get(0), 0, "secret").appendTo(scenario.log);
        scenario.flushUntilIdle();
        int recordOffset = Sectors.HEADER_BYTES + Block.RECORD_HEADER_BYTES;
        scenario.device.corruptBit("log/" + SegmentFiles.getFileName(0), recordOffset);

        assertThat(scenario.eraseContents()).isTrue();

        assertThat(scenario.device.containsBytes("secret".getBytes(UTF_8))).isFalse();
        assertThat(scenario.replayAfterCrash()).isEmpty();
        assertThat(scenario.log.isDamaged()).isTrue();
    }

    private static final class Scenario {
        final ManualScheduler scheduler = new ManualScheduler();
        final List<LoggedRecord> written = new ArrayList<>();
        final SplittableRandom random;
        final SimulatedDisk device;
        SegmentedLog log;
        boolean crashed;

        Scenario(long seed) {
            random = new SplittableRandom(seed);
            device = new SimulatedDisk(seed, scheduler, SimulatedDisk.Settings.DEFAULT);
            SegmentedLog.format(openDirectory(), SETTINGS);
            log = SegmentedLog.open(openDirectory(), SETTINGS);
        }

        void appendRecords() {
            appendRecords(GENERATIONS);
        }

        /** Superseded contents consist of tildes. Some contents span segments, and the last ones are not durable yet. */
        void appendRecords(Map<Digest, Integer> generations) {
            for (int index = 0; index < 40; index++) {
                if (random.nextInt(4) == 0) {
                    flushUntilIdle();
                }
                Digest owner = OWNERS.get(random.nextInt(OWNERS.size()));
                int generation = random.nextInt(3);
                String character = generation < generations.getOrDefault(owner, 0) ? "~" : "+";
                String contents = character.repeat(1 + random.nextInt(random.nextInt(8) == 0 ? 2500 : 150));
                written.add(new LoggedRecord("record-" + index, owner, generation, contents));
                written.getLast().appendTo(log);
            }
        }

        /** Returns whether the erasure completed before a crash. */
        boolean eraseContents() {
            AtomicBoolean erased = new AtomicBoolean();
            log.eraseContents(GENERATIONS, () -> erased.set(true));
            flushUntilIdle();
            return erased.get();
        }

        void flushUntilIdle() {
            do {
                log.flush();
            } while (scheduler.runNextEvent() && !crashed);
        }

        List<ByteString> replayAfterCrash() {
            device.crash();
            log = SegmentedLog.open(openDirectory(), SETTINGS);
            List<ByteString> replayed = new ArrayList<>();
            log.replay(replayed::add);
            return replayed;
        }

        long countUnattributedBytes() {
            ScanResult scan = ScanResult.scanLog(openDirectory(), SETTINGS);
            assertThat(scan.records).allMatch(record -> record.toStringUtf8().startsWith("record-"));
            return scan.unattributedBytes;
        }

        private Disk openDirectory() {
            return device.openDirectory("log", Runnable::run, failure -> {
                throw new AssertionError(failure);
            });
        }
    }
}
