package io.domicile.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.ModelRecordStore;
import io.domicile.storage.RecordStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads through the record cache while the records change in every way, and compares the results with a model. */
class RecordCacheTest {
    /** Two digests share their low half, and therefore every bucket and tag. */
    private static final List<Digest> DIGESTS = List.of(new Digest(1, 7), new Digest(2, 7), new Digest(0, 0));

    private static final List<String> PREFIXES = List.of("ledger/", "ledger/", "ledger/", "", "l", "card/");

    private final SplittableRandom random = new SplittableRandom(1);
    private SimulatedStore simulated;
    private RecordStore store;
    private RecordStore model;
    private int step;

    @ParameterizedTest
    @ValueSource(ints = {0, 2 << 10, 8 << 10, 64 << 10, 1 << 20, 4 << 20})
    void agreesWithTheModel(int capacityBytes) {
        openStores(capacityBytes);
        for (step = 1; step <= 20_000; step++) {
            Digest digest = DIGESTS.get(random.nextInt(DIGESTS.size()));
            switch (random.nextInt(3)) {
                case 0 -> changeRecords(digest);
                case 1 -> compareRecord(digest, drawKey());
                default -> compareScan(digest);
            }
        }
    }

    @Test
    void servesACustomerWithMoreRecordsThanItMayCache() {
        openStores(1 << 20);
        Digest digest = DIGESTS.getFirst();
        for (step = 1; step <= 15_000; step++) {
            ByteString key = ByteString.copyFromUtf8("key" + step % 5_000);
            compareRecord(digest, key);
            applyMutations(
                    digest,
                    List.of(StoredRecord.newBuilder()
                            .setKey(key)
                            .setVersion(step)
                            .build()));
            compareRecord(digest, key);
        }
    }

    @Test
    void findsSavedAndUnsavedKeysOfACustomerWithManyExtents() {
        openStores(1 << 20);
        Digest digest = DIGESTS.getFirst();
        for (step = 1; step <= 6_000; step++) {
            compareRecord(digest, createLedgerKey(step));
            applyMutations(
                    digest,
                    List.of(StoredRecord.newBuilder()
                            .setKey(createLedgerKey(step))
                            .setVersion(step)
                            .build()));
            compareRecord(digest, createLedgerKey(random.nextInt(step + 1)));
            if (step % 1_000 == 0) {
                simulated.awaitCallback(store::checkpoint);
            }
        }
    }

    /** The JVM allocates on a thread when it links or compiles code. Only the store's allocations recur at the same step. */
    @Test
    void answersAfterAWriteAndACheckpointWithoutAllocation() {
        List<Integer> recurringSteps = listAllocatingSteps();
        recurringSteps.retainAll(listAllocatingSteps());
        recurringSteps.retainAll(listAllocatingSteps());

        assertThat(recurringSteps).as("only the step that fills the cache").containsExactly(1);
    }

    private List<Integer> listAllocatingSteps() {
        List<Integer> allocatingSteps = new ArrayList<>();
        openStores(1 << 20);
        Digest digest = DIGESTS.getFirst();
        Slice balanceKey = Slice.copyOf(ByteString.copyFromUtf8("balance"));
        ScanView scan = createScan(Scan.newBuilder()
                .setPrefix(ByteString.copyFromUtf8("ledger/"))
                .setReverse(true)
                .setLimit(10));
        RecordView record = new RecordView();
        int[] visitedCount = {0};
        Predicate<RecordView> visitor =
                entry -> entry.getVersion() == step - visitedCount[0] && ++visitedCount[0] <= 10;
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        for (step = 1; step <= 20; step++) {
            StoredRecord.Builder mutation = StoredRecord.newBuilder().setVersion(step);
            applyMutations(
                    digest,
                    List.of(
                            mutation.setKey(balanceKey.toByteString()).build(),
                            mutation.setKey(createLedgerKey(step)).build()));
            simulated.awaitCallback(store::checkpoint);
            Slice absentKey = Slice.copyOf(createLedgerKey(step + 1));
            visitedCount[0] = 0;

            long initialBytes = threads.getCurrentThreadAllocatedBytes();
            store.scanPrefix(digest.high(), digest.low(), scan, visitor);
            boolean foundAbsentKey = store.readRecord(digest.high(), digest.low(), absentKey, record);
            store.readRecord(digest.high(), digest.low(), balanceKey, record);
            long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;

            assertThat(foundAbsentKey).isFalse();
            assertThat(record.getVersion()).isEqualTo(step);
            assertThat(visitedCount[0]).isEqualTo(Math.min(step, 11));
            if (allocatedBytes > 0) {
                allocatingSteps.add(step);
            }
        }
        assertThat(store.getCacheCounts()).isEqualTo(new RecordStore.CacheCounts(19 * 3, 3, 0));
        return allocatingSteps;
    }

    private void openStores(int capacityBytes) {
        simulated = new SimulatedStore(
                1, new SegmentStoreSettings(64 << 10, 4096, 256, 16 << 10, 4, 64 << 10, capacityBytes));
        store = simulated.openStore();
        model = new ModelRecordStore(Runnable::run);
    }

    private void changeRecords(Digest digest) {
        List<StoredRecord> mutations =
                Stream.generate(this::drawMutation).limit(random.nextInt(4)).toList();
        switch (random.nextInt(200)) {
            case 0 -> changeBothStores(each -> each.apply(digest, createHeader(), true, mutations));
            case 1 -> changeBothStores(each -> each.removeCustomers(digest, digest));
            case 2 ->
                changeBothStores(each -> {
                    RecordStore.Import records = each.beginImport(digest, 0);
                    records.add(mutations);
                    records.install(createHeader());
                });
            case 3, 4, 5, 6, 7, 8 -> simulated.awaitCallback(store::checkpoint);
            case 9 -> simulated.awaitCallback(store::purge);
            default -> applyMutations(digest, mutations);
        }
    }

    private void applyMutations(Digest digest, List<StoredRecord> mutations) {
        changeBothStores(each -> each.apply(digest, createHeader(), false, mutations));
    }

    private void changeBothStores(Consumer<RecordStore> change) {
        change.accept(store);
        change.accept(model);
    }

    private void compareRecord(Digest digest, ByteString key) {
        RecordView record = new RecordView();
        boolean found = store.readRecord(digest.high(), digest.low(), Slice.copyOf(key), record);
        assertThat(found ? record.toMessage() : null).as("step %d", step).isEqualTo(model.getRecord(digest, key));
    }

    private void compareScan(Digest digest) {
        ScanView scan = createScan(Scan.newBuilder()
                .setPrefix(ByteString.copyFromUtf8(PREFIXES.get(random.nextInt(PREFIXES.size()))))
                .setReverse(random.nextInt(8) > 0)
                .setAfterKey(random.nextInt(8) > 0 ? ByteString.EMPTY : drawKey())
                .setLimit(random.nextInt(1, 12)));
        assertThat(listRecords(store, digest, scan)).as("step %d", step).isEqualTo(listRecords(model, digest, scan));
    }

    static ScanView createScan(Scan.Builder scan) {
        return RequestView.copyOf(Request.newBuilder().setScan(scan).build()).getScan();
    }

    static List<StoredRecord> listRecords(RecordStore source, Digest digest, ScanView scan) {
        List<StoredRecord> records = new ArrayList<>();
        source.scanPrefix(digest.high(), digest.low(), scan, record -> {
            records.add(record.toMessage());
            record.clear();
            return records.size() <= scan.getLimit();
        });
        return records;
    }

    private CustomerHeader createHeader() {
        return CustomerHeader.newBuilder().setSequence(step).build();
    }

    private StoredRecord drawMutation() {
        StoredRecord.Builder mutation =
                StoredRecord.newBuilder().setKey(random.nextInt(3) == 0 ? createLedgerKey(step) : drawKey());
        if (random.nextInt(10) == 0) {
            return mutation.setDeleted(true).build();
        }
        byte[] value = new byte[random.nextInt(random.nextInt(50) == 0 ? 20_000 : 150)];
        random.nextBytes(value);
        return mutation.setValue(ByteString.copyFrom(value))
                .setVersion(step)
                .setExpiresAtMillis(random.nextInt(10) == 0 ? step : 0)
                .build();
    }

    private ByteString drawKey() {
        return switch (random.nextInt(5)) {
            case 0 -> createLedgerKey(Math.max(0, step - random.nextInt(100)));
            case 1 -> ByteString.copyFrom(new byte[] {RecordStore.SYSTEM_KEY_PREFIX, (byte) random.nextInt(30)});
            case 2 -> ByteString.copyFromUtf8(List.of("balance", "l", "ledger/").get(random.nextInt(3)));
            default -> ByteString.copyFromUtf8("card/" + random.nextInt(20));
        };
    }

    private static ByteString createLedgerKey(int number) {
        return ByteString.copyFromUtf8("ledger/%08d".formatted(number));
    }
}
