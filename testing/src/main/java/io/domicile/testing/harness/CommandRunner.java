package io.domicile.testing.harness;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.domicile.cli.Main;
import io.domicile.cli.console.Console;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code domicile} commands on one cluster directory, inside this process. */
record CommandRunner(Path clusterDirectory) {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** The exit code and the standard streams of a command with {@code --output json}. */
    record Result(int exitCode, String stdout, String stderr) {
        JsonNode parseOutput() throws IOException {
            return MAPPER.readTree(stdout);
        }
    }

    Result runCommand(String... arguments) {
        List<String> allArguments = new ArrayList<>(List.of(arguments));
        allArguments.addAll(List.of("--dir", clusterDirectory.toString(), "--output", "json"));
        ByteArrayOutputStream stdout = new ByteArrayOutputStream();
        ByteArrayOutputStream stderr = new ByteArrayOutputStream();
        int exitCode = Main.runCommand(
                new Console(
                        InputStream.nullInputStream(),
                        new PrintStream(stdout, true, StandardCharsets.UTF_8),
                        new PrintStream(stderr, true, StandardCharsets.UTF_8)),
                allArguments.toArray(String[]::new));
        return new Result(exitCode, stdout.toString(StandardCharsets.UTF_8), stderr.toString(StandardCharsets.UTF_8));
    }

    /** Repeats a command until it succeeds, and throws after {@link FaultTest#RECOVERY_TIMEOUT}. */
    JsonNode runUntilSuccess(String... arguments) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            Result result = runCommand(arguments);
            // A repetition could hide a quarantine that ends by itself. The caller checks the listed customers.
            if (result.exitCode() == 0 || result.stderr().contains("customers_quarantined")) {
                return result.parseOutput();
            }
            if (System.nanoTime() - startNanos > FaultTest.RECOVERY_TIMEOUT.toNanos()) {
                throw new IllegalStateException("'" + String.join(" ", arguments) + "' failed: " + result.stderr());
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }
}
