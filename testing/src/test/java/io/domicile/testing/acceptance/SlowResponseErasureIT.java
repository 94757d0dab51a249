package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.harness.Marker;
import io.domicile.testing.harness.MarkerScanner;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An erasure reaches the records in a response that an HTTP caller reads at 1 Mbit/s. */
class SlowResponseErasureIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static final Marker VALUE = new Marker(1, Marker.Field.VALUE);
    private static final String READS = """
            {"operations": [{"op": "get", "key": "large"}, {"op": "get", "key": "large"}]}""";

    @TempDir
    private Path directory;

    @Test
    void heapHasNoValueAtDone() throws IOException {
        Curl curl = new Curl(CLUSTER, "eu-1", "admin");
        curl.createCustomer("eu:ada");
        // JSON spells a tab with two bytes, so the response takes more than two minutes.
        String value = VALUE.getText() + "\t".repeat(4_000_000);
        curl.putRecord("eu:ada", "large", "@" + Files.writeString(directory.resolve("value"), value));
        File body = directory.resolve("body").toFile();
        Process download = new ProcessBuilder(curl.createCommand(
                        "POST",
                        "eu:ada/transactions",
                        "--data",
                        READS,
                        "--limit-rate",
                        "125k",
                        "--max-time",
                        "600",
                        "--retry",
                        "20",
                        "--fail",
                        "--output",
                        body.getPath()))
                .start();
        try {
            ClusterExtension.waitUntil("the response has begun", () -> body.length() > 0);

            CLUSTER.runUntilSuccess("customer erase eu:ada --wait");

            assertThat(hasValueInHeap())
                    .as("the gateway's heap has the value at done")
                    .isFalse();
        } finally {
            download.destroyForcibly();
        }
    }

    private boolean hasValueInHeap() throws IOException {
        Path dumpDirectory = Files.createDirectory(directory.resolve("dump"));
        Path dump = dumpDirectory.resolve("heap.hprof");
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        CommandResult.runCommand(
                        List.of(jcmd.toString(), CLUSTER.getNodeField("eu-1", "pid"), "GC.heap_dump", dump.toString()))
                .requireSuccess();
        assertThat(dump).isNotEmptyFile();
        return MarkerScanner.scanDirectory(dumpDirectory).values().stream()
                .anyMatch(markers -> markers.contains(VALUE));
    }
}
