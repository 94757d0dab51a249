package io.domicile.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.DeviceNumbers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostCountersTest {
    @TempDir
    private Path root;

    @Test
    void spinsForFiveSecondsAfterHighSteal() {
        StealMonitor monitor = new StealMonitor();
        double[] stealSeconds = {100, 100.3, 101, 101, 101.2, 101.2, 101.2, 101.2};

        assertThat(IntStream.range(0, stealSeconds.length)
                        .filter(second -> monitor.shouldSpin(
                                new HostCounters(RunClock.toNanos(second - 3), 8, stealSeconds[second], null))))
                .containsExactly(2, 3, 4, 5, 6);
    }

    @Test
    void computesStealAndCountsSharedDeviceOnce() throws IOException {
        HostCounters start = readCounters(0, 1000, 64);
        HostCounters end = readCounters(10_000_000_000L, 1750, 80);
        assertThat(end.computeStealCoresSince(start)).isEqualTo(0.75);
        assertThat(end.computeDeviceBytesSince(start)).isEqualTo(16 * 512);
    }

    @Test
    void reportsNullInsteadOfZeroWithoutStatistics() throws IOException {
        HostCounters start = HostCounters.readCounters(root, List.of(root), 0);
        HostCounters end = HostCounters.readCounters(root, List.of(root), 1);
        assertThat(end.computeStealCoresSince(start)).isNull();
        assertThat(end.computeDeviceBytesSince(start)).isNull();
    }

    @Test
    void decodesDeviceNumberAsKernelListsIt() throws IOException {
        assertThat(Files.readString(Path.of("/proc/self/mountinfo")))
                .contains(" " + DeviceNumbers.readDeviceNumber(Path.of("/proc")) + " / /proc ");
    }

    private HostCounters readCounters(long nanos, long stealTicks, long sectorCount) throws IOException {
        Path device = Files.createDirectories(root.resolve("sys/dev/block/" + DeviceNumbers.readDeviceNumber(root)));
        Path proc = Files.createDirectories(root.resolve("proc"));
        Files.writeString(
                proc.resolve("stat"), "cpu  1 2 3 4 5 6 7 " + stealTicks + " 9 10\ncpu0 1 2 3 4 5 6 7 8 9 10\n");
        Files.writeString(device.resolve("stat"), "    1    2    3    4    5    6 " + sectorCount + "    8    9\n");
        return HostCounters.readCounters(root, List.of(root, proc), nanos);
    }
}
