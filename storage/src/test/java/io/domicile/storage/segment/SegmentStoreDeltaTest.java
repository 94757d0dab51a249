package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDeletion;
import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In these histories, each change's version equals its sequence number. */
class SegmentStoreDeltaTest {
    private static final Digest DIGEST = createDigest(1);

    @Test
    void deltasReproduceTheSenderThroughTwoStores() {
        int deltaCount = 0;
        for (long seed = 1; seed <= 40; seed++) {
            deltaCount += runRandomHistory(seed);
        }
        assertThat(deltaCount).isGreaterThan(200);
    }

    @Test
    void droppedDeletionEndsOlderDeltasAcrossRestart() {
        Replica replica = new Replica(1, SimulatedStore.TINY_SETTINGS);
        replica.applyChange(List.of(createRecord("a", "1"), createRecord("b", "1")));
        replica.store.setRetainsDeletions(true);
        replica.applyChange(List.of(createDeletion("a")));
        replica.checkpointAndRestart();
        assertThat(replica.store.hasDelta(DIGEST, 1)).isTrue();
        assertThat(replica.readSlices(2, 1_000))
                .containsExactly(
                        List.of(createDeletion("a").toBuilder().setVersion(2).build()));

        replica.applyChange(List.of(createRecord("c", "1")));
        replica.checkpointAndRestart();
        assertThat(replica.store.hasDelta(DIGEST, 1)).isFalse();
        assertThat(replica.store.hasDelta(DIGEST, 3)).isTrue();
    }

    @Test
    void noDeltaSpansUnversionedMutationOrClear() {
        for (boolean clear : List.of(false, true)) {
            Replica replica = new Replica(1, SimulatedStore.TINY_SETTINGS);
            replica.store.setRetainsDeletions(true);
            replica.applyChange(List.of(createRecord("a", "1")));
            replica.store.apply(DIGEST, createHeader(2, 0), clear, clear ? List.of() : List.of(createDeletion("a")));
            assertThat(replica.store.hasDelta(DIGEST, 1)).isFalse();
            replica.checkpointAndRestart();
            assertThat(replica.store.hasDelta(DIGEST, 1)).isFalse();
            assertThat(replica.store.hasDelta(DIGEST, 2)).isTrue();
        }
    }

    @Test
    void deltaSkipsOlderExtents() {
        Replica replica = new Replica(1, new SegmentStoreSettings(1 << 20, 32 << 10, 1024, 1 << 20, 16, 1 << 20, 0));
        replica.applyChange(IntStream.range(0, 5_000)
                .mapToObj(index -> createRecord("key" + index, "v".repeat(100)))
                .toList());
        replica.checkpointAndRestart();
        replica.applyChange(List.of(createRecord("key2500", "new")));

        List<List<StoredRecord>> slices = replica.readSlices(2, 16 << 10);
        assertThat(slices.stream().flatMap(List::stream)).hasSize(1);
        assertThat(slices).hasSizeLessThan(replica.readSlices(0, 16 << 10).size() / 8);
    }

    /** In the newer run, a seek to any "key" lands in the extent of "document". */
    @Test
    void deltaSkipsOlderExtentsBesideLargeRecord() {
        Replica replica = new Replica(1, new SegmentStoreSettings(1 << 20, 32 << 10, 1024, 1 << 20, 16, 1 << 20, 0));
        replica.applyChange(IntStream.range(0, 5_000)
                .mapToObj(index -> createRecord("key" + index, "v".repeat(100)))
                .toList());
        replica.checkpointAndRestart();
        replica.applyChange(List.of(createRecord("document", "v".repeat(40 << 10)), createRecord("z", "1")));
        replica.checkpointAndRestart();
        replica.applyChange(List.of(createRecord("key2500", "new")));

        List<List<StoredRecord>> slices = replica.readSlices(3, 16 << 10);
        assertThat(slices.stream().flatMap(List::stream)).hasSize(1);
        assertThat(slices.size()).isLessThan(replica.readSlices(0, 16 << 10).size() / 8);
    }

    /** Returns the number of deltas. The third replica copies from the second, so imported deletions must pass on. */
    private static int runRandomHistory(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Replica> replicas = IntStream.range(0, 3)
                .mapToObj(index -> new Replica(seed, SimulatedStore.drawSettings(3 * seed + index)))
                .toList();
        replicas.getFirst().applyChange(List.of());
        int deltaCount = 0;
        for (int step = 0; step < 150; step++) {
            int choice = random.nextInt(20);
            Replica replica = replicas.get(random.nextInt(3));
            replica.store.setRetainsDeletions(random.nextInt(5) != 0);
            if (choice < 10) {
                replicas.getFirst().applyChange(drawMutations(random));
            } else if (choice < 14) {
                replica.simulation.awaitCallback(replica.store::checkpoint);
            } else if (choice < 15) {
                replica.checkpointAndRestart();
            } else {
                int senderIndex = random.nextInt(2);
                deltaCount += copyCustomer(replicas.get(senderIndex), replicas.get(senderIndex + 1), random) ? 1 : 0;
            }
        }
        replicas.forEach(replica -> replica.store.close());
        return deltaCount;
    }

    private static List<StoredRecord> drawMutations(SplittableRandom random) {
        return random.ints(random.nextInt(random.nextInt(8) == 0 ? 60 : 4), 0, 80)
                .distinct()
                .mapToObj(index -> random.nextInt(3) == 0
                        ? createDeletion("key" + index)
                        : createRecord("key" + index, "v".repeat(random.nextInt(100))))
                .toList();
    }

    /** Returns whether the copy was a delta. */
    private static boolean copyCustomer(Replica sender, Replica receiver, SplittableRandom random) {
        if (sender.sequence == receiver.sequence) {
            return false;
        }
        boolean isDelta = receiver.store.acceptsDelta(DIGEST) && sender.store.hasDelta(DIGEST, receiver.sequence);
        RecordStore.Import copy =
                isDelta ? receiver.store.beginDeltaImport(DIGEST) : receiver.store.beginImport(DIGEST, 0);
        for (List<StoredRecord> slice :
                sender.readSlices(isDelta ? receiver.sequence + 1 : 0, 1 + random.nextInt(2_000))) {
            copy.add(slice);
            if (random.nextInt(10) == 0) {
                receiver.simulation.awaitCallback(receiver.store::checkpoint);
            }
        }
        copy.install(createHeader(sender.sequence, 0));
        receiver.sequence = sender.sequence;
        if (random.nextInt(4) == 0) {
            receiver.checkpointAndRestart();
        }
        assertThat(readRecords(receiver.store, DIGEST)).isEqualTo(readRecords(sender.store, DIGEST));
        return isDelta;
    }

    private static final class Replica {
        final SimulatedStore simulation;
        RecordStore store;
        long sequence;

        Replica(long seed, SegmentStoreSettings settings) {
            simulation = new SimulatedStore(seed, settings);
            store = simulation.openStore();
        }

        void applyChange(List<StoredRecord> mutations) {
            sequence++;
            store.apply(
                    DIGEST,
                    createHeader(sequence, 0),
                    false,
                    mutations.stream()
                            .map(mutation ->
                                    mutation.toBuilder().setVersion(sequence).build())
                            .toList());
        }

        void checkpointAndRestart() {
            simulation.awaitCallback(store::checkpoint);
            store = simulation.reopenAfterCrash();
        }

        List<List<StoredRecord>> readSlices(long minVersion, long maxScannedBytes) {
            List<List<StoredRecord>> slices = new ArrayList<>();
            for (ByteString key = ByteString.EMPTY; key != null; ) {
                List<StoredRecord> slice = new ArrayList<>();
                key = store.scanSlice(DIGEST, key, minVersion, maxScannedBytes, record -> slice.add(record.toMessage()))
                        .nextKey();
                slices.add(slice);
            }
            return slices;
        }
    }
}
