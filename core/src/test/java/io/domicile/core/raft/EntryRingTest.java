package io.domicile.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Membership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the ring with a sorted map, and checks that no array that it uses keeps the bytes of a removed entry. */
class EntryRingTest {
    private static final int OWNER_COUNT = 50;

    private final EntryRing ring = new EntryRing();
    private final TreeMap<Long, FilledEntry> expectedEntries = new TreeMap<>();
    private final TreeMap<Long, Long> appendedSizes = new TreeMap<>();
    private final Set<byte[]> usedArrays = Collections.newSetFromMap(new IdentityHashMap<>());

    /** An entry whose bytes all equal its term, which is from 1 to 127. */
    private record FilledEntry(long getTerm, long getOwnerKey, int getSizeBytes) implements LogEntry {
        @Override
        public Membership getMembership() {
            return null;
        }

        @Override
        public List<Holder> getHolders() {
            return List.of();
        }

        @Override
        public boolean isRefusable() {
            return true;
        }

        @Override
        public void copyTo(byte[] target, int targetOffset) {
            Arrays.fill(target, targetOffset, targetOffset + getSizeBytes, (byte) getTerm);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void matchesModelAndZeroesRemovedBytes(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 300; step++) {
            int appendCount = random.nextInt(40) == 0 ? 1_000 : random.nextInt(1, 6);
            for (int count = 0; count < appendCount; count++) {
                int sizeBytes = appendCount > 100 ? random.nextInt(500) : drawSize(random);
                appendEntry(new FilledEntry(random.nextInt(1, 128), random.nextInt(OWNER_COUNT), sizeBytes));
            }
            changeEntries(random);
            assertEntries(random.nextInt(OWNER_COUNT));
            assertOnlyRetainedBytesAreSet();
        }
    }

    @Test
    void reusesChunksUnderSteadyLoad() {
        for (int round = 0; round < 200; round++) {
            for (int count = 0; count < 200; count++) {
                appendEntry(new FilledEntry(1, count, 600));
            }
            ring.removeThrough(ring.getLastIndex() - 50);
        }

        assertThat(usedArrays).hasSizeLessThan(10);
    }

    private static int drawSize(SplittableRandom random) {
        return switch (random.nextInt(8)) {
            case 0 -> EntryArena.CHUNK_BYTES + random.nextInt(-1, 2);
            case 1 -> EntryArena.CHUNK_BYTES / 2;
            case 2 -> random.nextInt(2 * EntryArena.CHUNK_BYTES);
            case 3 -> 0;
            default -> random.nextInt(1_000);
        };
    }

    private void appendEntry(FilledEntry entry) {
        ring.appendEntry(entry);
        expectedEntries.put(ring.getLastIndex(), entry);
        appendedSizes.put(ring.getLastIndex(), (long) entry.getSizeBytes());
        usedArrays.add(ring.readEntry(ring.getLastIndex(), new Slice()).getArray());
    }

    private void changeEntries(SplittableRandom random) {
        long index = random.nextLong(expectedEntries.firstKey(), expectedEntries.lastKey() + 1);
        switch (random.nextInt(12)) {
            case 0 -> {
                ring.resetBase(random.nextLong(2 * index));
                expectedEntries.clear();
            }
            case 1, 2, 3 -> {
                ring.removeFrom(index);
                expectedEntries.tailMap(index).clear();
            }
            case 4, 5, 6 -> {
                FilledEntry entry = expectedEntries.get(index);
                expectedEntries.put(
                        index, new FilledEntry(entry.getTerm(), entry.getOwnerKey(), entry.getSizeBytes() / 9));
                ring.replaceEntry(index, expectedEntries.get(index));
            }
            default -> {
                ring.removeThrough(index);
                expectedEntries.headMap(index, true).clear();
            }
        }
    }

    private void assertEntries(long ownerKey) {
        assertThat(ring.getLastIndex() - ring.getBaseIndex()).isEqualTo(expectedEntries.size());
        expectedEntries.forEach((index, expected) -> {
            byte[] expectedBytes = new byte[expected.getSizeBytes()];
            expected.copyTo(expectedBytes, 0);
            assertThat(ring.getTerm(index)).isEqualTo(expected.getTerm());
            assertThat(ring.getEndOffset(index) - ring.getEndOffset(index - 1)).isEqualTo(appendedSizes.get(index));
            assertThat(ring.readEntry(index, new Slice()).toByteArray()).isEqualTo(expectedBytes);
        });
        List<Long> indexes = new ArrayList<>();
        ring.forEachIndex(ownerKey, indexes::add);
        assertThat(indexes)
                .isEqualTo(expectedEntries.descendingKeySet().stream()
                        .filter(index -> expectedEntries.get(index).getOwnerKey() == ownerKey)
                        .toList());
    }

    private void assertOnlyRetainedBytesAreSet() {
        long nonzeroCount = expectedEntries.keySet().stream()
                .map(index -> ring.readEntry(index, new Slice()).getArray())
                .distinct()
                .mapToLong(array -> IntStream.range(0, array.length)
                        .filter(offset -> array[offset] != 0)
                        .count())
                .sum();
        assertThat(nonzeroCount)
                .isEqualTo(expectedEntries.values().stream()
                        .mapToLong(FilledEntry::getSizeBytes)
                        .sum());
    }
}
