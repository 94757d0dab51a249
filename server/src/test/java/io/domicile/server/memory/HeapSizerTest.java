package io.domicile.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizerTest {
    private static final int LIVE_BYTES = 320 << 20;
    private static final int STAT_BLOCK_BYTES = 512;

    @ParameterizedTest
    @CsvSource({"40, 1, 178", "400, 30, 1100", "400, 900, 1780", "4000, 900, 9000"})
    void addsBoundedFreeSpaceForTheAllocationRate(long liveMib, long mibPerSecond, long expectedMib) {
        assertThat(HeapSizer.computeTargetBytes(liveMib << 20, mibPerSecond << 20))
                .isEqualTo(expectedMib << 20);
    }

    @Test
    void growsTheHeapOfAnIdleProcessAndKeepsItsContents() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../bin/jvm.options",
                        "@../bin/collector.options",
                        "-Xms64m",
                        "-Xmx2g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        IdleProcess.class.getName())
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(process.inputReader().lines()).contains("intact true, bounded true");
        } finally {
            process.destroyForcibly();
        }
    }

    /** Allocates its live data and nothing else. */
    static final class IdleProcess {
        private IdleProcess() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            byte[] live = new byte[LIVE_BYTES];
            new SplittableRandom(1).nextBytes(live);
            int hashCode = Arrays.hashCode(live);
            System.gc();
            HeapSizer.startSizing(Path.of("absent"), CompletableFuture.allOf());
            while (readHeapFileBytes() < HeapSizer.computeTargetBytes(LIVE_BYTES, 0)) {
                Thread.sleep(10);
            }
            System.out.println(
                    "intact " + (Arrays.hashCode(live) == hashCode) + ", bounded " + (readHeapFileBytes() < 1L << 30));
        }

        /** Returns the memory that the heap's file occupies. The JDK does not report a file's allocated blocks. */
        private static long readHeapFileBytes() throws IOException {
            Process process = new ProcessBuilder(
                            "find",
                            "/proc/" + ProcessHandle.current().pid() + "/fd",
                            "-lname",
                            "/memfd:java_heap*",
                            "-exec",
                            "stat",
                            "-L",
                            "-c",
                            "%b",
                            "{}",
                            ";")
                    .start();
            try (BufferedReader output = process.inputReader()) {
                return Long.parseLong(output.readLine()) * STAT_BLOCK_BYTES;
            }
        }
    }
}
