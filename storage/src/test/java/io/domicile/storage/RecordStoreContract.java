package io.domicile.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The tests that every {@link RecordStore} must pass. Each implementation has a subclass. */
public abstract class RecordStoreContract {
    private static final Digest CUSTOMER = new Digest(5, 5);
    private static final Digest NEIGHBOR = CUSTOMER.getSuccessor();

    private RecordStore store;

    /** Opens a store on a new, empty disk, which the other methods then refer to. */
    protected abstract RecordStore createStore(long seed);

    /** Ends {@code oldStore} as abruptly as the disk allows, maybe in a checkpoint or purge, and opens its files. */
    protected abstract RecordStore reopenAfterCrash(RecordStore oldStore);

    /** Runs completions until {@code condition} holds. */
    protected abstract void runUntil(BooleanSupplier condition);

    /** Searches the raw bytes of the store's files. */
    protected abstract boolean containsBytes(byte[] pattern);

    /** Runs any amount of background work, so that the next operation or crash falls inside it. */
    protected void runSomeEvents() {
        // Real threads make progress by themselves.
    }

    protected int getSeedCount() {
        return 100;
    }

    protected int getLargestValueBytes() {
        return Limits.MAX_VALUE_BYTES;
    }

    @AfterEach
    void closeStore() {
        if (store != null) {
            store.close();
        }
    }

    @TestFactory
    List<DynamicTest> matchesModelUnderRandomOperations() {
        return LongStream.range(0, getSeedCount())
                .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> new ModelComparison(this, seed).run()))
                .toList();
    }

    @Test
    void checkpointMakesChangesDurable() {
        store = createStore(0);
        store.apply(CUSTOMER, createHeader(1, 0), false, List.of(createRecord("key", "value")));
        assertThat(store.getDirtyBytes()).isPositive();
        awaitCallback(store::checkpoint);
        assertThat(store.getDirtyBytes()).isZero();

        store = reopenAfterCrash(store);

        assertThat(store.getHeader(CUSTOMER)).isEqualTo(createHeader(1, 0));
        assertThat(store.getRecord(CUSTOMER, ByteString.copyFromUtf8("key"))).isEqualTo(createRecord("key", "value"));
        assertThat(store.isDamaged()).isFalse();
        assertThat(store.hasCapacity()).isTrue();
    }

    @Test
    void keepsLargestValueAndManyRecords() {
        store = createStore(0);
        List<StoredRecord> records = IntStream.range(0, 2000)
                .mapToObj(index ->
                        createRecord("key-%04d".formatted(index), "v".repeat(index == 7 ? getLargestValueBytes() : 9)))
                .toList();
        store.apply(CUSTOMER, createHeader(1, 0), false, records);
        awaitCallback(store::checkpoint);
        store = reopenAfterCrash(store);
        assertThat(ModelComparison.readRecords(store, CUSTOMER).equals(records)).isTrue();

        store.apply(CUSTOMER, createHeader(2, 0), true, List.of(records.get(1500)));

        assertThat(ModelComparison.readRecords(store, CUSTOMER)).containsExactly(records.get(1500));
    }

    @Test
    void purgeErasesOverwrittenAndDeletedRecordsOfOldGenerations() {
        store = createStore(0);
        store.apply(NEIGHBOR, createHeader(1, 0), false, List.of(createRecord("key", "neighbor-value")));
        store.apply(CUSTOMER, createHeader(1, 0), false, List.of(createRecord("secret-key", "secret-first")));
        awaitCallback(store::checkpoint);
        StoredRecord deletion =
                createRecord("secret-deleted", "").toBuilder().setDeleted(true).build();
        store.apply(CUSTOMER, createHeader(2, 0), false, List.of(createRecord("secret-key", "secret-next"), deletion));
        awaitCallback(store::checkpoint);
        assertThat(containsBytes("secret-next".getBytes(UTF_8))).isTrue();

        store.apply(CUSTOMER, createHeader(3, 1), true, List.of(createRecord("key", "returned-value")));
        awaitCallback(store::purge);

        assertThat(containsBytes("secret".getBytes(UTF_8))).isFalse();
        assertThat(ModelComparison.readRecords(store, CUSTOMER)).containsExactly(createRecord("key", "returned-value"));
        assertThat(ModelComparison.readRecords(store, NEIGHBOR)).containsExactly(createRecord("key", "neighbor-value"));
    }

    @Test
    void purgeErasesImportThatWasAbandonedInCrash() {
        store = createStore(0);
        store.beginImport(CUSTOMER, 3).add(List.of(createRecord("secret-key", "secret-value".repeat(1000))));
        awaitCallback(store::checkpoint);
        store = reopenAfterCrash(store);
        assertThat(store.getHeader(CUSTOMER)).isNull();

        store.apply(CUSTOMER, createHeader(1, 4), true, List.of());
        awaitCallback(store::checkpoint);
        store = reopenAfterCrash(store);
        awaitCallback(store::purge);

        assertThat(containsBytes("secret".getBytes(UTF_8))).isFalse();
    }

    @Test
    void purgeErasesRemovedCustomersAfterReuseAndCrash() {
        store = createStore(0);
        for (Digest digest : List.of(NEIGHBOR, Digest.MAX)) {
            store.apply(digest, createHeader(9, 3), false, List.of(createRecord("secret-key", "secret-value")));
        }
        store.apply(CUSTOMER, createHeader(1, 0), false, List.of(createRecord("key", "kept-value")));
        awaitCallback(store::checkpoint);

        store.removeCustomers(NEIGHBOR, Digest.MAX);
        store.apply(NEIGHBOR, createHeader(1, 0), false, List.of(createRecord("key", "returned-value")));
        awaitCallback(store::checkpoint);
        store = reopenAfterCrash(store);
        awaitCallback(store::purge);

        assertThat(containsBytes("secret".getBytes(UTF_8))).isFalse();
        assertThat(store.listCustomers(Digest.MIN, Digest.MAX, 9))
                .containsExactly(new RecordStore.IndexEntry(CUSTOMER, 1), new RecordStore.IndexEntry(NEIGHBOR, 1));
        assertThat(ModelComparison.readRecords(store, NEIGHBOR)).containsExactly(createRecord("key", "returned-value"));
        assertThat(ModelComparison.readRecords(store, CUSTOMER)).containsExactly(createRecord("key", "kept-value"));
    }

    protected void awaitCallback(Consumer<Runnable> operation) {
        AtomicBoolean completed = new AtomicBoolean();
        operation.accept(() -> completed.set(true));
        assertThat(completed).as("callback ran inside the call").isFalse();
        runUntil(completed::get);
    }

    private static CustomerHeader createHeader(long sequence, int generation) {
        return CustomerHeader.newBuilder()
                .setSequence(sequence)
                .setGeneration(generation)
                .build();
    }

    protected static StoredRecord createRecord(String key, String value) {
        return StoredRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFromUtf8(value))
                .setVersion(1)
                .build();
    }
}
