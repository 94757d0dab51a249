package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDeletion;
import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.ExtentBatch;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies a customer's extents from one store to another. */
class ExtentCopyTest {
    private static final Digest DIGEST = createDigest(1);
    private static final String SECRET = "secret".repeat(20);

    private SimulatedStore sourceDisk = new SimulatedStore(1, SimulatedStore.TINY_SETTINGS);
    private SimulatedStore targetDisk = new SimulatedStore(2, SimulatedStore.TINY_SETTINGS);
    private RecordStore source = sourceDisk.openStore();
    private RecordStore target = targetDisk.openStore();
    private final ProtoWriter encoded = new ProtoWriter();
    private int extentBytes;
    private long sequence;

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void copyEqualsSourceInMemoryOnDiskAndAfterCrash(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        sourceDisk = new SimulatedStore(seed, SimulatedStore.drawSettings(seed));
        targetDisk = new SimulatedStore(seed, SimulatedStore.drawSettings(seed + 1));
        source = sourceDisk.openStore();
        target = targetDisk.openStore();
        applyMutation(createRecord("replaced", "value"), target);
        applyMutation(createRecord("first", "value"), source);
        for (int mutationCount = 60; mutationCount > 1; mutationCount /= 4) {
            applyRandomMutations(random, mutationCount, source);
            saveSource();
        }
        applyRandomMutations(random, random.nextInt(4), source);

        exportCustomer(() -> {});
        importCustomer();
        applyRandomMutations(random, random.nextInt(3) * 20, source, target);

        List<StoredRecord> expected = readRecords(source, DIGEST);
        assertThat(readRecords(target, DIGEST)).isEqualTo(expected);
        assertThat(expected).allMatch(record -> record.equals(target.getRecord(DIGEST, record.getKey())));
        targetDisk.awaitCallback(target::checkpoint);
        assertThat(target.getDirtyBytes()).isZero();
        assertThat(readRecords(target, DIGEST)).isEqualTo(expected);
        assertThat(readRecords(targetDisk.reopenAfterCrash(), DIGEST)).isEqualTo(expected);
    }

    @Test
    void deltaFromCopyHasUnsavedDeletionOfSource() {
        applyMutation(createRecord("intent", SECRET).toBuilder().setVersion(2).build(), source);
        saveSource();
        StoredRecord deletion =
                createDeletion("intent").toBuilder().setVersion(2).build();
        applyMutation(deletion, source);
        // A scan sorts the deletion into the memtable.
        assertThat(readRecords(source, DIGEST)).isEmpty();

        exportCustomer(() -> {});
        importCustomer();

        List<StoredRecord> delta = new ArrayList<>();
        target.scanSlice(DIGEST, ByteString.EMPTY, 2, Integer.MAX_VALUE, record -> delta.add(record.toMessage()));
        assertThat(delta).containsExactly(deletion);
    }

    @Test
    void exportsNoExtentsThatWereReplacedAfterTheRead() {
        saveSecret();

        exportCustomer(() -> {
            applyMutation(createRecord("key", "new"), source);
            saveSource();
        });

        assertThat(encoded.getLength()).isZero();
    }

    @Test
    void exportsNoExtentsOfCustomerWhoWasErasedAfterTheRead() {
        saveSecret();

        exportCustomer(() -> source.apply(DIGEST, createHeader(++sequence, 1), true, List.of()));

        assertThat(encoded.getLength()).isZero();
    }

    @Test
    void exportsNoCorruptExtent() {
        saveSecret();
        for (String path : sourceDisk.disk.listPaths()) {
            int offset = new String(sourceDisk.disk.copyRawBytes(path), ISO_8859_1).indexOf(SECRET);
            if (offset >= 0) {
                sourceDisk.disk.corruptBit(path, offset);
            }
        }

        exportCustomer(() -> {});

        assertThat(encoded.getLength()).isZero();
    }

    @Test
    void refusesCorruptOrTruncatedExtentsAndThoseOfAnotherCustomer() {
        saveSecret();
        exportCustomer(() -> {});

        assertThat(verifyExtents(DIGEST)).isNotNull();
        assertThat(verifyExtents(createDigest(2))).isNull();
        for (int offset = 0; offset < extentBytes; offset++) {
            encoded.getSlice().getArray()[offset] ^= (byte) 0x80;
            assertThat(verifyExtents(DIGEST)).as("offset %d", offset).isNull();
            encoded.getSlice().getArray()[offset] ^= (byte) 0x80;
        }
        encoded.truncate(--extentBytes);
        assertThat(verifyExtents(DIGEST)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tombstoneErasesTheCopy(boolean isWritten) {
        saveSecret();
        exportCustomer(() -> {});
        importCustomer();
        if (isWritten) {
            targetDisk.scheduler.runUntilIdle();
        }

        target.apply(DIGEST, createHeader(++sequence, 1), true, List.of());
        targetDisk.scheduler.runUntilIdle();

        assertThat(targetDisk.disk.containsBytes(SECRET.getBytes(ISO_8859_1))).isEqualTo(isWritten);
        targetDisk.awaitCallback(target::purge);
        assertThat(targetDisk.disk.containsBytes(SECRET.getBytes(ISO_8859_1))).isFalse();
        assertThat(target.getDirtyBytes()).isZero();
    }

    private void saveSecret() {
        applyMutation(createRecord("key", SECRET), source);
        saveSource();
    }

    private void saveSource() {
        sourceDisk.awaitCallback(source::checkpoint);
        sourceDisk.scheduler.runUntilIdle();
    }

    private void applyRandomMutations(SplittableRandom random, int mutationCount, RecordStore... stores) {
        for (int count = 0; count < mutationCount; count++) {
            String key = "key" + random.nextInt(30);
            applyMutation(
                    random.nextInt(4) == 0 ? createDeletion(key) : createRecord(key, "v".repeat(random.nextInt(60))),
                    stores);
        }
    }

    private void applyMutation(StoredRecord mutation, RecordStore... stores) {
        sequence++;
        for (RecordStore store : stores) {
            store.apply(DIGEST, createHeader(sequence, 0), false, List.of(mutation));
        }
    }

    private void exportCustomer(Runnable afterRead) {
        try (ExtentBatch batch = source.createExtentBatch()) {
            assertThat(batch.addCustomer(createDigest(2), Integer.MAX_VALUE)).isZero();
            assertThat(batch.addCustomer(DIGEST, Integer.MAX_VALUE)).isPositive();
            sourceDisk.awaitCallback(batch::startRead);
            afterRead.run();
            extentBytes = batch.tryWriteRecords(1, encoded);
        }
    }

    private RecordStore.SortedMutations verifyExtents(Digest digest) {
        byte[] bytes = encoded.getSlice().getArray();
        return target.verifyExtents(
                digest,
                new Slice().wrap(bytes, 0, extentBytes),
                new Slice().wrap(bytes, extentBytes, encoded.getLength() - extentBytes));
    }

    /** Another import occupies the store's thread first, so that this one stays pending. */
    private void importCustomer() {
        assertThat(extentBytes).isPositive();
        target.beginImport(createDigest(3), 0).install(createHeader(1, 0));
        RecordStore.Import records = target.beginImport(DIGEST, 0);
        records.add(verifyExtents(DIGEST));
        records.install(source.getHeader(DIGEST));
    }
}
