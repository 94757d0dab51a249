package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.segment.SegmentScanner.Finding;
import io.domicile.storage.segment.SegmentScanner.UnattributedRange;
import io.domicile.storage.segment.format.Segment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SegmentScannerTest {
    private static final Digest CUSTOMER = createDigest(1);

    private final SimulatedStore simulation = new SimulatedStore(1, SimulatedStore.TINY_SETTINGS);
    private final Disk directory = simulation.openDirectory();
    private final RecordStore store = simulation.openStore();

    @BeforeEach
    void storeCustomer() {
        store.apply(CUSTOMER, createHeader(1, 0), false, List.of(createRecord("key", "v".repeat(100))));
        simulation.awaitCallback(store::checkpoint);
    }

    @Test
    void findsDeadRecordDataUntilItIsPurged() {
        store.apply(CUSTOMER, createHeader(2, 1), true, List.of());
        simulation.awaitCallback(store::checkpoint);
        assertThat(scanDirectory().findings())
                .containsExactly(new Finding(CUSTOMER, 0, true), new Finding(CUSTOMER, 1, false));

        simulation.awaitCallback(store::purge);

        SegmentScanner.Report report = scanDirectory();
        assertThat(report.findings()).containsExactly(new Finding(CUSTOMER, 0, false), new Finding(CUSTOMER, 1, false));
        assertThat(report.unattributedBytes()).isZero();
        assertThat(report.scannedBytes()).isEqualTo(simulation.disk.getUsedBytes());
    }

    @Test
    void findsExtentThatNoFooterLists() {
        ByteBuffer copy = ByteBuffer.allocate(512);
        try (DiskFile file = directory.openFile("segment-0")) {
            file.read(Segment.HEADER_BYTES, copy);
        }
        store.apply(CUSTOMER, createHeader(2, 1), true, List.of());
        simulation.awaitCallback(store::purge);

        writeBytes("segment-0", 1024, copy.array());

        assertThat(scanDirectory().findings()).contains(new Finding(CUSTOMER, 0, true));
    }

    @Test
    void reportsBytesInUnusedSpaceInsideBlocksAndInOtherFiles() {
        writeBytes("segment-0", 1024, "planted contents".getBytes(UTF_8));
        writeBytes("segment-0", 128, "planted".getBytes(UTF_8));
        writeBytes("other", 0, "planted".getBytes(UTF_8));

        assertThat(scanDirectory().unattributedRanges())
                .contains(new UnattributedRange("other", 0, 7), new UnattributedRange("segment-0", 1024, 16))
                .anyMatch(range -> range.offset() <= 128 && range.offset() + range.lengthBytes() > 128);
    }

    @Test
    void attributesNothingInRandomBytes() {
        byte[] bytes = new byte[100_003];
        new SplittableRandom(1).nextBytes(bytes);
        writeBytes("other", 0, bytes);

        SegmentScanner.Report report = scanDirectory();

        assertThat(report.findings()).containsExactly(new Finding(CUSTOMER, 0, true));
        assertThat(report.unattributedBytes()).isEqualTo(bytes.length);
    }

    private SegmentScanner.Report scanDirectory() {
        return SegmentScanner.scanDirectory(directory);
    }

    private void writeBytes(String fileName, int offset, byte[] bytes) {
        directory.allocateFile(fileName, offset + bytes.length);
        try (DiskFile file = directory.openFile(fileName)) {
            file.write(offset, ByteBuffer.wrap(bytes));
        }
    }
}
