package io.domicile.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens logs of earlier formats, and continues them in the current one. */
class LogUpgradeTest {
    private static final LogSettings SETTINGS = new LogSettings(64, 128, 1024, 0, 0, 8192);
    private static final int FRAME_COUNT = 11;
    private static final String CONTENTS = "<legacy>";

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedDisk device = new SimulatedDisk(1, scheduler, SimulatedDisk.Settings.DEFAULT);
    private SegmentedLog log;

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void crashAtEveryMutationOfTheFirstOpenKeepsAllRecords(int formatVersion) {
        boolean crashed = true;
        for (int crashIndex = 0; crashed; crashIndex++) {
            List<ByteString> records = writeLegacyLog(formatVersion);
            device.armCrashPointIncludingForeground(crashIndex, () -> {});
            try {
                SegmentedLog.open(openDirectory(), SETTINGS);
                crashed = false;
            } catch (SimulatedDisk.CrashPoint _) {
                // The next open recovers from it.
            }

            assertThat(reopenLog()).isEqualTo(records);
            records.add(commitRecord());
            assertThat(reopenLog()).isEqualTo(records);
            assertThat(log.isDamaged()).isFalse();
            ScanResult scan = ScanResult.scanLog(openDirectory(), SETTINGS);
            assertThat(scan.records).isEqualTo(records);
            assertThat(scan.unattributedBytes).isZero();
        }
    }

    @Test
    void firstTruncationZeroesLegacyRecords() {
        writeLegacyLog(3);
        reopenLog();
        assertThat(log.takeRecoveredOwners()).isEmpty();
        long position = log.roll();
        ByteString record = commitRecord();

        log.truncate(position, () -> {});
        flushUntilIdle();

        assertThat(device.containsBytes(CONTENTS.getBytes(UTF_8))).isFalse();
        assertThat(reopenLog()).containsExactly(record);
        assertThat(log.isDamaged()).isFalse();
    }

    @Test
    void logContinuesAfterDamageOfLegacyRecords() {
        List<ByteString> records = writeLegacyLog(3);
        reopenLog();
        commitRecord();
        device.corruptBit("log/" + SegmentFiles.getFileName(0), SETTINGS.blockBytes());

        assertThat(reopenLog()).containsExactly(records.getFirst());
        assertThat(log.isDamaged()).isTrue();
        ByteString record = commitRecord();
        assertThat(reopenLog()).containsExactly(records.getFirst(), record);
    }

    @Test
    void onlyFormatsBefore5LackCommitNumbers() {
        List<ByteString> records = writeLegacyLog(3);
        assertThat(SharedLog.lacksCommitNumbers(openDirectory(), SETTINGS)).isTrue();
        reopenLog();
        records.add(commitRecord());
        for (String name : List.of("manifest-0", "manifest-1")) {
            ByteBuffer manifest = readManifest(name).putInt(4, 5);
            writeFile(name, manifest.putInt(60, computeChecksum(manifest.slice(0, 60))));
        }

        assertThat(SharedLog.lacksCommitNumbers(openDirectory(), SETTINGS)).isFalse();
        assertThat(reopenLog()).isEqualTo(records);
        assertThat(log.isDamaged()).isFalse();
        assertThat(readManifest("manifest-0").getInt(4)).isEqualTo(ManifestFiles.FORMAT_VERSION);
        assertThat(readManifest("manifest-1").getInt(4)).isEqualTo(ManifestFiles.FORMAT_VERSION);
    }

    private ByteBuffer readManifest(String name) {
        ByteBuffer manifest = ByteBuffer.allocate(64);
        try (DiskFile file = openDirectory().openFile(name)) {
            file.readFromDevice(0, manifest);
        }
        return manifest.clear();
    }

    /** Writes frames of one record and one block each, and the second sector of a torn one. Returns the records. */
    private List<ByteString> writeLegacyLog(int formatVersion) {
        device.wipe();
        List<ByteString> records = new ArrayList<>();
        ByteBuffer bytes = ByteBuffer.allocate(2 * SETTINGS.segmentBytes());
        for (int index = 0; index < FRAME_COUNT; index++) {
            byte[] record = ("record-" + index).getBytes(UTF_8);
            byte[] contents = CONTENTS.getBytes(UTF_8);
            records.add(ByteString.copyFrom(record).concat(ByteString.copyFrom(contents)));
            int offset = index * SETTINGS.blockBytes();
            bytes.position(offset + Sectors.LEGACY_HEADER_BYTES)
                    .putLong(index + 1)
                    .putInt(3 * Integer.BYTES + record.length + contents.length)
                    .putInt(Integer.MIN_VALUE | record.length)
                    .put(record)
                    .putInt(contents.length)
                    .putInt(computeChecksum(ByteBuffer.wrap(contents)))
                    .put(contents);
            writeSectorHeader(bytes, offset, 1);
            writeSectorHeader(bytes, offset + SETTINGS.sectorBytes(), 2);
        }
        writeSectorHeader(bytes, FRAME_COUNT * SETTINGS.blockBytes() + SETTINGS.sectorBytes(), 2);
        for (int offset = 0; offset < bytes.capacity(); offset += SETTINGS.segmentBytes()) {
            writeFile(SegmentFiles.getFileName(offset), bytes.slice(offset, SETTINGS.segmentBytes()));
        }

        ByteBuffer manifest = ByteBuffer.allocate(64)
                .put("DMWL".getBytes(UTF_8))
                .putInt(formatVersion)
                .putInt(SETTINGS.sectorBytes())
                .putInt(SETTINGS.blockBytes())
                .putInt(SETTINGS.segmentBytes())
                .putLong(1)
                .putLong(0)
                .putLong(1)
                .putLong(bytes.capacity());
        manifest.putInt(60, computeChecksum(manifest.slice(0, 60)));
        writeFile("manifest-0", manifest.clear());
        writeFile("manifest-1", manifest.clear());
        openDirectory().syncDirectory();
        return records;
    }

    private static void writeSectorHeader(ByteBuffer bytes, int offset, int ordinal) {
        bytes.putInt(offset + Integer.BYTES, ordinal);
        int checksum = computeChecksum(bytes.slice(offset + Integer.BYTES, SETTINGS.sectorBytes() - Integer.BYTES));
        bytes.putInt(offset, checksum ^ offset);
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private void writeFile(String name, ByteBuffer bytes) {
        openDirectory().allocateFile(name, bytes.remaining());
        try (DiskFile file = openDirectory().openFile(name)) {
            file.write(0, bytes);
            file.sync();
        }
    }

    private ByteString commitRecord() {
        ByteString record = ByteString.copyFromUtf8("new-" + log.getLastPosition());
        log.append(Slice.copyOf(record));
        flushUntilIdle();
        return record;
    }

    private void flushUntilIdle() {
        do {
            log.flush();
        } while (scheduler.runNextEvent());
    }

    private List<ByteString> reopenLog() {
        device.crash();
        log = SegmentedLog.open(openDirectory(), SETTINGS);
        List<ByteString> replayed = new ArrayList<>();
        log.replay(replayed::add);
        return replayed;
    }

    private Disk openDirectory() {
        return device.openDirectory("log", Runnable::run, failure -> {
            throw new AssertionError(failure);
        });
    }
}
