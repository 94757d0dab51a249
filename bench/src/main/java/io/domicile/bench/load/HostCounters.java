package io.domicile.bench.load;

import io.domicile.protocol.DeviceNumbers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counters of this machine's kernel since its boot. Each is null if the kernel does not provide it.
 *
 * @param coreCount the cores of the machine, also those that this process may not use
 * @param stealSeconds the CPU time that the hypervisor withheld, summed over all cores
 * @param deviceBytes the bytes that anything wrote to the block devices of the data directories
 */
record HostCounters(
        long nanos,
        long coreCount,
        @Nullable Double stealSeconds,
        @Nullable Long deviceBytes) {
    /** USER_HZ, the unit of /proc/stat. */
    private static final double TICKS_PER_SECOND = 100;

    private static final int STEAL_FIELD_INDEX = 8;
    private static final int WRITTEN_SECTORS_FIELD_INDEX = 6;

    /** The unit of a block device's statistics, whatever its sector size is. */
    private static final int SECTOR_BYTES = 512;

    /** Reads the counters from {@code proc} and {@code sys} under {@code root}. */
    static HostCounters readCounters(Path root, List<Path> dataDirectories, long nanos) throws IOException {
        Long stealTicks = readField(root.resolve("proc/stat"), STEAL_FIELD_INDEX);
        return new HostCounters(
                nanos,
                stealTicks == null ? 0 : countCores(root),
                stealTicks == null ? null : stealTicks / TICKS_PER_SECOND,
                readDeviceBytes(root, dataDirectories));
    }

    @Nullable
    Double computeStealCoresSince(HostCounters start) {
        return stealSeconds == null || start.stealSeconds == null || nanos == start.nanos
                ? null
                : (stealSeconds - start.stealSeconds) * 1e9 / (nanos - start.nanos);
    }

    @Nullable
    Long computeDeviceBytesSince(HostCounters start) {
        return deviceBytes == null || start.deviceBytes == null ? null : deviceBytes - start.deviceBytes;
    }

    private static long countCores(Path root) throws IOException {
        return Files.readAllLines(root.resolve("proc/stat")).stream()
                .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
                .count();
    }

    private static @Nullable Long readDeviceBytes(Path root, List<Path> dataDirectories) throws IOException {
        Set<String> devices = new HashSet<>();
        for (Path directory : dataDirectories) {
            devices.add(DeviceNumbers.readDeviceNumber(directory));
        }
        long totalBytes = 0;
        for (String device : devices) {
            Long sectorCount =
                    readField(root.resolve("sys/dev/block/" + device + "/stat"), WRITTEN_SECTORS_FIELD_INDEX);
            if (sectorCount == null) {
                return null;
            }
            totalBytes += sectorCount * SECTOR_BYTES;
        }
        return devices.isEmpty() ? null : totalBytes;
    }

    private static @Nullable Long readField(Path file, int fieldIndex) throws IOException {
        return Files.exists(file)
                ? Long.valueOf(Files.readAllLines(file).getFirst().strip().split("\\s+", -1)[fieldIndex])
                : null;
    }
}
