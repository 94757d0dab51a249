package io.domicile.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class RecycledSegmentTest {
    private static final int BLOCK_BYTES = 4096;
    private static final int SEGMENT_BYTES = 8 * BLOCK_BYTES;

    @Test
    void unreadableBlockIsAMediaErrorAndNoOutage() {
        SimulatedDisk disk = new SimulatedDisk(1, new ManualScheduler(), SimulatedDisk.Settings.DEFAULT);
        ByteBuffer blocks = ByteBuffer.allocate(2 * BLOCK_BYTES);
        try (SegmentFiles files = new SegmentFiles(
                disk.openDirectory("log", Runnable::run, _ -> {}),
                new LogSettings(512, BLOCK_BYTES, SEGMENT_BYTES, SEGMENT_BYTES, SEGMENT_BYTES, 4L * SEGMENT_BYTES))) {
            files.allocateSegment(0);
            files.recycleSegment(0, SEGMENT_BYTES);
            disk.makeSectorUnreadable("log/" + SegmentFiles.getFileName(SEGMENT_BYTES), BLOCK_BYTES);

            files.read(SEGMENT_BYTES, blocks);
        }

        assertThat(blocks.get(0)).isZero();
        assertThat(blocks.get(BLOCK_BYTES)).isEqualTo(Sectors.UNREADABLE_BYTE);
    }
}
