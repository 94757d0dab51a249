package io.domicile.storage.wal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SectorHeadersTest {
    /** A segment with a higher number than the one in which its sectors were written is a recycled one. */
    @ParameterizedTest
    @ValueSource(longs = {0, 5})
    void joinsContentsThatSpanSectorsAndBlocks(long segmentNumber) {
        LogSettings settings = new LogSettings(512, 4096, LogSettings.DEFAULT.segmentBytes(), 0, 0, 0);
        String contents = IntStream.range(0, 5000).mapToObj(Integer::toString).collect(Collectors.joining());
        ManualScheduler scheduler = new ManualScheduler();
        SimulatedDisk device = new SimulatedDisk(1, scheduler, SimulatedDisk.Settings.DEFAULT);
        Disk disk = device.openDirectory("log", Runnable::run, failure -> {
            throw new AssertionError(failure);
        });
        SegmentedLog.format(disk, settings);
        try (SegmentedLog log = SegmentedLog.open(disk, settings)) {
            new LoggedRecord("record", new Digest(1, 1), 0, contents).appendTo(log);
            do {
                log.flush();
            } while (scheduler.runNextEvent());
        }
        byte[] bytes = device.copyRawBytes("log/" + SegmentFiles.getFileName(0));

        int length =
                SectorHeaders.removeHeaders(bytes, 0, 2 * contents.length(), segmentNumber * settings.segmentBytes());

        assertThat(new String(bytes, 0, length, ISO_8859_1)).contains(contents);
    }
}
