package io.domicile.comparison.driver;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Loads a store, warms it up, measures it and prints one row. Options are system properties, {@code kv.NAME}. */
public final class Driver {
    private static final int KEY_COUNT = 500_000;

    private Driver() {}

    public static String getOption(String name) {
        return Objects.requireNonNull(System.getProperty("kv." + name), "system property kv." + name + " is not set");
    }

    public static int getIntegerOption(String name) {
        return Integer.parseInt(getOption(name));
    }

    /** Prints the columns that {@code bin/compare} names in its header, and closes {@code store}. */
    public static void measureStore(KeyValueStore store) throws InterruptedException {
        try (store) {
            List<ProcessHandle> servers = Arrays.stream(getOption("server_pids").split(" "))
                    .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                    .toList();
            List<ProcessHandle> driver = List.of(ProcessHandle.current());
            ClosedLoop loop = new ClosedLoop(store, KEY_COUNT, getIntegerOption("concurrency"));
            loop.loadKeys();
            loop.runMix(Duration.ofSeconds(getIntegerOption("warmup_seconds")));

            double serverStartSeconds = sumCpuSeconds(servers);
            double driverStartSeconds = sumCpuSeconds(driver);
            long startNanos = System.nanoTime();
            ClosedLoop.Latencies latencies = loop.runMix(Duration.ofSeconds(getIntegerOption("duration_seconds")));
            double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
            double serverCpuSeconds = sumCpuSeconds(servers) - serverStartSeconds;
            double driverCpuSeconds = sumCpuSeconds(driver) - driverStartSeconds;

            long operationCount =
                    latencies.gets().getTotalCount() + latencies.puts().getTotalCount();
            System.out.printf(
                    Locale.ROOT,
                    "%9.0f %9.0f %7.2f %7.2f %8.1f %8.1f %8.1f %8.1f  %s%n",
                    operationCount / elapsedSeconds,
                    operationCount / serverCpuSeconds,
                    serverCpuSeconds / elapsedSeconds,
                    driverCpuSeconds / elapsedSeconds,
                    latencies.gets().getValueAtPercentile(50) / 1e3,
                    latencies.gets().getValueAtPercentile(99) / 1e3,
                    latencies.puts().getValueAtPercentile(50) / 1e3,
                    latencies.puts().getValueAtPercentile(99) / 1e3,
                    getOption("label"));
        }
    }

    /** Returns the user and system CPU time of all threads of {@code processes}. */
    private static double sumCpuSeconds(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToDouble(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9)
                .sum();
    }
}
