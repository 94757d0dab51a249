package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Removes and erases far more customers than a step, a queue or a round of a purge holds. */
class SegmentStoreRemovalTest {
    private static final SegmentStoreSettings SETTINGS =
            new SegmentStoreSettings(8 << 10, 512, 128, 4096, 1, 2048, 8192);
    private static final int CUSTOMER_COUNT = 1_500;

    /** The cleaner pins the customers of one segment, whose descriptors have at least 64 bytes. */
    private static final int MAX_LOADED_COUNT = 2 * SETTINGS.segmentBytes() / 64;

    /** The sequence number of each customer, which also determines its record. */
    private final NavigableMap<Digest, Long> expectedSequences = new TreeMap<>();

    private SimulatedStore simulation = new SimulatedStore(1, SETTINGS);
    private SegmentStore store = simulation.openStore();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalLoadsFewCustomersAndLeavesNoEntries(boolean checkpointsFirst) {
        IntStream.range(0, CUSTOMER_COUNT).forEach(number -> writeCustomer(createDigest(number), 1));
        simulation.awaitCallback(store::checkpoint);

        store.removeCustomers(Digest.MIN, Digest.MAX);
        assertThat(store.getCustomerCount()).isZero();
        if (checkpointsFirst) {
            runWithFewLoadedCustomers(store::checkpoint);
        }
        runWithFewLoadedCustomers(store::purge);

        assertThat(containsValue(1)).isFalse();
        assertThat(store.getIndex().getEntryCount()).isLessThanOrEqualTo(SETTINGS.stepCustomers());
        assertThat(simulation.reopenAfterCrash().getIndex().getEntryCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeErasesMoreGenerationsThanItsQueueHolds(boolean restarts) {
        IntStream.range(0, CUSTOMER_COUNT).forEach(number -> writeCustomer(createDigest(number), 1));
        writeCustomer(createDigest(CUSTOMER_COUNT), 2);
        simulation.awaitCallback(store::checkpoint);
        IntStream.range(0, CUSTOMER_COUNT)
                .forEach(number -> store.apply(createDigest(number), createHeader(3, 1), true, List.of()));
        simulation.awaitCallback(store::checkpoint);
        if (restarts) {
            store = simulation.reopenAfterCrash();
        }
        assertThat(containsValue(1)).isTrue();

        runWithFewLoadedCustomers(onErased -> store.purge(() -> {
            assertThat(containsValue(1)).isFalse();
            onErased.run();
        }));

        assertThat(readRecords(store, createDigest(CUSTOMER_COUNT))).isEqualTo(createRecords(2));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void customerIsErasedAheadOfRemovedRange(boolean isInRange, boolean restarts) {
        Digest last = new Digest(Long.MAX_VALUE, 0);
        Digest single = new Digest(isInRange ? last.high() - 1 : last.high() + 1, 0);
        listDigests(last, true).forEach(digest -> writeCustomer(digest, 1));
        writeCustomer(single, 2);
        simulation.awaitCallback(store::checkpoint);
        store.removeCustomers(Digest.MIN, last);
        if (restarts) {
            simulation.awaitCallback(store::checkpoint);
            store = simulation.reopenAfterCrash();
        }
        AtomicBoolean isRangeErased = new AtomicBoolean();
        simulation.awaitCallback(
                onPartlyErased -> store.purge(_ -> onPartlyErased.run(), () -> isRangeErased.set(true)));

        if (isInRange) {
            store.removeCustomers(single, single);
        } else {
            store.apply(single, createHeader(3, 1), true, List.of());
        }
        simulation.awaitCallback(
                onErased -> store.purge(_ -> store.runAfterDeferredErasures(single, onErased), () -> {}));

        assertThat(containsValue(2)).isFalse();
        assertThat(containsValue(1)).as("the range still has contents").isTrue();
        assertThat(isRangeErased).isFalse();
        simulation.scheduler.runUntil(isRangeErased::get);
        assertThat(containsValue(1)).isFalse();
    }

    /** The other customers' checkpoints make the cleaner reuse files and slots that the range's extents are in. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void rangeIsErasedWhileItsSegmentsAreReused(int seed) {
        simulation = new SimulatedStore(seed, SETTINGS);
        store = simulation.openStore();
        SplittableRandom random = new SplittableRandom(seed);
        Digest last = new Digest(Long.MAX_VALUE + random.nextLong(Long.MAX_VALUE / 2), 0);
        IntStream.range(0, CUSTOMER_COUNT)
                .mapToObj(TestRecords::createDigest)
                .forEach(digest -> writeCustomer(digest, digest.compareTo(last) <= 0 ? 1 : 2));
        simulation.awaitCallback(store::checkpoint);
        store.removeCustomers(Digest.MIN, last);
        expectedSequences.headMap(last, true).clear();
        List<Digest> others = listDigests(last, false);

        AtomicBoolean isErased = new AtomicBoolean();
        store.purge(() -> {
            assertThat(containsValue(1)).isFalse();
            isErased.set(true);
        });
        for (long sequence = 20; !isErased.get(); sequence++) {
            for (int count = random.nextInt(1, 60); count > 0; count--) {
                writeCustomer(others.get(random.nextInt(others.size())), sequence);
            }
            simulation.awaitCallback(store::checkpoint);
        }

        store = simulation.reopenAfterCrash();
        assertThat(readSequences()).isEqualTo(expectedSequences);
    }

    private static List<Digest> listDigests(Digest bound, boolean isAtMostBound) {
        return IntStream.range(0, CUSTOMER_COUNT)
                .mapToObj(TestRecords::createDigest)
                .filter(digest -> (digest.compareTo(bound) <= 0) == isAtMostBound)
                .toList();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("domicile.seedCount", 12));
    }

    /** Each round writes, removes a range, reuses some of its digests, and may crash during or after the background work. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void removedCustomersNeverReturn(int seed) {
        simulation = new SimulatedStore(seed, SETTINGS);
        store = simulation.openStore();
        SplittableRandom random = new SplittableRandom(seed);
        for (long sequence = 1; sequence < 24; sequence += 2) {
            writeCustomers(random, random.nextInt(CUSTOMER_COUNT / 2), sequence);
            simulation.awaitCallback(store::checkpoint);
            Map<Digest, Long> savedSequences = new HashMap<>(expectedSequences);

            List<Digest> bounds = random.longs(2)
                    .mapToObj(high -> new Digest(high, 0))
                    .sorted()
                    .toList();
            store.removeCustomers(bounds.getFirst(), bounds.getLast());
            expectedSequences
                    .subMap(bounds.getFirst(), true, bounds.getLast(), true)
                    .clear();
            Map<Digest, Long> remainingSequences = new HashMap<>(expectedSequences);
            writeCustomers(random, random.nextInt(30), sequence + 1);
            assertThat(readSequences()).isEqualTo(expectedSequences);

            AtomicBoolean isDurable = new AtomicBoolean();
            simulation.startCheckpointAndPurge(store, () -> isDurable.set(true));
            boolean crashes = random.nextInt(3) > 0;
            if (!crashes || random.nextBoolean()) {
                simulation.scheduler.runUntil(isDurable::get);
            }
            for (int count = random.nextInt(1 << random.nextInt(15)); count > 0; count--) {
                simulation.scheduler.runNextEvent();
            }
            store = crashes ? simulation.reopenAfterCrash() : store;

            Map<Digest, Long> sequences = readSequences();
            if (isDurable.get()) {
                assertThat(sequences).isEqualTo(expectedSequences);
            }
            for (int number = 0; number < CUSTOMER_COUNT; number++) {
                Digest digest = createDigest(number);
                assertThat(sequences.get(digest))
                        .isIn(
                                savedSequences.get(digest),
                                remainingSequences.get(digest),
                                expectedSequences.get(digest));
            }
            expectedSequences.clear();
            expectedSequences.putAll(sequences);
        }
    }

    /** Runs {@code operation}, and all background work that follows it. */
    private void runWithFewLoadedCustomers(Consumer<Runnable> operation) {
        AtomicBoolean isCompleted = new AtomicBoolean();
        operation.accept(() -> isCompleted.set(true));
        do {
            assertThat(store.getIndex().getLoadedCount()).isLessThan(MAX_LOADED_COUNT);
        } while (simulation.scheduler.runNextEvent());
        assertThat(isCompleted).isTrue();
        assertThat(store.getIndex().getLoadedCount()).isLessThanOrEqualTo(SETTINGS.stepCustomers());
    }

    /** Also checks each customer's record. */
    private Map<Digest, Long> readSequences() {
        Map<Digest, Long> sequences = new HashMap<>();
        store.listCustomers(Digest.MIN, Digest.MAX, Integer.MAX_VALUE).forEach(entry -> {
            assertThat(readRecords(store, entry.digest())).isEqualTo(createRecords(entry.sequence()));
            sequences.put(entry.digest(), entry.sequence());
        });
        assertThat(store.getCustomerCount()).isEqualTo(sequences.size());
        assertThat(store.isDamaged()).isFalse();
        return sequences;
    }

    private void writeCustomers(SplittableRandom random, int count, long sequence) {
        for (int index = 0; index < count; index++) {
            writeCustomer(createDigest(random.nextInt(CUSTOMER_COUNT)), sequence);
            simulation.scheduler.runNextEvent();
        }
    }

    private void writeCustomer(Digest digest, long sequence) {
        store.apply(digest, createHeader(sequence, 0), false, createRecords(sequence));
        expectedSequences.put(digest, sequence);
    }

    private boolean containsValue(long sequence) {
        return simulation.disk.containsBytes(formatValue(sequence).getBytes(UTF_8));
    }

    private static List<StoredRecord> createRecords(long sequence) {
        return List.of(createRecord("key", formatValue(sequence)));
    }

    private static String formatValue(long sequence) {
        return "<value " + sequence + ">";
    }
}
