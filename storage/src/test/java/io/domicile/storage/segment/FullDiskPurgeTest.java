package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checkpoints, merges and the cleaner leave the space that purges need on a full disk. */
class FullDiskPurgeTest {
    private static final int SEED_COUNT = 300;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "small items,                  16384, 1024, 40,  200,   0",
        "values of a quarter segment,  16384, 256,  3,   4096,  0",
        "values above a segment,       4096,  1024, 6,   5000,  0",
        "extents above a segment,      4096,  8192, 6,   1500,  0",
        "headers above half a segment, 4096,  1024, 6,   800,   2500"
    })
    void erasesCustomerAfterDiskHasFilled(
            String name, int segmentBytes, int extentBytes, int customerCount, int maxValueBytes, int maxHeaderBytes) {
        SegmentStoreSettings settings = new SegmentStoreSettings(segmentBytes, extentBytes, 256, 2048, 4, 2048, 0);

        LongStream failedSeeds = LongStream.range(0, SEED_COUNT)
                .filter(seed -> !new Run(seed, settings, maxHeaderBytes).tryErase(customerCount, maxValueBytes));

        assertThat(failedSeeds)
                .as("seeds whose purge has stalled with %s", name)
                .isEmpty();
    }

    /** A segment holds only three values of a quarter of its size, as one of 16 MiB holds three of 4 MiB. */
    @Test
    void checkpointOfLargeValuesStallsNoPurge() {
        SegmentStoreSettings settings = new SegmentStoreSettings(256 << 10, 4096, 1024, 16 << 10, 16, 2048, 0);

        IntStream failedCounts = IntStream.rangeClosed(1, 8).filter(freeSegmentCount -> {
            Run run = new Run(1, settings, 0);
            run.applyRecords(0, List.of(createRecord("key", "value")));
            run.simulation.awaitCallback(run.store::checkpoint);
            run.simulation.scheduler.runUntilIdle();
            run.limitFreeSpace((long) freeSegmentCount * settings.segmentBytes());
            for (int index = 0; index < 20; index++) {
                run.applyRecords(1, List.of(createRecord("key" + index, "v".repeat(settings.segmentBytes() / 4))));
            }
            run.store.checkpoint(() -> {});
            run.simulation.scheduler.runUntilIdle();
            return !run.tryPurge(1);
        });

        assertThat(failedCounts)
                .as("numbers of free segments with which the purge has stalled")
                .isEmpty();
    }

    private static final class Run {
        final SimulatedStore simulation;
        final RecordStore store;
        private final SplittableRandom random;
        private final int maxHeaderBytes;
        private long sequence;

        Run(long seed, SegmentStoreSettings settings, int maxHeaderBytes) {
            simulation = new SimulatedStore(seed, settings);
            store = simulation.openStore();
            random = new SplittableRandom(seed);
            this.maxHeaderBytes = maxHeaderBytes;
        }

        /** Fills the disk while changes are unsaved, and returns whether the three purges of one erasure end. */
        boolean tryErase(int customerCount, int maxValueBytes) {
            for (int round = random.nextInt(5, 20); round > 0; round--) {
                applyRandomChanges(customerCount, maxValueBytes);
                simulation.awaitCallback(store::checkpoint);
                simulation.scheduler.runUntilIdle();
            }
            applyRandomChanges(customerCount, maxValueBytes);
            limitFreeSpace((long) random.nextInt(3) * simulation.settings.segmentBytes());
            store.checkpoint(() -> {});
            simulation.scheduler.runUntilIdle();
            return IntStream.rangeClosed(1, 3).allMatch(this::tryPurge);
        }

        void limitFreeSpace(long freeBytes) {
            simulation.disk.setCapacityBytes(simulation.disk.getUsedBytes() + freeBytes);
        }

        boolean tryPurge(int generation) {
            store.apply(createDigest(0), drawHeader(generation), true, List.of());
            AtomicBoolean isErased = new AtomicBoolean();
            store.purge(() -> isErased.set(true));
            simulation.scheduler.runUntilIdle();
            return isErased.get();
        }

        void applyRecords(int customerIndex, List<StoredRecord> records) {
            store.apply(createDigest(customerIndex), drawHeader(0), false, records);
        }

        private void applyRandomChanges(int customerCount, int maxValueBytes) {
            for (int count = random.nextInt(1, 3 * customerCount); count > 0; count--) {
                List<StoredRecord> records = new ArrayList<>();
                for (int index = random.nextInt(8); index < 12; index += random.nextInt(1, 8)) {
                    records.add(createRecord("key" + index, "v".repeat(random.nextInt(maxValueBytes + 1))));
                }
                applyRecords(random.nextInt(customerCount), records);
            }
        }

        private CustomerHeader drawHeader(int generation) {
            String padding = "p".repeat(random.nextInt(maxHeaderBytes + 1));
            return createHeader(++sequence, generation).toBuilder()
                    .setPlacement(
                            Placement.newBuilder().addMoves(Move.newBuilder().setDestinationJurisdiction(padding)))
                    .build();
        }
    }
}
