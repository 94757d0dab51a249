package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDeletion;
import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.JournalRecord;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.ExtentBatch;
import io.domicile.storage.RecordStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The journal records of the change feed, which share values with the records of their extent. */
class SegmentStoreJournalTest {
    private static final Digest DIGEST = createDigest(1);
    private static final String SECRET = "<" + "secret".repeat(40) + ">";
    private static final long RETENTION_MILLIS = 1_000;
    private static final SegmentStoreSettings SETTINGS =
            new SegmentStoreSettings(1 << 20, 256 << 10, 128, 1 << 20, 3, 2048, 2048);

    private final TreeMap<ByteString, StoredRecord> expected =
            new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    private SimulatedStore simulation = new SimulatedStore(1, SETTINGS);
    private RecordStore store = simulation.openStore();

    /** Is also the version, the commit time and the watermark. */
    private long sequence;

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReadReturnsWholeJournalRecordsAfterMergesCopiesAndCrashes(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        simulation = new SimulatedStore(seed, seed % 2 == 0 ? SETTINGS : SimulatedStore.drawSettings(seed));
        store = simulation.openStore();
        for (int round = 0; round < 20; round++) {
            for (int count = random.nextInt(1, 8); count > 0; count--) {
                applyChange(random.ints(0, 12)
                        .distinct()
                        .limit(random.nextInt(1, 4))
                        .mapToObj(index -> random.nextInt(5) == 0
                                ? createDeletion("key" + index)
                                : createRecord("key" + index, ("v" + random.nextInt(3)).repeat(random.nextInt(40))))
                        .toList());
            }
            saveChanges();
            store = random.nextInt(4) == 0 ? simulation.reopenAfterCrash() : store;
            requireExpectedRecords(store);
        }
        requireExpectedRecords(copyCustomer());
    }

    @Test
    void storesValueOnceAndErasesIt() {
        applyChange(List.of(createRecord("key", SECRET)));
        saveChanges();
        assertThat(countCopies(SECRET)).isOne();

        store.apply(DIGEST, createHeader(++sequence, 1), true, List.of());
        simulation.awaitCallback(store::purge);
        assertThat(countCopies(SECRET)).isZero();
    }

    @Test
    void keepsValuesBeyondTheRangeOfReferences() {
        List<StoredRecord> mutations = IntStream.range(0, 1_000)
                .mapToObj(index -> createRecord("k".repeat(100) + index, "value ".repeat(4) + index))
                .toList();
        applyChange(mutations);
        saveChanges();

        requireExpectedRecords(store);
    }

    @Test
    void keepsMalformedJournalRecord() {
        applyChange(List.of(createRecord("key", SECRET)));
        StoredRecord whole = expected.lastEntry().getValue();
        StoredRecord malformed = whole.toBuilder()
                .setValue(whole.getValue().concat(ByteString.copyFrom(new byte[] {0})))
                .build();
        expected.put(malformed.getKey(), malformed);
        store.apply(DIGEST, createHeader(++sequence, 0), false, List.of(malformed));
        saveChanges();

        requireExpectedRecords(store);
    }

    @Test
    void corruptValueFailsTheReadOfItsJournalRecord() {
        applyChange(List.of(createRecord("key", SECRET)));
        saveChanges();
        for (String path : simulation.disk.listPaths()) {
            int offset = readFile(path).indexOf(SECRET);
            if (offset >= 0) {
                simulation.disk.corruptBit(path, offset);
            }
        }
        store = simulation.reopenAfterCrash();

        assertThatThrownBy(() -> store.getRecord(DIGEST, expected.lastKey()))
                .isInstanceOf(DamagedCustomerException.class);
        assertThat(store.salvageRecords(DIGEST, expected.lastKey(), _ -> true)).isFalse();
    }

    @Test
    void journalCausesMergeOfOldestRunOnlyOnceItExpires() {
        store.apply(
                DIGEST,
                createHeader(++sequence, 0),
                false,
                List.of(createRecord("old", SECRET), createRecord("padding", "p".repeat(20_000))));
        saveChanges();
        appendUnsharedJournalRecords(14);
        assertThat(countCopies(SECRET)).isOne();

        ByteString firstJournalKey = expected.higherKey(ByteString.copyFromUtf8("z"));
        sequence += RETENTION_MILLIS;
        appendUnsharedJournalRecords(21);
        assertThat(countCopies(SECRET)).isEqualTo(2);
        assertThat(store.getRecord(DIGEST, firstJournalKey)).isNull();
    }

    /** Saves about 1 KB per record in one run. */
    private void appendUnsharedJournalRecords(int recordCount) {
        for (int count = 0; count < recordCount; count++) {
            applyChange(List.of(
                    createRecord("hot", Long.toString(1_000_000_000 + sequence).repeat(100))));
        }
        applyChange(List.of(createRecord("hot", "small")));
        saveChanges();
    }

    private void applyChange(List<StoredRecord> mutations) {
        sequence++;
        List<StoredRecord> records = new ArrayList<>();
        mutations.forEach(
                each -> records.add(each.toBuilder().setVersion(sequence).build()));
        records.add(StoredRecord.newBuilder()
                .setKey(ByteString.copyFrom(ByteBuffer.allocate(2 + Long.BYTES)
                        .put(RecordStore.SYSTEM_KEY_PREFIX)
                        .put(RecordStore.JOURNAL_KIND)
                        .putLong(sequence)
                        .array()))
                .setValue(JournalRecord.newBuilder()
                        .setVersion(sequence)
                        .addAllMutations(mutations)
                        .addSystemKeys(ByteString.copyFromUtf8("last field"))
                        .build()
                        .toByteString())
                .setVersion(sequence)
                .setExpiresAtMillis(sequence + RETENTION_MILLIS)
                .build());
        records.forEach(record -> expected.compute(record.getKey(), (_, _) -> record.getDeleted() ? null : record));
        store.apply(DIGEST, createHeader(sequence, 0), false, records);
    }

    private void saveChanges() {
        simulation.awaitCallback(store::checkpoint);
        simulation.scheduler.runUntilIdle();
    }

    private void requireExpectedRecords(RecordStore actual) {
        List<StoredRecord> records = List.copyOf(expected.values());
        assertThat(readRecords(actual, DIGEST)).isEqualTo(records);
        assertThat(records).allMatch(record -> record.equals(actual.getRecord(DIGEST, record.getKey())));

        List<StoredRecord> descending = new ArrayList<>();
        actual.scanRecords(DIGEST, ByteString.EMPTY, null, /* reverse= */ true, descending::add);
        assertThat(descending).isEqualTo(records.reversed());

        List<StoredRecord> salvaged = new ArrayList<>();
        assertThat(actual.salvageRecords(DIGEST, ByteString.EMPTY, salvaged::add))
                .isTrue();
        assertThat(salvaged).isEqualTo(records.reversed());

        List<StoredRecord> delta = new ArrayList<>();
        long minVersion = sequence / 2 + 1;
        actual.scanSlice(DIGEST, ByteString.EMPTY, minVersion, Long.MAX_VALUE, view -> delta.add(view.toMessage()));
        assertThat(delta.stream().filter(record -> !record.getDeleted()))
                .containsExactlyElementsOf(records.stream()
                        .filter(record -> record.getVersion() >= minVersion)
                        .toList());
    }

    /** Returns another store, in which the customer's extents are still in memory. */
    private RecordStore copyCustomer() {
        ProtoWriter encoded = new ProtoWriter();
        try (ExtentBatch batch = store.createExtentBatch()) {
            assertThat(batch.addCustomer(DIGEST, Integer.MAX_VALUE)).isPositive();
            simulation.awaitCallback(batch::startRead);
            assertThat(batch.tryWriteRecords(0, encoded)).isPositive();
        }
        RecordStore target = new SimulatedStore(2, SETTINGS).openStore();
        RecordStore.Import records = target.beginImport(DIGEST, 0);
        records.add(target.verifyExtents(DIGEST, encoded.getSlice(), new Slice()));
        target.beginImport(createDigest(3), 0).install(createHeader(1, 0));
        records.install(store.getHeader(DIGEST));
        return target;
    }

    private long countCopies(String text) {
        return simulation.disk.listPaths().stream()
                .flatMap(path -> Pattern.compile(text).matcher(readFile(path)).results())
                .count();
    }

    private String readFile(String path) {
        return new String(simulation.disk.copyRawBytes(path), ISO_8859_1);
    }
}
