package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.NotLoadedException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.LoadStatus;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The simulated disk reports a page cache miss at a fixed interval, so repeated trials meet one. */
class SegmentStoreLoadTest {
    private static final Digest DIGEST = createDigest(1);
    private static final List<StoredRecord> RECORDS = IntStream.range(100, 140)
            .mapToObj(index -> createRecord("key" + index, "value".repeat(30)))
            .toList();

    private final SimulatedStore simulation = new SimulatedStore(1, SimulatedStore.TINY_SETTINGS);
    private final RecordStore store = simulation.openStore();
    private final AtomicInteger loadedCount = new AtomicInteger();

    @BeforeEach
    void writeCustomer() {
        store.apply(DIGEST, createHeader(1, 0), false, RECORDS);
        simulation.awaitCallback(store::checkpoint);
    }

    @Test
    void missIsLoadedInBackgroundAndHidesNothingFromLaterReads() {
        assertThat(repeatTrials(200)).contains(LoadStatus.READY, LoadStatus.LOADING);
        assertThat(loadedCount).hasValue(0);
        assertThat(readRecords(store, DIGEST)).isEqualTo(RECORDS);

        simulation.scheduler.runUntilIdle();

        assertThat(loadedCount).hasPositiveValue();
    }

    @Test
    void pendingLoadsAreBoundedAndEachCompletesOnce() {
        List<LoadStatus> statuses = repeatTrials(10_000);
        assertThat(statuses).contains(LoadStatus.OVERLOADED);

        simulation.scheduler.runUntilIdle();

        assertThat(loadedCount).hasValue((int)
                statuses.stream().filter(LoadStatus.LOADING::equals).count());
        assertThat(repeatTrials(200)).doesNotContain(LoadStatus.OVERLOADED);
    }

    @Test
    void loadsOutliveTheSegmentsThatTheyName() {
        long loadCount =
                repeatTrials(10_000).stream().filter(LoadStatus.LOADING::equals).count();
        for (int generation = 1; generation < 6; generation++) {
            store.apply(DIGEST, createHeader(1 + generation, generation), true, RECORDS);
            simulation.awaitCallback(store::purge);
        }

        simulation.scheduler.runUntilIdle();

        assertThat(loadedCount).hasValue((int) loadCount);
    }

    @Test
    void pendingChangesNeedNoLoad() {
        store.apply(DIGEST, createHeader(2, 0), true, RECORDS);
        assertThat(repeatTrials(200)).containsOnly(LoadStatus.READY);
    }

    @Test
    void nonBlockingReadOfWarmStoreThrowsAtMissAndNextLoadCoversIt() {
        makeStoreWarm();
        assertThatThrownBy(() -> IntStream.range(0, 200).forEach(_ -> readWithoutBlocking()))
                .isInstanceOf(NotLoadedException.class);

        assertThat(store.loadRecords(() -> {}, false, loadedCount::incrementAndGet))
                .isEqualTo(LoadStatus.LOADING);
        assertThat(store.loadRecords(() -> {}, false, loadedCount::incrementAndGet))
                .isEqualTo(LoadStatus.READY);
        simulation.scheduler.runUntilIdle();
        assertThat(loadedCount).hasValue(1);
        assertThat(readRecords(store, DIGEST)).isEqualTo(RECORDS);
    }

    @Test
    void warmStoreRunsOnlyForcedTrials() {
        makeStoreWarm();
        AtomicInteger trialCount = new AtomicInteger();
        store.loadRecords(trialCount::incrementAndGet, false, () -> {});
        assertThat(trialCount).hasValue(0);
        store.loadRecords(trialCount::incrementAndGet, true, () -> {});
        assertThat(trialCount).hasValue(1);
    }

    private void makeStoreWarm() {
        while (store.isCold()) {
            store.loadRecords(() -> {}, false, () -> {});
        }
    }

    /** Unlike a trial, it never reports a record as missing. */
    private void readWithoutBlocking() {
        store.setNonBlocking(true);
        try {
            assertThat(readRecords(store, DIGEST)).isEqualTo(RECORDS);
        } finally {
            store.setNonBlocking(false);
        }
    }

    private List<LoadStatus> repeatTrials(int trialCount) {
        Runnable reads = () -> {
            store.getRecord(DIGEST, RECORDS.getFirst().getKey());
            readRecords(store, DIGEST);
        };
        return Stream.generate(() -> store.loadRecords(reads, false, loadedCount::incrementAndGet))
                .limit(trialCount)
                .toList();
    }
}
