package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.ByteSearch;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.ShardThread;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches a dump of the live heap. The marker is computed on each use, so that the test itself retains no copy. */
class SegmentStoreMemoryTest {
    private static final Digest CUSTOMER = createDigest(1);

    private final ShardThread shardThread = new ShardThread();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeLeavesNoContentsInLiveHeap(
            boolean removesCustomer, @TempDir Path storeDirectory, @TempDir Path dumpDirectory) throws IOException {
        SegmentStoreSettings settings = new SegmentStoreSettings(16 << 10, 1024, 256, 2048, 4, 1 << 20, 1 << 20);
        try (RecordStore store = SegmentStore.open(shardThread.openDisk(storeDirectory), settings)) {
            RecordStore.Import installed = store.beginImport(CUSTOMER, 0);
            installed.add(createRecords(0, 200));
            awaitCallback(store::checkpoint);
            installed.install(createHeader(1, 0));
            for (int round = 0; round < 30; round++) {
                assertThat(readRecords(store, CUSTOMER).size()).isEqualTo(200);
                store.apply(CUSTOMER, createHeader(2 + round, 0), false, createRecords(round, round + 20));
                awaitCallback(store::checkpoint);
            }
            RecordStore.Import discarded = store.beginImport(CUSTOMER, 0);
            discarded.add(createRecords(0, 100));
            assertThat(readRecords(store, CUSTOMER).size()).isEqualTo(200);
            discarded.discard();
            fillRecordCache(store);
            assertThat(isMarkerInHeap(dumpDirectory.resolve("before.hprof"))).isTrue();

            if (removesCustomer) {
                store.removeCustomers(CUSTOMER, CUSTOMER);
            } else {
                store.apply(CUSTOMER, createHeader(100, 1), true, List.of());
            }
            awaitCallback(store::purge);

            assertThat(isMarkerInHeap(dumpDirectory.resolve("after.hprof"))).isFalse();
        }
    }

    /** Each import exceeds a step, so it is queued for a spill. Installed imports are written faster than that queue advances. */
    @Test
    void writtenImportsLeaveTheHeap(@TempDir Path storeDirectory, @TempDir Path dumpDirectory) throws IOException {
        SegmentStoreSettings settings = new SegmentStoreSettings(1 << 20, 1024, 256, 2048, 4, 1 << 20, 1 << 20);
        try (RecordStore store = SegmentStore.open(shardThread.openDisk(storeDirectory), settings)) {
            for (int index = 0; index < 100; index++) {
                RecordStore.Import records = store.beginImport(createDigest(index), 0);
                ByteString key = index == 80 ? ByteString.copyFrom(computeMarker()) : ByteString.copyFromUtf8("key");
                records.add(List.of(StoredRecord.newBuilder()
                        .setKey(key)
                        .setValue(ByteString.copyFrom(new byte[2100]))
                        .build()));
                records.install(createHeader(1, 0));
            }

            shardThread.runUntil(() -> store.getDirtyBytes() == 0);

            assertThat(isMarkerInHeap(dumpDirectory.resolve("heap.hprof"))).isFalse();
        }
    }

    /** A cache of this size is in the heap. The larger values leave superseded entries behind. */
    private static void fillRecordCache(RecordStore store) {
        Scan.Builder scan = Scan.newBuilder().setReverse(true).setLimit(10);
        assertThat(RecordCacheTest.listRecords(store, CUSTOMER, RecordCacheTest.createScan(scan))
                        .size())
                .isEqualTo(11);
        for (StoredRecord record : createRecords(0, 20)) {
            assertThat(store.readRecord(
                            CUSTOMER.high(), CUSTOMER.low(), Slice.copyOf(record.getKey()), new RecordView()))
                    .isTrue();
            ByteString value = record.getValue().concat(ByteString.copyFrom(new byte[100]));
            store.apply(
                    CUSTOMER,
                    createHeader(50, 0),
                    false,
                    List.of(record.toBuilder().setValue(value).build()));
        }
    }

    private static boolean isMarkerInHeap(Path dump) throws IOException {
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).dumpHeap(dump.toString(), true);
        return ByteSearch.containsBytes(Files.readAllBytes(dump), computeMarker());
    }

    private static List<StoredRecord> createRecords(int fromIndex, int toIndex) {
        ByteString marker = ByteString.copyFrom(computeMarker());
        return IntStream.range(fromIndex, toIndex)
                .mapToObj(index -> StoredRecord.newBuilder()
                        .setKey(marker.concat(ByteString.copyFromUtf8(Integer.toString(index))))
                        .setValue(marker)
                        .build())
                .toList();
    }

    private static byte[] computeMarker() {
        byte[] marker = new byte[16];
        new SplittableRandom(0x4D41524B).nextBytes(marker);
        return marker;
    }

    private void awaitCallback(Consumer<Runnable> operation) {
        AtomicBoolean completed = new AtomicBoolean();
        operation.accept(() -> completed.set(true));
        shardThread.runUntil(completed::get);
    }
}
