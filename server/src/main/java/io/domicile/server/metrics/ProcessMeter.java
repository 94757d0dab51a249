package io.domicile.server.metrics;

import com.sun.management.ThreadMXBean;
import io.domicile.protocol.DeviceNumbers;
import io.domicile.protocol.wire.NodeCosts;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.StringTokenizer;

/** Reads what the JVM and the kernel count for this process and its data device. A missing figure is 0. */
public final class ProcessMeter {
    private static final Path PROCESS_IO = Path.of("/proc/self/io");
    private static final int IO_READ_BYTES_INDEX = 9;
    private static final int IO_WRITE_BYTES_INDEX = 11;
    private static final int DEVICE_READS_INDEX = 0;
    private static final int DEVICE_WRITES_INDEX = 4;
    private static final int SCHEDSTAT_WAIT_INDEX = 1;

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final Path deviceStatistics;
    private Map<String, Long> waitNanosByThread = Map.of();
    private long coreWaitNanos;

    public ProcessMeter(Path dataDirectory) throws IOException {
        deviceStatistics = Path.of("/sys/dev/block", DeviceNumbers.readDeviceNumber(dataDirectory), "stat");
    }

    public NodeCosts measureCosts() {
        Map<String, Long> current = new HashMap<>();
        for (String thread : Objects.requireNonNullElse(new File("/proc/self/task").list(), new String[0])) {
            long waitNanos = readField(Path.of("/proc/self/task", thread, "schedstat"), SCHEDSTAT_WAIT_INDEX);
            current.put(thread, waitNanos);
            coreWaitNanos += Math.max(0, waitNanos - waitNanosByThread.getOrDefault(thread, 0L));
        }
        waitNanosByThread = current;
        return NodeCosts.newBuilder()
                .setStartedAtMillis(ManagementFactory.getRuntimeMXBean().getStartTime())
                .setAllocatedBytes(threads.getTotalThreadAllocatedBytes())
                .setCoreWaitNanos(coreWaitNanos)
                .setReadBytes(readField(PROCESS_IO, IO_READ_BYTES_INDEX))
                .setWrittenBytes(readField(PROCESS_IO, IO_WRITE_BYTES_INDEX))
                .setDeviceReadCount(readField(deviceStatistics, DEVICE_READS_INDEX))
                .setDeviceWriteCount(readField(deviceStatistics, DEVICE_WRITES_INDEX))
                .build();
    }

    public static long readCoreWaitNanosOfCurrentThread() {
        return readField(Path.of("/proc/thread-self/schedstat"), SCHEDSTAT_WAIT_INDEX);
    }

    private static long readField(Path file, int fieldIndex) {
        try {
            StringTokenizer fields = new StringTokenizer(Files.readString(file));
            for (int index = 0; index < fieldIndex; index++) {
                fields.nextToken();
            }
            return Long.parseLong(fields.nextToken());
        } catch (IOException missing) {
            return 0;
        }
    }
}
