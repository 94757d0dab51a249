package io.domicile.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogCoverageTest {
    private static final LogSettings SETTINGS = new LogSettings(64, 128, 1024, 1024, 1024, 4096);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final Disk disk = new SimulatedDisk(1, scheduler, SimulatedDisk.Settings.DEFAULT)
            .openDirectory("log", Runnable::run, error -> {
                throw new AssertionError(error);
            });

    /** The bases are those of a bootstrap, a merge, and a mark before and after its truncation. */
    @ParameterizedTest
    @CsvSource({"0, false, false, false", "7, false, false, true", "7, true, false, false", "7, true, true, true"})
    void dependsOnStoreAfterMergeOrTruncation(long baseIndex, boolean isInitial, boolean truncates, boolean expected) {
        SegmentedLog.format(disk, SETTINGS);
        try (SegmentedLog log = SegmentedLog.open(disk, SETTINGS)) {
            log.replay(_ -> {});
            log.append(
                    Slice.copyOf(LogRecord.newBuilder().setPartition(1).build().toByteString()));
            long position = log.roll();
            log.append(Slice.copyOf(LogRecord.newBuilder()
                    .setBase(LogBase.newBuilder().setIndex(baseIndex).setInitial(isInitial))
                    .build()
                    .toByteString()));
            if (truncates) {
                log.truncate(position, () -> {});
            }
            for (int step = 0; step < 20; step++) {
                log.flush();
                scheduler.runUntilIdle();
            }
        }

        assertThat(LogCoverage.dependsOnStore(disk, SETTINGS, 0)).isEqualTo(expected);
    }
}
