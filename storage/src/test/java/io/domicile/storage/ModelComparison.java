package io.domicile.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One seeded run of random operations on a store and on the model, with crashes, comparing every answer. */
final class ModelComparison {
    private static final int STEP_COUNT = 250;
    private static final List<Digest> DIGESTS = List.of(
            Digest.MIN,
            new Digest(1, -1),
            new Digest(2, 0),
            new Digest(Long.MIN_VALUE, 7),
            new Digest(-2, 3),
            Digest.MAX);

    /** A customer without its expired records, which a store may or may not return. */
    private record State(@Nullable CustomerHeader header, List<StoredRecord> records) {}

    private record OpenImport(int generation, RecordStore.Import actual, RecordStore.Import expected) {}

    private final RecordStoreContract fixture;
    private final SplittableRandom random;
    private final Map<Digest, OpenImport> imports = new TreeMap<>();
    private final Map<Digest, Integer> durableIndexes = new TreeMap<>();

    /** The customers that were removed, or whose generation rose, since the last purge or crash. */
    private final Set<Digest> fencedDigests = new TreeSet<>();

    /** Each customer's states. Those from its element of {@link #durableIndexes} on may survive a crash. */
    private final Map<Digest, List<State>> histories = new TreeMap<>();

    /** Marker prefixes of removed customers, of which the first {@link #durableRemovalCount} survive a crash. */
    private final List<String> removedMarkers = new ArrayList<>();

    /** Distinguishes the markers of a digest before and after a removal. The header's version carries it. */
    private final Map<Digest, Long> nextIncarnations = new TreeMap<>();

    private int durableRemovalCount;
    private RecordStore store;
    private RecordStore model = new ModelRecordStore(Runnable::run);
    private boolean checkpointInProgress;
    private boolean purgeInProgress;
    private long step;

    ModelComparison(RecordStoreContract fixture, long seed) {
        this.fixture = fixture;
        this.random = new SplittableRandom(seed);
        this.store = fixture.createStore(seed);
        DIGESTS.forEach(digest -> histories.put(digest, new ArrayList<>(List.of(readState(model, digest)))));
    }

    static List<StoredRecord> readRecords(RecordStore source, Digest digest) {
        List<StoredRecord> records = new ArrayList<>();
        source.scanRecords(digest, ByteString.EMPTY, null, false, records::add);
        return records;
    }

    void run() {
        try {
            for (step = 1; step <= STEP_COUNT; step++) {
                Digest digest = pickDigest();
                int choice = random.nextInt(100);
                if (choice < 2) {
                    removeCustomers();
                } else if (choice < 58) {
                    applyMutations(digest);
                } else if (choice < 83) {
                    advanceImport(digest);
                } else if (choice < 92) {
                    if (random.nextInt(3) == 0) {
                        startPurge();
                    } else {
                        startCheckpoint();
                    }
                } else if (choice < 98) {
                    fixture.runUntil(() -> !checkpointInProgress && !purgeInProgress);
                } else {
                    crashAndReopen();
                }
                fixture.runSomeEvents();
                histories.get(digest).add(readState(model, digest));
                compareReads(digest);
                compareIndexes();
            }
            startCheckpoint();
            startPurge();
            fixture.runUntil(() -> !checkpointInProgress && !purgeInProgress);
            crashAndReopen();
        } finally {
            store.close();
        }
    }

    private void applyMutations(Digest digest) {
        int oldGeneration = getGeneration(digest);
        int generation = oldGeneration + (random.nextInt(12) == 0 ? 1 : 0);
        OpenImport openImport = imports.get(digest);
        if (openImport != null && generation > openImport.generation) {
            imports.remove(digest).actual.discard();
        }
        boolean clear = generation > oldGeneration || random.nextInt(15) == 0;
        CustomerHeader header = createHeader(digest, generation);
        List<StoredRecord> mutations = createMutations(digest, generation);
        store.apply(digest, header, clear, mutations);
        model.apply(digest, header, clear, mutations);
    }

    private void removeCustomers() {
        int firstIndex = random.nextInt(DIGESTS.size());
        List<Digest> digests = DIGESTS.subList(firstIndex, 1 + random.nextInt(firstIndex, DIGESTS.size()));
        for (Digest digest : digests) {
            if (imports.containsKey(digest)) {
                imports.remove(digest).actual.discard();
            }
            removedMarkers.add(getMarkerPrefix(digest));
            nextIncarnations.put(digest, step);
            if (model.getHeader(digest) != null) {
                fencedDigests.add(digest);
            }
            histories.get(digest).add(new State(null, List.of()));
        }
        store.removeCustomers(digests.getFirst(), digests.getLast());
        model.removeCustomers(digests.getFirst(), digests.getLast());
    }

    private void advanceImport(Digest digest) {
        OpenImport openImport = imports.computeIfAbsent(digest, _ -> {
            int generation = getGeneration(digest) + random.nextInt(2);
            return new OpenImport(
                    generation, store.beginImport(digest, generation), model.beginImport(digest, generation));
        });
        List<StoredRecord> mutations = createMutations(digest, openImport.generation);
        openImport.actual.add(mutations);
        openImport.expected.add(mutations);
        int choice = random.nextInt(6);
        if (choice < 2) {
            CustomerHeader header = createHeader(digest, openImport.generation);
            imports.remove(digest).actual.install(header);
            openImport.expected.install(header);
        } else if (choice == 2) {
            imports.remove(digest).actual.discard();
        }
    }

    private void startCheckpoint() {
        fixture.runUntil(() -> !checkpointInProgress);
        checkpointInProgress = true;
        Runnable markDurable = noteDurableStates(DIGESTS);
        store.checkpoint(() -> {
            checkpointInProgress = false;
            markDurable.run();
        });
    }

    private void startPurge() {
        fixture.runUntil(() -> !purgeInProgress);
        purgeInProgress = true;
        List<String> erasedMarkers = new ArrayList<>(removedMarkers);
        for (Digest digest : DIGESTS) {
            IntStream.range(0, getGeneration(digest))
                    .forEach(generation -> erasedMarkers.add(getMarker(digest, generation)));
        }
        Runnable markDurable = noteDurableStates(fencedDigests);
        fencedDigests.clear();
        store.purge(() -> {
            purgeInProgress = false;
            markDurable.run();
            assertThat(erasedMarkers)
                    .as("markers after the purge at step %d", step)
                    .noneMatch(marker -> fixture.containsBytes(marker.getBytes(UTF_8)));
        });
    }

    /** Returns the action that records all removals so far, and the present states of {@code digests}, as durable. */
    private Runnable noteDurableStates(Collection<Digest> digests) {
        int removalCount = removedMarkers.size();
        Map<Digest, Integer> latestIndexes = new TreeMap<>();
        digests.forEach(
                digest -> latestIndexes.put(digest, histories.get(digest).size() - 1));
        return () -> {
            durableRemovalCount = Math.max(durableRemovalCount, removalCount);
            latestIndexes.forEach((digest, index) -> durableIndexes.merge(digest, index, Math::max));
        };
    }

    private void crashAndReopen() {
        store = fixture.reopenAfterCrash(store);
        model = new ModelRecordStore(Runnable::run);
        imports.clear();
        fencedDigests.clear();
        purgeInProgress = false;
        removedMarkers.subList(durableRemovalCount, removedMarkers.size()).clear();
        checkpointInProgress = false;
        assertThat(store.isDamaged()).as("damaged at step %d", step).isFalse();
        for (Digest digest : DIGESTS) {
            State state = readState(store, digest);
            List<State> history = histories.get(digest);
            assertThat(state)
                    .as("customer %s after the crash at step %d", digest, step)
                    .isIn(history.subList(durableIndexes.getOrDefault(digest, 0), history.size()));
            // The recovered state need not be durable yet, so the older ones remain possible.
            history.add(state);
            if (state.header != null) {
                model.apply(digest, state.header, true, state.records);
            }
        }
    }

    private void compareReads(Digest digest) {
        store.prefetchHeaders(LongList.of(digest.high()));
        assertThat(readState(store, digest)).as("state at step %d", step).isEqualTo(readState(model, digest));
        int generation = getGeneration(digest);
        ByteString key = createKey(digest, generation);
        StoredRecord expectedRecord = model.getRecord(digest, key);
        RecordView view = new RecordView();
        StoredRecord actualRecord = step % 2 == 0
                ? store.getRecord(digest, key)
                : store.readRecord(digest.high(), digest.low(), Slice.copyOf(key), view) ? view.toMessage() : null;
        if (actualRecord != null || (expectedRecord != null && isLive(digest, expectedRecord))) {
            // After a crash the model has lost the expired records that the store still has.
            if (expectedRecord != null || isLive(digest, actualRecord)) {
                assertThat(actualRecord).as("record at step %d", step).isEqualTo(expectedRecord);
            }
        }
        ByteString toKey = random.nextBoolean() ? null : createKey(digest, generation);
        boolean reverse = random.nextBoolean();
        int limit = 1 + random.nextInt(8);
        assertThat(scanLiveRecords(store, digest, key, toKey, reverse, limit))
                .as("scan at step %d", step)
                .isEqualTo(scanLiveRecords(model, digest, key, toKey, reverse, limit));
    }

    private void compareIndexes() {
        int firstIndex = random.nextInt(DIGESTS.size());
        Digest first = DIGESTS.get(firstIndex);
        Digest last = DIGESTS.get(random.nextInt(firstIndex, DIGESTS.size()));
        int limit = 1 + random.nextInt(DIGESTS.size());
        assertThat(store.listCustomers(first, last, limit)).isEqualTo(model.listCustomers(first, last, limit));
        assertThat(store.getCustomerCount()).isEqualTo(model.getCustomerCount());
        assertThat(store.getQuarantinedCustomers()).isEqualTo(model.getQuarantinedCustomers());
        assertThat(store.getCustomersWithUnfinishedMoves()).isEqualTo(model.getCustomersWithUnfinishedMoves());
        assertThat(store.listCustomersWithWork(first, Digest.MAX))
                .isEqualTo(model.listCustomersWithWork(first, Digest.MAX));
    }

    private List<StoredRecord> scanLiveRecords(
            RecordStore source,
            Digest digest,
            ByteString fromKey,
            @Nullable ByteString toKey,
            boolean reverse,
            int limit) {
        List<StoredRecord> records = new ArrayList<>();
        source.scanRecords(digest, fromKey, toKey, reverse, record -> {
            if (isLive(digest, record)) {
                records.add(record);
            }
            return records.size() < limit;
        });
        return records;
    }

    private static State readState(RecordStore source, Digest digest) {
        CustomerHeader header = source.getHeader(digest);
        assertThat(source.isResident(digest)).isEqualTo(header != null && HeaderView.isResident(header.getPlacement()));
        List<StoredRecord> records = readRecords(source, digest);
        records.removeIf(record -> isExpired(record, Objects.requireNonNull(header)));
        return new State(header, records);
    }

    private boolean isLive(Digest digest, StoredRecord record) {
        return !isExpired(record, Objects.requireNonNull(model.getHeader(digest)));
    }

    private static boolean isExpired(StoredRecord record, CustomerHeader header) {
        return record.getExpiresAtMillis() != 0 && record.getExpiresAtMillis() <= header.getWatermarkMillis();
    }

    private CustomerHeader createHeader(Digest digest, int generation) {
        if (generation > getGeneration(digest)) {
            fencedDigests.add(digest);
        }
        CustomerHeader.Builder header = CustomerHeader.newBuilder();
        if (step % 3 == 0) {
            header.getWorkBuilder().setDueTime(step % 2 * step);
        }
        return header.setSequence(step)
                .setCommitTime(2L * step)
                .setVersion(getIncarnation(digest))
                .setWatermarkMillis(step)
                .setGeneration(generation)
                .setHasUnfinishedMoves(random.nextInt(4) == 0)
                .setPlacement(Placement.newBuilder().setHasGap(step % 5 == 0))
                .build();
    }

    private List<StoredRecord> createMutations(Digest digest, int generation) {
        List<StoredRecord> mutations = new ArrayList<>();
        for (int count = random.nextInt(random.nextInt(10) == 0 ? 100 : 5); count > 0; count--) {
            StoredRecord.Builder mutation = StoredRecord.newBuilder().setKey(createKey(digest, generation));
            if (random.nextInt(5) == 0) {
                mutation.setDeleted(true);
            } else {
                int repeatCount = random.nextInt(random.nextInt(30) == 0 ? 300 : 4);
                mutation.setValue(ByteString.copyFromUtf8(
                                getMarker(digest, generation).repeat(repeatCount)))
                        .setVersion(random.nextLong(1, 1000))
                        .setExpiresAtMillis(random.nextInt(5) == 0 ? step + random.nextInt(1, 60) : 0);
            }
            mutations.add(mutation.build());
        }
        return mutations;
    }

    /** Covers the unsigned order, keys that are prefixes of others, and keys that carry a marker. */
    private ByteString createKey(Digest digest, int generation) {
        int firstByte = random.nextInt(random.nextBoolean() ? 4 : 40);
        ByteString key = ByteString.copyFrom(new byte[] {(byte) (firstByte % 2 == 0 ? firstByte : -firstByte)});
        return random.nextBoolean() ? key : key.concat(ByteString.copyFromUtf8(getMarker(digest, generation)));
    }

    private int getGeneration(Digest digest) {
        CustomerHeader header = model.getHeader(digest);
        return header == null ? 0 : header.getGeneration();
    }

    private Digest pickDigest() {
        return DIGESTS.get(random.nextInt(DIGESTS.size()));
    }

    private long getIncarnation(Digest digest) {
        CustomerHeader header = model.getHeader(digest);
        return header == null ? nextIncarnations.getOrDefault(digest, 0L) : header.getVersion();
    }

    private String getMarkerPrefix(Digest digest) {
        return "<mark-" + DIGESTS.indexOf(digest) + "-" + getIncarnation(digest) + "-";
    }

    private String getMarker(Digest digest, int generation) {
        return getMarkerPrefix(digest) + generation + ">";
    }
}
