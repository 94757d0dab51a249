package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.file.ManifestFiles;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of cleaned segments are reused without being zeroed. All extents have one size, so their offsets repeat. */
class SegmentStoreReuseTest {
    private static final int CUSTOMER_COUNT = 20;

    private final SimulatedStore simulation = new SimulatedStore(1, SimulatedStore.TINY_SETTINGS);
    private final SimulatedDisk disk = simulation.disk;
    private final RecordStore store = simulation.openStore();
    private long sequence;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeErasesStaleExtentsAndNoOthers(boolean restarts) {
        overwriteAllCustomers(10);
        assertThat(listUnlistedPaths()).anyMatch(path -> Segment.parseId(disk.copyRawBytes(path)) != 0);
        RecordStore current = restarts ? simulation.reopenAfterCrash() : store;
        for (int index = 0; index < CUSTOMER_COUNT; index++) {
            assertThat(readRecords(current, createDigest(index))).containsExactly(createMarkedRecord(index));
            current.apply(createDigest(index), createHeader(++sequence, 1), true, List.of());
            simulation.awaitCallback(current::purge);
            assertThat(disk.containsBytes(formatMarker(index).getBytes(UTF_8))).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeErasesSegmentThatWasCopiedBeforeEarlierPurge(boolean restarts) {
        overwriteAllCustomers(1);
        SimulatedDisk.Snapshot earlier = disk.takeSnapshot();
        byte[] marker = formatMarker(0).getBytes(UTF_8);
        List<String> markedPaths = disk.listPaths().stream()
                .filter(path -> new String(disk.copyRawBytes(path), UTF_8).contains(formatMarker(0)))
                .toList();
        store.apply(createDigest(0), createHeader(++sequence, 1), true, List.of());
        for (int index = CUSTOMER_COUNT; index < 2 * CUSTOMER_COUNT; index++) {
            simulation.awaitCallback(store::purge);
            store.apply(createDigest(index), createHeader(++sequence, 1), true, List.of(createMarkedRecord(index)));
            simulation.awaitCallback(store::checkpoint);
        }
        assertThat(disk.containsBytes(marker)).isFalse();
        disk.crash();
        disk.restoreSnapshot(disk.takeSnapshot().replaceFiles(markedPaths::contains, earlier));
        assertThat(disk.containsBytes(marker)).isTrue();

        RecordStore copy =
                SegmentStore.open(simulation.openDirectory(), simulation.settings, Scheduler.createUnpaced(), true);
        RecordStore current = restarts ? simulation.reopenAfterCrash() : copy;
        simulation.awaitCallback(current::purge);

        assertThat(current.isDamaged()).isFalse();
        assertThat(disk.containsBytes(marker)).as("has marker").isFalse();
    }

    /** The cleaner and the checkpoints reuse the large customer's files while its erasure is in progress. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeCustomerIsErasedBesideLaterPurgesAndCheckpoints(boolean restarts) {
        Digest large = createDigest(CUSTOMER_COUNT);
        overwriteAllCustomers(1);
        for (int index = 0; index < 300; index++) {
            StoredRecord record =
                    createRecord("key-" + index, formatMarker(CUSTOMER_COUNT).repeat(20));
            store.apply(large, createHeader(++sequence, 0), false, List.of(record));
        }
        overwriteAllCustomers(1);
        AtomicBoolean erased = new AtomicBoolean();
        store.apply(large, createHeader(++sequence, 1), true, List.of());
        simulation.awaitCallback(onPartlyErased -> store.purge(
                deferred -> {
                    assertThat(deferred).containsExactly(large);
                    onPartlyErased.run();
                },
                () -> {}));

        store.apply(createDigest(0), createHeader(++sequence, 1), true, List.of());
        simulation.awaitCallback(onPartlyErased -> store.purge(_ -> onPartlyErased.run(), () -> erased.set(true)));
        assertThat(disk.containsBytes(formatMarker(0).getBytes(UTF_8))).isFalse();
        assertThat(disk.containsBytes(formatMarker(CUSTOMER_COUNT).getBytes(UTF_8)))
                .isTrue();

        for (int round = 0; !erased.get() && !(restarts && round == 2); round++) {
            for (int index = 1; index < CUSTOMER_COUNT; index++) {
                store.apply(
                        createDigest(index), createHeader(++sequence, 0), false, List.of(createMarkedRecord(index)));
            }
            simulation.awaitCallback(store::checkpoint);
        }
        assertThat(erased.get()).isNotEqualTo(restarts);
        RecordStore current = restarts ? simulation.reopenAfterCrash() : store;
        if (restarts) {
            simulation.awaitCallback(current::purge);
        }
        assertThat(disk.containsBytes(formatMarker(CUSTOMER_COUNT).getBytes(UTF_8)))
                .isFalse();
        for (int index = 1; index < CUSTOMER_COUNT; index++) {
            assertThat(readRecords(current, createDigest(index))).containsExactly(createMarkedRecord(index));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void smallerDeferredErasureCompletesBeforeEarlierLargeOne(boolean sharesPurge) {
        List<Integer> recordCounts = List.of(600, 60);
        for (int customer = 0; customer < recordCounts.size(); customer++) {
            for (int index = 0; index < recordCounts.get(customer); index++) {
                StoredRecord record =
                        createRecord("key-" + index, formatMarker(customer).repeat(20));
                store.apply(createDigest(customer), createHeader(++sequence, 0), false, List.of(record));
            }
        }
        simulation.awaitCallback(store::checkpoint);
        store.apply(createDigest(0), createHeader(++sequence, 1), true, List.of());
        if (!sharesPurge) {
            simulation.awaitCallback(onPartlyErased -> store.purge(_ -> onPartlyErased.run(), () -> {}));
        }

        store.apply(createDigest(1), createHeader(++sequence, 1), true, List.of());
        simulation.awaitCallback(onErased -> store.purge(
                deferred -> {
                    assertThat(deferred).contains(createDigest(1));
                    store.runAfterDeferredErasures(createDigest(1), onErased);
                },
                () -> {}));

        assertThat(disk.containsBytes(formatMarker(1).getBytes(UTF_8))).isFalse();
        assertThat(disk.containsBytes(formatMarker(0).getBytes(UTF_8)))
                .as("the large erasure is still running")
                .isTrue();
    }

    @Test
    void receiptsOfChangedCustomerCountOnceAsUnsavedBytes() {
        int receiptBytes = 10_000;
        for (boolean clears : List.of(false, false, true, false)) {
            CustomerHeader.Builder header = createHeader(++sequence, 0).toBuilder();
            header.getPlacementBuilder()
                    .addMovesBuilder()
                    .getReceiptBuilder()
                    .setBody(ByteString.copyFrom(new byte[receiptBytes]));
            store.apply(createDigest(0), header.build(), clears, List.of(createMarkedRecord(0)));

            assertThat(store.getDirtyBytes()).isBetween((long) receiptBytes, 2L * receiptBytes);
        }

        simulation.awaitCallback(store::checkpoint);

        assertThat(store.getDirtyBytes()).isZero();
    }

    @Test
    void preparedCheckpointSavesOnlyTheCustomersThatChangedBeforeIt() {
        store.apply(createDigest(0), createHeader(1, 0), false, List.of(createMarkedRecord(0)));
        Consumer<Runnable> checkpoint = store.prepareCheckpoint();
        store.apply(createDigest(1), createHeader(1, 0), false, List.of(createMarkedRecord(1)));
        store.apply(createDigest(0), createHeader(2, 0), false, List.of(createMarkedRecord(2)));

        simulation.awaitCallback(checkpoint);

        assertThat(readRecords(store, createDigest(1))).containsExactly(createMarkedRecord(1));
        RecordStore reopened = simulation.reopenAfterCrash();
        assertThat(readRecords(reopened, createDigest(0))).containsExactly(createMarkedRecord(2));
        assertThat(reopened.getHeader(createDigest(1))).isNull();
    }

    @Test
    void scanAttributesEveryByteOfPartlyOverwrittenFiles() {
        overwriteAllCustomers(10);
        for (int index = 0; index < 5 * CUSTOMER_COUNT; index++) {
            StoredRecord record = createRecord("key", "v".repeat(index));
            store.apply(createDigest(index % CUSTOMER_COUNT), createHeader(++sequence, 0), false, List.of(record));
            simulation.awaitCallback(store::checkpoint);
            simulation.scheduler.runUntilIdle();
            assertThat(SegmentScanner.scanDirectory(simulation.openDirectory()).unattributedRanges())
                    .isEmpty();
        }
    }

    /** Otherwise a write that the device loses would make one customer read the records of another. */
    @Test
    void noExtentReplacesStaleExtentAtSameOffset() {
        int reuseCount = 0;
        for (int round = 0; round < 20; round++) {
            Map<String, byte[]> spares = new TreeMap<>();
            listUnlistedPaths().forEach(path -> spares.put(path, disk.copyRawBytes(path)));
            overwriteAllCustomers(1);
            spares.keySet().retainAll(disk.listPaths());
            for (Map.Entry<String, byte[]> spare : spares.entrySet()) {
                List<Integer> staleOffsets = listExtentOffsets(spare.getValue());
                byte[] bytes = disk.copyRawBytes(spare.getKey());
                if (!staleOffsets.isEmpty() && Segment.parseId(bytes) > Segment.parseId(spare.getValue())) {
                    reuseCount++;
                    assertThat(listExtentOffsets(bytes)).doesNotContainAnyElementsOf(staleOffsets);
                }
            }
        }
        assertThat(reuseCount).isGreaterThan(10);
    }

    private void overwriteAllCustomers(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (int index = 0; index < CUSTOMER_COUNT; index++) {
                store.apply(
                        createDigest(index), createHeader(++sequence, 0), false, List.of(createMarkedRecord(index)));
            }
            simulation.awaitCallback(store::checkpoint);
            simulation.scheduler.runUntilIdle();
        }
    }

    private List<String> listUnlistedPaths() {
        List<String> paths = new ArrayList<>(disk.listPaths());
        paths.removeIf(path -> !path.contains("segment"));
        if (!paths.isEmpty()) {
            new ManifestFiles(simulation.openDirectory())
                    .readManifest(ManifestFiles.NAMES)
                    .segments()
                    .forEach(segment -> paths.remove("store/segment-" + segment.slot));
        }
        return paths;
    }

    private static List<Integer> listExtentOffsets(byte[] bytes) {
        return IntStream.range(0, bytes.length)
                .filter(offset -> Extent.hasValidMetadata(bytes, offset))
                .boxed()
                .toList();
    }

    private static StoredRecord createMarkedRecord(int customerIndex) {
        return createRecord("key", formatMarker(customerIndex).repeat(10));
    }

    private static String formatMarker(int customerIndex) {
        return "<marker %02d>".formatted(customerIndex);
    }
}
