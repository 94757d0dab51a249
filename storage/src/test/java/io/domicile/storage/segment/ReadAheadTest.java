package io.domicile.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.ModelRecordStore;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.ReadAheadStatus;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads many customers with the same keys, and compares every result with a model. */
class ReadAheadTest {
    private static final int CUSTOMER_COUNT = 600;
    private static final int CARD_COUNT = 6;
    private static final ScanView NEWEST_ENTRIES = RecordCacheTest.createScan(Scan.newBuilder()
            .setPrefix(ByteString.copyFromUtf8("ledger/"))
            .setReverse(true)
            .setLimit(3));

    private final SplittableRandom random = new SplittableRandom(1);
    private final RecordStore model = new ModelRecordStore(Runnable::run);
    private SimulatedStore simulated;
    private RecordStore store;
    private int version;

    @Test
    void avoidsMostMissesAfterTheFirst() {
        createCustomers(4 << 20);
        IntStream.range(0, 100).forEach(this::compareCustomer);
        simulated.scheduler.runUntilIdle();
        for (int customer = 100; customer < 200; customer++) {
            applyMutation(customer, false, createRecord("card/1"));
            applyMutation(customer, false, createLedgerEntry());
            compareRecord(customer, "card/0");
            simulated.scheduler.runUntilIdle();
        }
        long missCount = store.getCacheCounts().missCount();

        IntStream.range(100, 190).forEach(this::compareCustomer);

        // The simulated disk reports some extents as absent from the page cache, and those are not read ahead.
        assertThat(store.getCacheCounts().missCount() - missCount).isLessThan(90 * (CARD_COUNT + 1) / 4);
    }

    @Test
    void cachesHintedCustomersOnceReadsAreSampled() {
        createCustomers(4 << 20);
        assertThat(store.getReadAheadStatus()).isEqualTo(ReadAheadStatus.BUSY);
        IntStream.range(0, 100).forEach(this::compareCustomer);
        simulated.scheduler.runUntilIdle();
        assertThat(store.getReadAheadStatus()).isEqualTo(ReadAheadStatus.READY);

        store.listCustomers(Digest.MIN, Digest.MAX, CUSTOMER_COUNT)
                .forEach(entry -> store.readCustomerAhead(entry.digest()));
        simulated.scheduler.runUntilIdle();
        long missCount = store.getCacheCounts().missCount();
        IntStream.range(100, CUSTOMER_COUNT).forEach(customer -> compareRecord(customer, "card/0"));

        assertThat(store.getCacheCounts().missCount() - missCount).isLessThan(CUSTOMER_COUNT / 4);
    }

    @Test
    void cachesNothingStaleAfterDeltaThatSpilled() {
        createCustomers(4 << 20);
        IntStream.range(0, 100).forEach(this::compareCustomer);
        for (int customer = 100; customer < 140; customer++) {
            List<StoredRecord> delta = List.of(
                    createRecord("card/1"),
                    createRecord("document").toBuilder()
                            .setValue(ByteString.copyFrom(new byte[20 << 10]))
                            .build());
            CustomerHeader header =
                    CustomerHeader.newBuilder().setSequence(version).build();
            RecordStore.Import records = store.beginDeltaImport(createDigest(customer));
            records.add(delta);
            simulated.scheduler.runUntilIdle();
            records.install(header);
            model.apply(createDigest(customer), header, false, delta);
            compareRecord(customer, "card/0");
        }
        simulated.scheduler.runUntilIdle();

        IntStream.range(100, 140).forEach(this::compareCustomer);
    }

    @Test
    void refusesHintsWhenTheCacheIsFull() {
        createCustomers(64 << 10);
        IntStream.range(0, CUSTOMER_COUNT).forEach(this::compareCustomer);

        assertThat(store.getReadAheadStatus()).isEqualTo(ReadAheadStatus.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {64 << 10, 256 << 10, 2 << 20})
    void cachesNothingStaleWhileRecordsAndRunsChange(int capacityBytes) {
        createCustomers(capacityBytes);
        boolean[] isSaving = {false};
        for (int customer = 0; customer < CUSTOMER_COUNT; customer++) {
            compareRecord(customer, "card/" + random.nextInt(CARD_COUNT));
            for (int count = random.nextInt(8); count > 0; count--) {
                changeCustomer(Math.max(0, customer - random.nextInt(3)));
                if (!isSaving[0] && random.nextInt(60) == 0) {
                    isSaving[0] = true;
                    simulated.startCheckpointAndPurge(store, () -> isSaving[0] = false);
                }
                simulated.scheduler.runNextEvent();
            }
            compareCustomer(Math.max(0, customer - random.nextInt(2, 12)));
        }
        simulated.scheduler.runUntilIdle();

        IntStream.range(0, CUSTOMER_COUNT).forEach(this::compareCustomer);
        assertThat(store.getCacheCounts().readAheadCustomerCount()).isGreaterThan(CUSTOMER_COUNT / 4);
    }

    private void createCustomers(int capacityBytes) {
        simulated = new SimulatedStore(
                1, new SegmentStoreSettings(64 << 10, 4096, 256, 16 << 10, 4, 64 << 10, capacityBytes));
        store = simulated.openStore();
        for (int customer = 0; customer < CUSTOMER_COUNT; customer++) {
            for (int card = 0; card < CARD_COUNT; card++) {
                applyMutation(customer, false, createRecord("card/" + card));
            }
            for (int count = 1 + customer % 7; count > 0; count--) {
                applyMutation(customer, false, createLedgerEntry());
            }
        }
        simulated.awaitCallback(store::checkpoint);
        simulated.scheduler.runUntilIdle();
    }

    private void changeCustomer(int customer) {
        StoredRecord card = createRecord("card/" + random.nextInt(CARD_COUNT + 1));
        switch (random.nextInt(20)) {
            case 0 -> applyMutation(customer, true, card);
            case 1, 2, 3 ->
                applyMutation(
                        customer,
                        false,
                        card.toBuilder().clearValue().setDeleted(true).build());
            case 4, 5 -> compareScan(customer);
            default -> applyMutation(customer, false, random.nextBoolean() ? card : createLedgerEntry());
        }
    }

    private void applyMutation(int customer, boolean clears, StoredRecord mutation) {
        CustomerHeader header = CustomerHeader.newBuilder().setSequence(version).build();
        store.apply(createDigest(customer), header, clears, List.of(mutation));
        model.apply(createDigest(customer), header, clears, List.of(mutation));
    }

    private void compareCustomer(int customer) {
        IntStream.rangeClosed(0, CARD_COUNT).forEach(card -> compareRecord(customer, "card/" + card));
        compareScan(customer);
    }

    private void compareScan(int customer) {
        assertThat(RecordCacheTest.listRecords(store, createDigest(customer), NEWEST_ENTRIES))
                .isEqualTo(RecordCacheTest.listRecords(model, createDigest(customer), NEWEST_ENTRIES));
    }

    private void compareRecord(int customer, String name) {
        Digest digest = createDigest(customer);
        ByteString key = ByteString.copyFromUtf8(name);
        RecordView record = new RecordView();
        boolean found = store.readRecord(digest.high(), digest.low(), Slice.copyOf(key), record);
        assertThat(found ? record.toMessage() : null).isEqualTo(model.getRecord(digest, key));
    }

    private StoredRecord createLedgerEntry() {
        return createRecord("ledger/%08d".formatted(version));
    }

    private StoredRecord createRecord(String key) {
        return StoredRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFrom(new byte[random.nextInt(100)]))
                .setVersion(++version)
                .build();
    }

    private static Digest createDigest(int customer) {
        return new Digest(customer, new SplittableRandom(customer).nextLong());
    }
}
