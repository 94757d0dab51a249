package io.domicile.storage.segment.cache;

import static io.domicile.storage.segment.cache.CacheArena.LINE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CacheArenaTest {
    private static final int TABLE_BYTES = 1_001 * LINE_BYTES;
    private static final int RING_BYTES = 24 << 20;
    private static final int TOLERANCE_BYTES = 1 << 20;

    private record Allocation(long position, int lineCount) {}

    private final ManualScheduler scheduler = new ManualScheduler();
    private final CacheArena arena = new CacheArena(
            TABLE_BYTES,
            RING_BYTES,
            new SimulatedDisk(1, scheduler, SimulatedDisk.Settings.DEFAULT)
                    .openDirectory("store", Runnable::run, failure -> {
                        throw new AssertionError(failure);
                    })
                    .openQueue("cache"));
    private final Queue<Allocation> allocations = new ArrayDeque<>();

    /** An erasure skips evicted entries, so those must be zero. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void allocationIsIntactOrZeroUnderChangingLimits(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 120; round++) {
            int limitBytes = random.nextInt(-RING_BYTES / 4, 2 * RING_BYTES);
            for (int count = 1 << random.nextInt(9); count > 0; count--) {
                arena.limitSize(limitBytes, TOLERANCE_BYTES);
            }
            allocateEntries(random, 1 << random.nextInt(13));
            checkContents();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void shrinksWithoutAllocationsAndGrowsAgain(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        allocateEntries(random, 4_000 + 1_000 * seed);
        assertThat(arena.getResidentBytes()).isGreaterThan(RING_BYTES);

        for (int count = 0; count < 1_000; count++) {
            arena.limitSize(RING_BYTES / 4, TOLERANCE_BYTES);
        }
        assertThat(arena.getResidentBytes()).isLessThan(RING_BYTES / 4 + TOLERANCE_BYTES + arena.getBlockBytes());

        arena.limitSize(Long.MAX_VALUE, TOLERANCE_BYTES);
        allocateEntries(random, 5_000);
        assertThat(arena.getResidentBytes()).isGreaterThan(RING_BYTES);
        checkContents();
    }

    /** Each line of an allocation starts with the allocation's position. */
    private void allocateEntries(SplittableRandom random, int count) {
        for (int index = 0; index < count; index++) {
            int lineCount = 1 + random.nextInt(256);
            long position = arena.allocateLines(lineCount);
            if (position != CacheArena.NO_POSITION) {
                allocations.add(new Allocation(position, lineCount));
                for (int line = 0; line < lineCount; line++) {
                    arena.getBytes().putLong(arena.getOffset(position) + line * LINE_BYTES, position);
                }
            }
            if (random.nextInt(20) == 0) {
                scheduler.runNextEvent();
            }
        }
    }

    private void checkContents() {
        allocations.removeIf(allocation -> arena.isEvicted(allocation.position));
        long[] expectedLines = new long[arena.getBytes().capacity() / LINE_BYTES];
        for (Allocation allocation : allocations) {
            int firstLine = arena.getOffset(allocation.position) / LINE_BYTES;
            Arrays.fill(expectedLines, firstLine, firstLine + allocation.lineCount, allocation.position);
        }
        long[] lines = new long[expectedLines.length];
        Arrays.setAll(lines, line -> arena.getBytes().getLong(line * LINE_BYTES));
        assertThat(Arrays.mismatch(lines, expectedLines)).as("first wrong line").isEqualTo(-1);
    }
}
