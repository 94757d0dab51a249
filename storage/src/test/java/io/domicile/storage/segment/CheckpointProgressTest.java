package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CheckpointProgressTest {
    private final SimulatedStore simulation = new SimulatedStore(1, SegmentStoreSettings.DEFAULT);
    private final RecordStore store = simulation.openStore();

    @Test
    void progressIsAtMostOneIfCustomersEnterARemovedRangeAfterTheyWereCounted() {
        addCustomer(1);
        simulation.awaitCallback(store::checkpoint);
        store.removeCustomers(Digest.MIN, Digest.MAX);
        Consumer<Runnable> checkpoint = store.prepareCheckpoint();
        addCustomer(2);
        addCustomer(3);
        AtomicBoolean isDurable = new AtomicBoolean();

        checkpoint.accept(() -> isDurable.set(true));

        simulation.scheduler.runUntil(() -> {
            assertThat(store.getCheckpointProgress()).isBetween(0.0, 1.0);
            return isDurable.get();
        });
    }

    private void addCustomer(int number) {
        store.apply(createDigest(number), createHeader(1, 0), false, List.of(createRecord("key", "value")));
    }
}
