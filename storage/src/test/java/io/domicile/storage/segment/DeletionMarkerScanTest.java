package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDeletion;
import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.ScanStatus;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletionMarkerScanTest {
    private static final Digest DIGEST = createDigest(1);

    private final SimulatedStore simulation =
            new SimulatedStore(1, new SegmentStoreSettings(1 << 20, 8 << 10, 1024, 1 << 20, 16, 1 << 20, 1 << 16));
    private final RecordStore store = simulation.openStore();
    private final NavigableSet<String> expectedKeys = new TreeSet<>();
    private long sequence;
    private int interruptionCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queueIsScannedInStepsOnceAndThenAtOnce(boolean reverse) {
        mutateRange(0, 20_000, false);
        mutateRange(0, 20_000, true);
        assertThat(scanKeys("", reverse, 1)).isEmpty();
        assertThat(interruptionCount).isGreaterThan(10);

        interruptionCount = 0;
        for (int index = 20_000; index < 23_000; index++) {
            mutateRange(index, index + 1, false);
            assertThat(scanKeys("", reverse, 1)).containsExactly(formatKey(index));
            mutateRange(index, index + 1, true);
            assertThat(scanKeys("", reverse, 1)).isEmpty();
        }
        assertThat(interruptionCount).isZero();
    }

    @Test
    void scansFindEveryRecordInsideFormerlyDeletedRanges() {
        SplittableRandom random = new SplittableRandom(1);
        store.setRetainsDeletions(true);
        for (int step = 0; step < 1_500; step++) {
            int index = random.nextInt(4_000);
            int choice = random.nextInt(100);
            if (choice < 3) {
                RecordStore.Import delta =
                        store.acceptsDelta(DIGEST) ? store.beginDeltaImport(DIGEST) : store.beginImport(DIGEST, 0);
                delta.add(List.of(createRecord(formatKey(index), "v")));
                delta.install(createHeader(++sequence, 0));
                expectedKeys.add(formatKey(index));
            } else if (choice < 6) {
                simulation.awaitCallback(store::checkpoint);
            } else {
                mutateRange(index, index + random.nextInt(choice < 30 ? 2_500 : 4), choice < 30);
            }
            boolean reverse = random.nextBoolean();
            String afterKey = random.nextBoolean() ? "" : formatKey(random.nextInt(5_000));
            NavigableSet<String> ordered = reverse ? expectedKeys.descendingSet() : expectedKeys;
            assertThat(scanKeys(afterKey, reverse, 20))
                    .as("step %d", step)
                    .isEqualTo((afterKey.isEmpty() ? ordered : ordered.tailSet(afterKey, false))
                            .stream().limit(20).toList());
        }
        assertThat(interruptionCount).isPositive();
    }

    @Test
    void putDuringInterruptedReverseScanHidesNoGreaterKey() {
        mutateRange(1, 3_000, false);
        mutateRange(2, 3_000, true);
        ScanView scan =
                RecordCacheTest.createScan(Scan.newBuilder().setReverse(true).setLimit(5));
        assertThat(store.scanPrefix(DIGEST.high(), DIGEST.low(), scan, _ -> true))
                .isEqualTo(ScanStatus.INTERRUPTED);

        mutateRange(0, 1, false);

        assertThat(scanKeys("", true, 5)).containsExactly(formatKey(1), formatKey(0));
    }

    /** The deleted ranges between 10,000 such records exceed the memory that the store has for them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pagesOverSparseDeletionsOfLongKeysEndAndOmitNoRecord(boolean reverse) {
        store.setRetainsDeletions(true);
        for (int index = 0; index < 10_000; index++) {
            String key = formatKey(index) + "k".repeat(400);
            List<StoredRecord> mutations = new ArrayList<>(List.of(createRecord(key, "v")));
            IntStream.range(10, 42).forEach(suffix -> mutations.add(createDeletion(key + suffix)));
            store.apply(DIGEST, createHeader(++sequence, 0), false, mutations);
            expectedKeys.add(key);
        }
        Scan.Builder scan = Scan.newBuilder().setReverse(reverse).setLimit(10_000);
        List<String> keys = new ArrayList<>();

        for (ScanStatus status = null; status != ScanStatus.COMPLETE; ) {
            List<String> page = new ArrayList<>();
            status = store.scanPrefix(
                    DIGEST.high(),
                    DIGEST.low(),
                    RecordCacheTest.createScan(scan),
                    record -> page.add(record.getKey().toByteString().toStringUtf8()));
            if (status == ScanStatus.INTERRUPTED) {
                // Each step finds 64 new ranges.
                assertThat(++interruptionCount).isLessThan(200);
            } else {
                keys.addAll(page);
                scan.setAfterKey(ByteString.copyFromUtf8(page.getLast()));
            }
        }

        assertThat(keys).isEqualTo(List.copyOf(reverse ? expectedKeys.reversed() : expectedKeys));
    }

    private void mutateRange(int fromIndex, int toIndex, boolean deletes) {
        List<String> keys = IntStream.range(fromIndex, toIndex)
                .mapToObj(DeletionMarkerScanTest::formatKey)
                .toList();
        store.apply(
                DIGEST,
                createHeader(++sequence, 0),
                false,
                keys.stream()
                        .map(key -> deletes ? createDeletion(key) : createRecord(key, "v"))
                        .toList());
        keys.forEach(deletes ? expectedKeys::remove : expectedKeys::add);
    }

    private List<String> scanKeys(String afterKey, boolean reverse, int limit) {
        ScanView scan = RecordCacheTest.createScan(Scan.newBuilder()
                .setAfterKey(ByteString.copyFromUtf8(afterKey))
                .setReverse(reverse)
                .setLimit(limit));
        List<String> keys = new ArrayList<>();
        while (store.scanPrefix(
                        DIGEST.high(),
                        DIGEST.low(),
                        scan,
                        record -> keys.size() < limit
                                && keys.add(record.getKey().toByteString().toStringUtf8()))
                == ScanStatus.INTERRUPTED) {
            keys.clear();
            interruptionCount++;
        }
        return keys;
    }

    private static String formatKey(int index) {
        return "key" + (100_000 + index);
    }
}
