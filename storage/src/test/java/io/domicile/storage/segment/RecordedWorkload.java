package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDeletion;
import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.ModelRecordStore;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A seeded workload of writes, imports, checkpoints and purges that records the model's history of each customer. */
final class RecordedWorkload {
    static final List<Digest> DIGESTS =
            IntStream.range(0, 5).mapToObj(index -> createDigest(index + 1)).toList();

    private static final int ROUND_COUNT = 14;

    /** A customer as a store returns it. */
    record State(@Nullable CustomerHeader header, List<StoredRecord> records) {
        static State read(RecordStore store, Digest digest) {
            return new State(store.getHeader(digest), TestRecords.readRecords(store, digest));
        }
    }

    private final SimulatedStore simulation;
    private final SplittableRandom random;
    private final RecordStore model = new ModelRecordStore(Runnable::run);
    private final Map<Digest, List<State>> histories = new TreeMap<>();
    private final Map<Digest, Integer> durableIndexes = new TreeMap<>();
    private long sequence;
    private boolean checkpointInProgress;
    private boolean stopped;

    RecordedWorkload(SimulatedStore simulation, long seed) {
        this.simulation = simulation;
        this.random = new SplittableRandom(seed);
        for (Digest digest : DIGESTS) {
            histories.put(digest, new ArrayList<>(List.of(State.read(model, digest))));
            durableIndexes.put(digest, 0);
        }
    }

    /** Runs until the workload is complete and durable, or until {@link #stop}. */
    void run(RecordStore store) {
        for (int round = 0; round < ROUND_COUNT && !stopped; round++) {
            for (int count = 0; count < 4 && !stopped; count++) {
                changeCustomer(store, DIGESTS.get(random.nextInt(DIGESTS.size())));
                simulation.scheduler.runNextEvent();
            }
            awaitCheckpoint();
            if (!stopped) {
                startCheckpoint(store, round % 3 == 2);
            }
        }
        awaitCheckpoint();
        simulation.scheduler.runUntilIdle();
    }

    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    List<State> getAllStates(Digest digest) {
        return histories.get(digest);
    }

    /** Returns the states from the last completed checkpoint on. */
    List<State> getRecoverableStates(Digest digest) {
        List<State> history = histories.get(digest);
        return history.subList(durableIndexes.get(digest), history.size());
    }

    /** Purges, then checks by byte search and by scan that no older generation remains. */
    void purgeAndCheckErasure(RecordStore store) {
        simulation.awaitCallback(store::purge);
        simulation.scheduler.runUntilIdle();
        SegmentScanner.Report report = SegmentScanner.scanDirectory(simulation.openDirectory());
        for (Digest digest : DIGESTS) {
            int generation = getGeneration(store, digest);
            assertThat(IntStream.range(0, generation).mapToObj(older -> getMarker(digest, older)))
                    .noneMatch(marker -> simulation.disk.containsBytes(marker.getBytes(UTF_8)));
            assertThat(report.findings())
                    .noneMatch(finding -> finding.digest().equals(digest)
                            && finding.hasRecordData()
                            && finding.generation() < generation);
        }
    }

    private void changeCustomer(RecordStore store, Digest digest) {
        int choice = random.nextInt(10);
        int generation = getGeneration(model, digest) + (choice == 0 || choice == 1 ? 1 : 0);
        CustomerHeader header = createHeader(++sequence, generation);
        if (choice == 1 || choice == 2) {
            RecordStore.Import actual = store.beginImport(digest, generation);
            RecordStore.Import expected = model.beginImport(digest, generation);
            for (int chunk = 0; chunk < 3; chunk++) {
                List<StoredRecord> mutations = createMutations(digest, generation);
                actual.add(mutations);
                expected.add(mutations);
            }
            actual.install(header);
            expected.install(header);
        } else {
            List<StoredRecord> mutations = createMutations(digest, generation);
            store.apply(digest, header, choice == 0, mutations);
            model.apply(digest, header, choice == 0, mutations);
        }
        histories.get(digest).add(State.read(model, digest));
    }

    private void startCheckpoint(RecordStore store, boolean purge) {
        Map<Digest, Integer> latestIndexes = new TreeMap<>();
        histories.forEach((digest, history) -> latestIndexes.put(digest, history.size() - 1));
        Runnable onCompleted = () -> {
            durableIndexes.putAll(latestIndexes);
            checkpointInProgress = false;
        };
        checkpointInProgress = true;
        if (purge) {
            simulation.startCheckpointAndPurge(store, onCompleted);
        } else {
            store.checkpoint(onCompleted);
        }
    }

    private void awaitCheckpoint() {
        simulation.scheduler.runUntil(() -> stopped || !checkpointInProgress);
    }

    private List<StoredRecord> createMutations(Digest digest, int generation) {
        String marker = getMarker(digest, generation);
        List<StoredRecord> mutations = new ArrayList<>();
        for (int count = random.nextInt(1, 12); count > 0; count--) {
            String key = random.nextInt(30) + marker;
            mutations.add(
                    random.nextInt(6) == 0 ? createDeletion(key) : createRecord(key, marker.repeat(random.nextInt(8))));
        }
        return mutations;
    }

    private static int getGeneration(RecordStore store, Digest digest) {
        CustomerHeader header = store.getHeader(digest);
        return header == null ? 0 : header.getGeneration();
    }

    private static String getMarker(Digest digest, int generation) {
        return "<" + encodeWithParity((int) digest.low()) + ":" + encodeWithParity(generation) + ">";
    }

    /** Encodes a {@code value} below 32 so that no single bit flip turns one marker into another. */
    private static char encodeWithParity(int value) {
        return (char) ('@' + 2 * Objects.checkIndex(value, 32) + Integer.bitCount(value) % 2);
    }
}
