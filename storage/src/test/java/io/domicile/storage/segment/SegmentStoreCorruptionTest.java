package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.RecordedWorkload.State;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentStoreCorruptionTest {
    /** Coprime with the alignment, so that the flips reach every field of the formats. */
    private static final int STRIDE_BYTES = 7;

    private final SimulatedStore simulation = new SimulatedStore(1, SimulatedStore.TINY_SETTINGS);
    private final SimulatedDisk disk = simulation.disk;
    private final RecordedWorkload workload = new RecordedWorkload(simulation, 1);

    @Test
    void flippedBitNeverYieldsWrongAnswer() {
        workload.run(simulation.openStore());
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        int damagedCount = 0;
        for (String path : disk.listPaths()) {
            disk.restoreSnapshot(snapshot);
            int sizeBytes = disk.getFileSizeBytes(path);
            for (int offset = 0; offset < sizeBytes; offset += STRIDE_BYTES) {
                disk.restoreSnapshot(snapshot);
                disk.corruptBit(path, offset);
                damagedCount += checkRecovery(1) ? 1 : 0;
            }
        }
        assertThat(damagedCount).isGreaterThan(500);
    }

    @Test
    void missingFileNeverYieldsWrongAnswer() {
        workload.run(simulation.openStore());
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        int damagedCount = 0;
        for (String fileName : simulation.openDirectory().listFiles()) {
            disk.restoreSnapshot(snapshot);
            zeroAndDeleteFile(fileName);
            damagedCount += checkRecovery(RecordedWorkload.DIGESTS.size()) ? 1 : 0;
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
    void damageLastsUntilCheckpointAfterClearDamage() {
        RecordStore corrupt = simulation.openStore();
        corrupt.apply(createDigest(1), createHeader(1, 0), false, List.of(createRecord("key", "secret".repeat(20))));
        corrupt.apply(createDigest(2), createHeader(1, 0), false, List.of(createRecord("key", "intact")));
        simulation.awaitCallback(corrupt::checkpoint);
        disk.corruptBit("store/segment-0", 120);
        assertThatThrownBy(() -> readRecords(corrupt, createDigest(1)))
                .isInstanceOf(CorruptDataException.class)
                .hasMessage("Corrupt block near offset 16 of segment-0");

        RecordStore store = simulation.reopenAfterCrash();
        simulation.awaitCallback(store::purge);
        assertThat(disk.containsBytes("secret".getBytes(UTF_8))).isFalse();
        store.clearDamage();
        assertThat(store.isDamaged()).isTrue();
        store = simulation.reopenAfterCrash();
        assertThat(store.isDamaged()).isTrue();
        store.clearDamage();
        simulation.awaitCallback(store::checkpoint);
        assertThat(store.isDamaged()).isFalse();

        store = simulation.reopenAfterCrash();
        assertThat(store.isDamaged()).isFalse();
        assertThat(store.getHeader(createDigest(1))).isNull();
        assertThat(readRecords(store, createDigest(2))).containsExactly(createRecord("key", "intact"));
    }

    @Test
    void refusesOtherFormatVersion() {
        workload.run(simulation.openStore());
        byte[] manifest = Manifest.EMPTY.encode();
        ByteBuffer.wrap(manifest).putInt(12, 2).putInt(4, Bytes.computeChecksum(manifest, 8, manifest.length));
        try (DiskFile file = simulation.openDirectory().openFile("manifest-a")) {
            file.write(0, ByteBuffer.wrap(manifest));
            file.sync();
        }

        assertThatThrownBy(simulation::reopenAfterCrash).hasMessageContaining("format version 2");
    }

    /** Opens the store as a node would, restarting on corruption, and returns whether it reported damage. */
    private boolean checkRecovery(int maxAffectedCount) {
        RecordStore store = simulation.openStore();
        try {
            readStates(store);
        } catch (CorruptDataException _) {
            store = simulation.reopenAfterCrash();
            assertThat(store.isDamaged()).isTrue();
        }
        boolean damaged = store.isDamaged();
        List<State> states = readStates(store);
        int affectedCount = 0;
        for (int index = 0; index < states.size(); index++) {
            List<State> history = workload.getAllStates(RecordedWorkload.DIGESTS.get(index));
            assertThat(states.get(index)).isIn(history);
            affectedCount += states.get(index).equals(history.getLast()) ? 0 : 1;
        }
        assertThat(affectedCount).isLessThanOrEqualTo(damaged ? maxAffectedCount : 0);

        store.clearDamage();
        workload.purgeAndCheckErasure(store);
        simulation.awaitCallback(store::checkpoint);
        store = simulation.reopenAfterCrash();
        assertThat(store.isDamaged()).isFalse();
        assertThat(readStates(store)).isEqualTo(states);
        return damaged;
    }

    private static List<State> readStates(RecordStore store) {
        return RecordedWorkload.DIGESTS.stream()
                .map(digest -> State.read(store, digest))
                .toList();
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
