package io.domicile.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogScannerTest {
    private static final LogSettings SETTINGS = new LogSettings(64, 128, 1024, 1024, 1024, 4096);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedDisk device = new SimulatedDisk(1, scheduler, SimulatedDisk.Settings.DEFAULT);
    private final Disk disk = device.openDirectory("log", Runnable::run, error -> {
        throw new AssertionError(error);
    });
    private final List<ByteString> writtenRecords = new ArrayList<>();
    private ScanResult scan;

    @BeforeEach
    void writeLog() {
        SegmentedLog.format(disk, SETTINGS);
        try (SegmentedLog log = SegmentedLog.open(disk, SETTINGS)) {
            log.replay(_ -> {});
            for (int index = 0; index < 6; index++) {
                writtenRecords.add(ByteString.copyFromUtf8(("record-" + index).repeat(1 + 10 * index)));
                log.append(Slice.copyOf(writtenRecords.getLast()));
                while (log.getDurablePosition() < log.getLastPosition()) {
                    log.flush();
                    scheduler.runUntilIdle();
                }
            }
        }
    }

    @Test
    void findsRecordsAcrossSegmentsWithoutManifest() {
        scanDirectory();
        assertThat(scan.listedRecordCount).isEqualTo(writtenRecords.size());
        disk.deleteFile("manifest-0");
        disk.deleteFile("manifest-1");

        assertThat(scanDirectory()).isEqualTo(device.getUsedBytes());
        assertThat(scan.records).isEqualTo(writtenRecords);
        assertThat(scan.listedRecordCount).isZero();
        assertThat(scan.unattributedBytes).isZero();
    }

    @Test
    void reportsEveryFlippedBitAsUnattributed() {
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        scanDirectory();
        assertThat(scan.unattributedBytes).isZero();
        for (String path : device.listPaths()) {
            for (int offset = 0; offset < device.getFileSizeBytes(path); offset += 7) {
                device.corruptBit(path, offset);
                scanDirectory();
                assertThat(scan.unattributedBytes).as("%s at %d", path, offset).isPositive();
                assertThat(scan.records).hasSizeGreaterThanOrEqualTo(writtenRecords.size() - 1);
                device.restoreSnapshot(snapshot);
            }
        }
    }

    private long scanDirectory() {
        scan = ScanResult.scanLog(device.openDirectory("log", Runnable::run, _ -> {}), SETTINGS);
        return scan.scannedBytes;
    }
}
