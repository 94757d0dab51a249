package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.RecordedWorkload.State;
import io.domicile.storage.segment.file.ManifestFiles;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.Manifest;
import io.domicile.storage.segment.format.Segment;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentStoreCorruptionTest {
    /** Coprime with the alignment, so that the flips reach every field of the formats. */
    private static final int STRIDE_BYTES = 7;

    private static final int SECTOR_BYTES = SimulatedDisk.Settings.DEFAULT.sectorBytes();
    private static final StoredRecord SECRET = createRecord("key", "secret".repeat(20));

    private final SimulatedStore simulation = new SimulatedStore(1, SimulatedStore.TINY_SETTINGS);
    private final SimulatedDisk disk = simulation.disk;
    private final RecordedWorkload workload = new RecordedWorkload(simulation, 1);

    @Test
    void flippedBitDamagesAtMostOneIdentifiedCustomer() {
        int damagedCount = damageEachOffset(STRIDE_BYTES, disk::corruptBit, store -> checkIdentifiedDamage(store, 1));

        assertThat(damagedCount).isGreaterThan(200);
    }

    @Test
    void unreadableSectorDamagesOnlyIdentifiedCustomers() {
        int damagedCount =
                damageEachOffset(SECTOR_BYTES, disk::makeSectorUnreadable, store -> checkIdentifiedDamage(store, 2));

        assertThat(damagedCount).isGreaterThan(5);
    }

    @Test
    void corruptRangeOfSectorSizeDamagesOnlyIdentifiedCustomers() {
        ObjIntConsumer<String> damage =
                (path, offset) -> corruptRange(path, Math.max(0, offset - SECTOR_BYTES), offset);

        assertThat(damageEachOffset(3 * STRIDE_BYTES, damage, store -> checkIdentifiedDamage(store, 2)))
                .isGreaterThan(50);
    }

    @Test
    void scanAttributesEveryByteAfterRepair() {
        ObjIntConsumer<String> damage =
                (path, offset) -> corruptRange(path, Math.max(0, offset - SECTOR_BYTES), offset);

        int repairedCount = damageEachOffset(9 * STRIDE_BYTES, damage, store -> {
            verifyWholeStore(store);
            List<Digest> damaged = listDamagedCustomers(store);
            for (Digest digest : damaged) {
                RecordStore.Import repair =
                        store.beginImport(digest, store.getHeader(digest).getGeneration());
                repair.add(List.of(SECRET));
                repair.install(store.getHeader(digest));
            }
            simulation.awaitCallback(store::purge);
            simulation.scheduler.runUntilIdle();

            SegmentScanner.Report report = SegmentScanner.scanDirectory(simulation.openDirectory());
            assertThat(RecordedWorkload.DIGESTS)
                    .filteredOn(digest -> store.getHeader(digest) != null)
                    .isSubsetOf(report.headers().keySet());
            if (!damaged.isEmpty()) {
                assertThat(report.unattributedRanges()).isEmpty();
            }
            return !damaged.isEmpty();
        });

        assertThat(repairedCount).isGreaterThan(15);
    }

    @Test
    void damageBeyondParityNeverYieldsWrongAnswer() {
        ObjIntConsumer<String> damage =
                (path, offset) -> corruptRange(path, Math.max(0, offset - 3 * SECTOR_BYTES), offset);

        int distrustedCount = damageEachOffset(5 * STRIDE_BYTES, damage, store -> {
            boolean distrusted = store.isDamaged();
            checkRecovery(store, RecordedWorkload.DIGESTS.size());
            return distrusted;
        });

        assertThat(distrustedCount).isGreaterThan(20);
    }

    @Test
    void twoFlippedBitsDamageAtMostOneIdentifiedCustomerEach() {
        ObjIntConsumer<String> damage = (path, offset) -> corruptRange(path, Math.max(0, offset - 1), offset + 1);

        assertThat(damageEachOffset(5 * STRIDE_BYTES, damage, store -> checkIdentifiedDamage(store, 2)))
                .isGreaterThan(30);
    }

    /** Without a cache, each header is read from its descriptor in the unreadable block. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreadableFooterBlockLosesNoHeader(boolean reopens) {
        int segmentBytes = SegmentStoreSettings.DEFAULT.segmentBytes();
        int customerCount = 200;
        SimulatedStore large = new SimulatedStore(1, new SegmentStoreSettings(segmentBytes, 512, 128, 1024, 3, 0, 0));
        RecordStore store = large.openStore();
        for (int index = 0; index < customerCount; index++) {
            store.apply(createDigest(index), createHeader(index + 1, 0), false, List.of(SECRET));
        }
        large.awaitCallback(store::checkpoint);
        store = large.reopenAfterCrash();

        for (int offset = segmentBytes - 8192; offset < segmentBytes - 4096; offset += SECTOR_BYTES) {
            large.disk.makeSectorUnreadable("store/segment-0", offset);
        }
        store = reopens ? large.reopenAfterCrash() : store;

        assertThat(store.isDamaged()).isFalse();
        for (int index = 0; index < customerCount; index++) {
            assertThat(store.getHeader(createDigest(index))).isEqualTo(createHeader(index + 1, 0));
            assertThat(readRecords(store, createDigest(index))).containsExactly(SECRET);
        }
    }

    @Test
    void verificationRewritesSegmentWithoutIntactParity() {
        RecordStore store = openWithTwoCustomers();
        Segment segment = listCommittedSegments().getFirst();
        disk.corruptBit("store/segment-0", segment.dataEnd - 1);

        verifyWholeStore(store);
        simulation.scheduler.runUntilIdle();
        assertThat(listCommittedSegments()).noneMatch(each -> each.id == segment.id);
        assertThat(readRecords(simulation.reopenAfterCrash(), createDigest(1))).containsExactly(SECRET);
    }

    /** No segment of format version 1 has a parity. Each parameter starts the purge at another step of the rewrite. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 10, 12})
    void checkpointAndPurgeDoNotWaitForSegmentsWithoutParity(int eventCount) {
        int customerCount = 300;
        // With one customer per step, the verification finds segments faster than the cleaner rewrites them.
        SegmentStoreSettings tiny = SimulatedStore.TINY_SETTINGS;
        RecordStore store = SegmentStore.open(
                simulation.openDirectory(),
                new SegmentStoreSettings(
                        tiny.segmentBytes(),
                        tiny.extentBytes(),
                        tiny.blockBytes(),
                        tiny.stepBytes(),
                        1,
                        tiny.cacheBytes(),
                        tiny.recordCacheBytes()));
        for (int index = 0; index < customerCount; index++) {
            StoredRecord record = index % 2 == 0 ? SECRET : createRecord("key", "intact");
            store.apply(createDigest(index), createHeader(1, 0), false, List.of(record));
        }
        simulation.awaitCallback(store::checkpoint);
        List<Segment> segments = listCommittedSegments();
        segments.forEach(segment -> disk.corruptBit("store/segment-" + segment.slot, segment.dataEnd - 1));
        verifyWholeStore(store);
        simulation.awaitCallback(store::checkpoint);
        simulation.awaitCallback(store::purge);
        long lastId = segments.getLast().id;
        assertThat(listCommittedSegments())
                .filteredOn(each -> each.id <= lastId)
                .hasSizeGreaterThan(5);

        for (int index = 0; index < eventCount; index++) {
            simulation.scheduler.runNextEvent();
        }
        for (int index = 0; index < customerCount; index += 2) {
            store.apply(createDigest(index), createHeader(2, 1), true, List.of());
        }
        simulation.awaitCallback(store::purge);
        assertThat(disk.containsBytes("secret".getBytes(UTF_8))).isFalse();
        simulation.scheduler.runUntilIdle();
        assertThat(listCommittedSegments()).noneMatch(each -> each.id <= lastId);
    }

    @Test
    void everyFlippedBitOfFooterEntryIsCorrected() {
        Slice header = Slice.copyOf(createHeader(7, 3).toByteString());
        Descriptor descriptor =
                new Descriptor(createDigest(1), 3, header, new long[] {1, 2, 3}, 4, 5, true, true, true);
        byte[] entry = new byte[descriptor.computeLengthBytes()];
        descriptor.writeTo(entry, 0);
        FooterEntry.setChecksum(entry, 0, 9);
        for (int bitIndex = 0; bitIndex < entry.length * Byte.SIZE; bitIndex++) {
            byte[] footer = Arrays.copyOf(entry, 2 * entry.length);
            System.arraycopy(entry, 0, footer, entry.length, entry.length);
            footer[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            List<FooterEntry> entries = new ArrayList<>();

            assertThat(FooterEntry.parseFooter(footer, 9, entries::add)).isEqualTo(FooterEntry.Integrity.CORRECTED);
            assertThat(entries).hasSize(2);
            assertThat(footer).startsWith(entry);
        }
    }

    @Test
    void verificationFindsLatentDamageAndRewritesFooters() {
        workload.run(simulation.openStore());
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        List<State> expected = readStates(simulation.openStore());
        int damagedCount = 0;
        for (String path : disk.listPaths().stream()
                .filter(each -> each.contains("segment"))
                .toList()) {
            disk.restoreSnapshot(snapshot);
            for (int offset = disk.getFileSizeBytes(path) - 1; offset >= 0; offset -= 5 * STRIDE_BYTES) {
                disk.restoreSnapshot(snapshot);
                RecordStore store = simulation.openStore();
                if (!disk.listPaths().contains(path)) {
                    // The open has deleted a surplus spare.
                    break;
                }
                disk.corruptBit(path, offset);
                verifyWholeStore(store);
                List<Digest> damaged = listDamagedCustomers(store);
                simulation.awaitCallback(store::checkpoint);

                store = simulation.reopenAfterCrash();
                assertThat(listDamagedCustomers(store)).isEqualTo(damaged);
                List<State> states = readStates(store);
                assertThat(listDamagedCustomers(store)).isEqualTo(damaged);
                assertThat(states)
                        .filteredOn(state -> !expected.contains(state))
                        .hasSameSizeAs(damaged);
                damagedCount += damaged.size();
            }
        }
        assertThat(damagedCount).isGreaterThan(30);
    }

    @Test
    void unreadableFooterIsRewrittenFromMemory() {
        RecordStore store = openWithTwoCustomers();
        disk.makeSectorUnreadable("store/segment-0", simulation.settings.segmentBytes() - 1);
        verifyWholeStore(store);
        simulation.awaitCallback(store::checkpoint);

        store = simulation.reopenAfterCrash();
        assertThat(store.isDamaged()).isFalse();
        assertThat(readRecords(store, createDigest(1))).containsExactly(SECRET);
    }

    @Test
    void damagedCustomerKeepsItsHeaderAndChangesUntilAnImportReplacesIt() {
        RecordStore first = openWithTwoCustomers();
        disk.corruptBit("store/segment-0", 120);
        first.apply(createDigest(1), createHeader(2, 0), false, List.of(createRecord("later", "x".repeat(100))));
        simulation.awaitCallback(first::checkpoint);
        assertThat(listDamagedCustomers(first)).containsExactly(createDigest(1));

        RecordStore second = simulation.reopenAfterCrash();
        assertThat(second.isDamaged()).isFalse();
        assertThat(listDamagedCustomers(second)).containsExactly(createDigest(1));
        assertThat(second.getHeader(createDigest(1))).isEqualTo(createHeader(2, 0));
        assertThatThrownBy(() -> second.getRecord(createDigest(1), ByteString.copyFromUtf8("later")))
                .isInstanceOf(DamagedCustomerException.class);
        assertThat(readRecords(second, createDigest(2))).containsExactly(createRecord("key", "intact"));
        RecordStore.Import repair = second.beginImport(createDigest(1), 0);
        repair.add(List.of(SECRET));
        repair.install(createHeader(2, 0));
        simulation.awaitCallback(second::checkpoint);

        assertThat(readRecords(simulation.reopenAfterCrash(), createDigest(1))).containsExactly(SECRET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedBytesAreErased(boolean unreadable) {
        RecordStore store = openWithTwoCustomers();
        ObjIntConsumer<String> damage = unreadable ? disk::makeSectorUnreadable : disk::corruptBit;
        damage.accept("store/segment-0", 120);
        assertThatThrownBy(() -> readRecords(store, createDigest(1))).isInstanceOf(DamagedCustomerException.class);

        store.apply(createDigest(1), createHeader(2, 1), true, List.of());
        simulation.awaitCallback(store::purge);

        assertThat(disk.containsBytes("secret".getBytes(UTF_8))).isFalse();
        assertThat(store.isCustomerDamaged(createDigest(1))).isFalse();
    }

    @Test
    void missingFileNeverYieldsWrongAnswer() {
        workload.run(simulation.openStore());
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        int damagedCount = 0;
        for (String fileName : simulation.openDirectory().listFiles()) {
            disk.restoreSnapshot(snapshot);
            zeroAndDeleteFile(fileName);
            damagedCount += checkRecovery(simulation.openStore(), RecordedWorkload.DIGESTS.size()) ? 1 : 0;
        }
        assertThat(damagedCount).isGreaterThan(2);
    }

    @Test
    void lossOfBothManifestsDropsAndErasesEverything() {
        workload.run(simulation.openStore());
        ManifestFiles.NAMES.forEach(this::zeroAndDeleteFile);

        RecordStore store = simulation.reopenAfterCrash();

        assertThat(store.isDamaged()).isTrue();
        assertThat(store.listCustomers(Digest.MIN, Digest.MAX, 10)).isEmpty();
        assertThat(SegmentScanner.scanDirectory(simulation.openDirectory()).findings())
                .isEmpty();
    }

    @Test
    void lostTombstoneIsReportedUntilCheckpointAfterClearDamage() {
        RecordStore store = openWithTwoCustomers();
        store.apply(createDigest(1), createHeader(2, 1), true, List.of());
        simulation.awaitCallback(store::purge);
        Segment segment = listCommittedSegments().getFirst();
        corruptRange("store/segment-0", segment.footerStart + 16, segment.footerStart + 18);
        // The parity would restore the tombstone.
        disk.corruptBit("store/segment-0", segment.dataEnd - 1);

        store = simulation.reopenAfterCrash();
        assertThat(listDamagedCustomers(store)).containsExactly(createDigest(1));
        store.clearDamage();
        assertThat(store.isDamaged()).isTrue();
        store = simulation.reopenAfterCrash();
        assertThat(store.isDamaged()).isTrue();
        store.clearDamage();
        simulation.awaitCallback(store::checkpoint);
        assertThat(store.isDamaged()).isFalse();

        store = simulation.reopenAfterCrash();
        assertThat(store.isDamaged()).isFalse();
        assertThat(listDamagedCustomers(store)).containsExactly(createDigest(1));
        assertThat(readRecords(store, createDigest(2))).containsExactly(createRecord("key", "intact"));
    }

    @Test
    void refusesOtherFormatVersion() {
        workload.run(simulation.openStore());
        byte[] manifest = Manifest.EMPTY.encode();
        ByteBuffer.wrap(manifest).putInt(12, 6).putInt(4, Bytes.computeChecksum(manifest, 8, manifest.length));
        try (DiskFile file = simulation.openDirectory().openFile("manifest-a")) {
            file.write(0, ByteBuffer.wrap(manifest));
            file.sync();
        }

        assertThatThrownBy(simulation::reopenAfterCrash).hasMessageContaining("format version 6");
    }

    /** Damages one offset of one file at a time, and counts the opened stores for which {@code check} is true. */
    private int damageEachOffset(int strideBytes, ObjIntConsumer<String> damage, Predicate<RecordStore> check) {
        workload.run(simulation.openStore());
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        int count = 0;
        for (String path : disk.listPaths()) {
            disk.restoreSnapshot(snapshot);
            int sizeBytes = disk.getFileSizeBytes(path);
            for (int offset = 0; offset < sizeBytes; offset += strideBytes) {
                disk.restoreSnapshot(snapshot);
                damage.accept(path, offset);
                count += check.test(simulation.openStore()) ? 1 : 0;
            }
        }
        return count;
    }

    private void corruptRange(String path, int fromOffset, int toOffset) {
        for (int offset = fromOffset; offset < toOffset; offset++) {
            disk.corruptBit(path, offset);
        }
    }

    private List<Segment> listCommittedSegments() {
        return new ManifestFiles(simulation.openDirectory())
                .readManifest(ManifestFiles.NAMES)
                .segments();
    }

    private boolean checkIdentifiedDamage(RecordStore store, int maxAffectedCount) {
        assertThat(store.isDamaged()).isFalse();
        return checkRecovery(store, maxAffectedCount);
    }

    private RecordStore openWithTwoCustomers() {
        RecordStore store = simulation.openStore();
        store.apply(createDigest(1), createHeader(1, 0), false, List.of(SECRET));
        store.apply(createDigest(2), createHeader(1, 0), false, List.of(createRecord("key", "intact")));
        simulation.awaitCallback(store::checkpoint);
        return store;
    }

    private void verifyWholeStore(RecordStore store) {
        AtomicBoolean ended = new AtomicBoolean();
        while (!ended.get()) {
            simulation.awaitCallback(onVerified -> store.verifySlice(700, slice -> {
                ended.set(slice.endsPass());
                onVerified.run();
            }));
        }
    }

    private static List<Digest> listDamagedCustomers(RecordStore store) {
        return store.listDamagedCustomers(Digest.MIN, Digest.MAX, Integer.MAX_VALUE);
    }

    /** Checks each customer's state, erasure and a restart, and returns whether the store noticed any damage. */
    private boolean checkRecovery(RecordStore openedStore, int maxAffectedCount) {
        RecordStore store = openedStore;
        boolean lostMetadata = store.isDamaged();
        List<State> states = readStates(store);
        int affectedCount = 0;
        for (int index = 0; index < states.size(); index++) {
            Digest digest = RecordedWorkload.DIGESTS.get(index);
            List<State> history = workload.getAllStates(digest);
            List<State> allowed = lostMetadata ? history : List.of(history.getLast());
            if (store.isCustomerDamaged(digest)) {
                assertThat(allowed)
                        .map(State::header)
                        .contains(states.get(index).header());
            } else {
                assertThat(states.get(index)).isIn(allowed);
            }
            affectedCount += states.get(index).equals(history.getLast()) ? 0 : 1;
        }
        assertThat(affectedCount).isLessThanOrEqualTo(maxAffectedCount);
        boolean damaged = lostMetadata || affectedCount > 0;

        store.clearDamage();
        workload.purgeAndCheckErasure(store);
        simulation.awaitCallback(store::checkpoint);
        store = simulation.reopenAfterCrash();
        assertThat(store.isDamaged()).isFalse();
        assertThat(readStates(store)).isEqualTo(states);
        return damaged;
    }

    /** A damaged customer has its header and null for its records. */
    private static List<State> readStates(RecordStore store) {
        List<State> states = new ArrayList<>();
        for (Digest digest : RecordedWorkload.DIGESTS) {
            try {
                states.add(State.read(store, digest));
            } catch (DamagedCustomerException _) {
                states.add(new State(store.getHeader(digest), null));
            }
        }
        return states;
    }

    /** The simulated disk would otherwise keep the deleted file's bytes searchable. */
    private void zeroAndDeleteFile(String fileName) {
        Disk directory = simulation.openDirectory();
        try (DiskFile file = directory.openFile(fileName)) {
            file.writeZeros(0, file.getSizeBytes());
            file.sync();
        }
        directory.deleteFile(fileName);
        directory.syncDirectory();
    }
}
