package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDeletion;
import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.file.ManifestFiles;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.FooterParity;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disk use, merging, large customers and the full disk. */
class SegmentStoreSpaceTest {
    /** Only six extents fit into 32 KiB, so taking the parity from that would often waste a sixth of a segment. */
    private static final int SEGMENT_BYTES = (32 << 10) + FooterParity.getReservedBytes(32 << 10);
    /** The newest segment, two spares and the dead bytes that the cleaner always allows. */
    private static final int ALLOWANCE_BYTES = 6 * SEGMENT_BYTES;

    private static final Digest CUSTOMER = createDigest(1);
    private static final String VALUE = "v".repeat(1000);

    private final SimulatedStore simulation =
            new SimulatedStore(1, new SegmentStoreSettings(SEGMENT_BYTES, 4096, 1024, 16 << 10, 16, 64 << 10, 0));
    private final SimulatedDisk disk = simulation.disk;
    private final SplittableRandom random = new SplittableRandom(1);
    private RecordStore store = simulation.openStore();
    private long sequence;

    @Test
    void emptyStoreCreatesNoFile() {
        simulation.awaitCallback(store::purge);
        simulation.scheduler.runUntilIdle();

        assertThat(disk.listPaths()).isEmpty();
    }

    @Test
    void diskUseStaysBelowTwiceLiveBytesUnderOverwrites() {
        int customerCount = 200;
        IntStream.range(0, customerCount).forEach(index -> applyMutations(createDigest(index), createRecords(0, 10)));
        for (int round = 0; round < 150; round++) {
            for (int count = 0; count < 50; count++) {
                int keyIndex = random.nextInt(10);
                applyMutations(createDigest(random.nextInt(customerCount)), createRecords(keyIndex, keyIndex + 1));
            }
            checkpointAndFinishWork();
            assertThat(disk.getUsedBytes()).isLessThan(2L * customerCount * 10 * VALUE.length() + ALLOWANCE_BYTES);
        }
    }

    @Test
    void deletionsReleaseSpaceOfLargeValues() {
        applyMutations(CUSTOMER, createRecords(0, 2000));
        checkpointAndFinishWork();

        applyMutations(
                CUSTOMER,
                IntStream.range(1, 2000)
                        .mapToObj(index -> createDeletion(formatKey(index)))
                        .toList());
        checkpointAndFinishWork();

        assertThat(disk.getUsedBytes()).isLessThan(ALLOWANCE_BYTES);
        assertThat(readRecords(store, CUSTOMER)).isEqualTo(createRecords(0, 1));
    }

    @Test
    void mergesDropExpiredRecords() {
        for (int index = 0; index < 1000; index++) {
            StoredRecord record = createRecord(formatKey(index), VALUE).toBuilder()
                    .setExpiresAtMillis(sequence + 10)
                    .build();
            applyMutations(CUSTOMER, List.of(record));
            checkpointAndFinishWork();
        }

        assertThat(readRecords(store, CUSTOMER)).hasSizeBetween(9, 20);
        assertThat(disk.getUsedBytes()).isLessThan(ALLOWANCE_BYTES);
    }

    @Test
    void smallWritesDoNotRewriteDocuments() {
        applyMutations(CUSTOMER, createRecords(0, 12));
        checkpointAndFinishWork();
        disk.corruptBit("store/segment-0", 1000);

        for (int index = 0; index < 50; index++) {
            applyMutations(CUSTOMER, List.of(createRecord("balance", Integer.toString(index))));
            checkpointAndFinishWork();
        }

        // A merge would have met the corrupt document.
        assertThat(store.isCustomerDamaged(CUSTOMER)).isFalse();
        assertThatThrownBy(() -> readRecords(store, CUSTOMER)).isInstanceOf(DamagedCustomerException.class);
    }

    /** The corrupt document reveals the first merge of the oldest run, which has 12 records. */
    @ParameterizedTest
    @CsvSource({"true, 5, 8", "false, 20, 26"})
    void overwritesRewriteOldestRunSoonerThanInsertions(boolean overwrites, int minCount, int maxCount) {
        applyMutations(CUSTOMER, createRecords(0, 12));
        checkpointAndFinishWork();
        disk.corruptBit("store/segment-0", 1000);

        int checkpointCount = 0;
        for (; checkpointCount < 100 && !store.isCustomerDamaged(CUSTOMER); checkpointCount++) {
            int keyIndex = checkpointCount + (overwrites ? 1 : 12);
            applyMutations(CUSTOMER, createRecords(keyIndex, keyIndex + 1));
            checkpointAndFinishWork();
        }

        assertThat(checkpointCount).isBetween(minCount, maxCount);
    }

    @Test
    void unsortedImportIsWrittenOutAndMergedWhileWritesContinue() {
        List<StoredRecord> expected = new ArrayList<>(createRecords(0, 1000));
        RecordStore.Import customerImport = store.beginImport(CUSTOMER, 0);
        for (int index = 0; index < expected.size(); index++) {
            customerImport.add(List.of(expected.get(index * 7 % expected.size())));
            simulation.scheduler.runUntilIdle();
            assertThat(store.getDirtyBytes()).isLessThan(simulation.settings.stepBytes());
        }
        customerImport.install(createHeader(++sequence, 0));

        for (int round = 0; round < 200; round++) {
            int keyIndex = random.nextInt(expected.size());
            expected.set(keyIndex, createRecord(formatKey(keyIndex), "round " + round));
            applyMutations(CUSTOMER, List.of(expected.get(keyIndex)));
            simulation.awaitCallback(store::checkpoint);
            StoredRecord probe = expected.get(random.nextInt(expected.size()));
            assertThat(store.getRecord(CUSTOMER, probe.getKey())).isEqualTo(probe);
        }

        assertThat(readRecords(simulation.reopenAfterCrash(), CUSTOMER).equals(expected))
                .isTrue();
    }

    @Test
    void listsManyCustomersInDigestOrder() {
        List<Digest> digests =
                IntStream.range(0, 3000).mapToObj(TestRecords::createDigest).toList();
        digests.forEach(digest -> applyMutations(digest, List.of()));
        checkpointAndFinishWork();
        store = simulation.reopenAfterCrash();

        List<Digest> sorted = digests.stream().sorted().toList();
        for (int index = 0; index < sorted.size() - 3; index++) {
            assertThat(store.listCustomers(sorted.get(index).getSuccessor(), Digest.MAX, 2))
                    .extracting(RecordStore.IndexEntry::digest)
                    .isEqualTo(sorted.subList(index + 1, index + 3));
            assertThat(store.getHeader(sorted.get(index))).isNotNull();
        }
    }

    @Test
    void checkpointWaitsForSpaceAndResumes() {
        disk.setCapacityBytes(0);
        applyMutations(CUSTOMER, createRecords(0, 200));
        AtomicBoolean durable = new AtomicBoolean();
        store.checkpoint(() -> durable.set(true));

        for (long capacityBytes = 0; !durable.get(); capacityBytes += 10_000) {
            assertThat(store.hasCapacity()).isFalse();
            assertThat(readRecords(store, CUSTOMER)).hasSize(200);
            disk.setCapacityBytes(capacityBytes);
            assertThat(store.getDirtyBytes()).isPositive();
            simulation.scheduler.runUntilIdle();
            assertThat(capacityBytes).isLessThan(300_000);
        }

        disk.setCapacityBytes(1 << 20);
        assertThat(store.hasCapacity()).isTrue();
        assertThat(readRecords(simulation.reopenAfterCrash(), CUSTOMER)).hasSize(200);
    }

    @Test
    void purgeOnFullDiskErasesAndRestoresCapacity() {
        disk.setCapacityBytes(20 * SEGMENT_BYTES);
        for (int index = 0; store.hasCapacity(); index += 10) {
            applyMutations(CUSTOMER, createRecords(index, index + 10));
            checkpointAndFinishWork();
        }

        store.apply(CUSTOMER, createHeader(++sequence, 1), true, List.of());
        simulation.awaitCallback(store::purge);

        assertThat(disk.containsBytes(VALUE.getBytes(UTF_8))).isFalse();
        simulation.scheduler.runUntilIdle();
        assertThat(store.hasCapacity()).isTrue();
    }

    /** A crash between the creation and the allocation of a spare leaves such a file. */
    @Test
    void replacesShortSpareSoThatPurgeFitsOnFullDisk() {
        simulation.openDirectory().reserveFile(SegmentFiles.getFileName(0), 8);
        simulation.openDirectory().syncDirectory();
        store = simulation.reopenAfterCrash();
        applyMutations(CUSTOMER, createRecords(0, 1));
        store.getDirtyBytes();
        simulation.scheduler.runUntilIdle();
        disk.setCapacityBytes(0);

        store.removeCustomers(Digest.MIN, Digest.MAX);
        AtomicBoolean erased = new AtomicBoolean();
        store.purge(() -> erased.set(true));
        simulation.scheduler.runUntilIdle();

        assertThat(erased).isTrue();
    }

    /** Like a drain, which removes one partition after another while a checkpoint waits. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true"})
    void removesManyCustomersOnFullDisk(int recordCount, boolean restarts) {
        List<Digest> digests =
                IntStream.range(0, 3000).mapToObj(TestRecords::createDigest).toList();
        digests.forEach(digest -> applyMutations(digest, createRecords(0, recordCount)));
        checkpointAndFinishWork();
        if (restarts) {
            disk.setCapacityBytes(0);
            store = simulation.reopenAfterCrash();
        }
        digests.stream().limit(500).forEach(digest -> applyMutations(digest, createRecords(1, 2)));
        disk.setCapacityBytes(0);
        AtomicBoolean durable = new AtomicBoolean();
        store.checkpoint(() -> durable.set(true));
        simulation.scheduler.runUntilIdle();
        assertThat(durable).isFalse();

        List<Digest> sorted = digests.stream().sorted().toList();
        for (int index = 0; index < sorted.size(); index += 100) {
            store.removeCustomers(sorted.get(index), sorted.get(index + 99));
            simulation.awaitCallback(store::purge);
        }
        simulation.scheduler.runUntilIdle();

        assertThat(durable).isTrue();
        assertThat(disk.containsBytes(VALUE.getBytes(UTF_8))).isFalse();
        assertThat(simulation.reopenAfterCrash().listCustomers(Digest.MIN, Digest.MAX, 1))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest-a", "manifest-b"})
    void opensOnFullDiskWithOneManifestCopyAndRestoresTheOtherLater(String missingName) {
        applyMutations(CUSTOMER, createRecords(0, 10));
        checkpointAndFinishWork();
        reopenOnFullDiskWithoutFile(missingName);

        assertThat(store.isDamaged()).isFalse();
        assertThat(store.hasCapacity()).isFalse();
        assertThat(readRecords(store, CUSTOMER)).isEqualTo(createRecords(0, 10));
        applyMutations(CUSTOMER, createRecords(10, 11));
        AtomicBoolean committed = new AtomicBoolean();
        store.checkpoint(() -> committed.set(true));
        simulation.scheduler.runUntilIdle();
        assertThat(committed).as("committed to a single copy").isFalse();

        disk.setCapacityBytes(20 * SEGMENT_BYTES);
        store.hasCapacity();
        simulation.scheduler.runUntilIdle();

        assertThat(committed).isTrue();
        assertThat(store.hasCapacity()).isTrue();
        reopenOnFullDiskWithoutFile(ManifestFiles.NAMES.get(1 - ManifestFiles.NAMES.indexOf(missingName)));
        assertThat(readRecords(store, CUSTOMER)).isEqualTo(createRecords(0, 11));
    }

    @Test
    void overwrittenChangesCountAsDirtyButNeedNoDiskSpace() {
        disk.setCapacityBytes(20 * SEGMENT_BYTES);
        for (int count = 0; count < 1000; count++) {
            applyMutations(CUSTOMER, createRecords(0, 1));
        }

        assertThat(store.getDirtyBytes()).isGreaterThan(20L * SEGMENT_BYTES);
        assertThat(store.hasCapacity()).isTrue();
        checkpointAndFinishWork();
        assertThat(store.getDirtyBytes()).isZero();
    }

    @Test
    void refusesOversizedKeyWithoutChange() {
        StoredRecord oversized = StoredRecord.newBuilder()
                .setKey(ByteString.copyFrom(new byte[1 << 16]))
                .build();

        assertThatThrownBy(() -> applyMutations(CUSTOMER, List.of(createRecord("key", "value"), oversized)))
                .hasMessageContaining("key of 65536 bytes");
        assertThat(store.getHeader(CUSTOMER)).isNull();
    }

    private void applyMutations(Digest digest, List<StoredRecord> mutations) {
        store.apply(digest, createHeader(++sequence, 0), false, mutations);
    }

    private void reopenOnFullDiskWithoutFile(String name) {
        simulation.openDirectory().deleteFile(name);
        simulation.openDirectory().syncDirectory();
        disk.setCapacityBytes(0);
        store = simulation.reopenAfterCrash();
    }

    private void checkpointAndFinishWork() {
        simulation.awaitCallback(store::checkpoint);
        simulation.scheduler.runUntilIdle();
    }

    private static List<StoredRecord> createRecords(int fromIndex, int toIndex) {
        return IntStream.range(fromIndex, toIndex)
                .mapToObj(index -> createRecord(formatKey(index), VALUE))
                .toList();
    }

    private static String formatKey(int index) {
        return "key-%05d".formatted(index);
    }
}
