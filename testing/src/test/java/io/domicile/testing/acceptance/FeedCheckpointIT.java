package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.FeedStart;
import io.domicile.client.Operation;
import io.domicile.client.internal.FeedCollector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code feed read --checkpoint} advances only with the events that its output has. */
class FeedCheckpointIT {
    private static final int RETENTION_SECONDS = 4;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    @Test
    void periodicReaderHasTheRecordsOfBusyCustomers() throws IOException, InterruptedException {
        CLUSTER.runCommand("feed", "enable", "--region=eu-1", "--retention=" + RETENTION_SECONDS)
                .requireSuccess();
        List<String> customerIds = List.of("eu:busy-0", "eu:busy-1", "eu:busy-2", "eu:busy-3");
        Map<String, Set<String>> keysByDigest = new HashMap<>();
        AtomicBoolean isStopped = new AtomicBoolean();
        try (DomicileClient client = CLUSTER.openClient("eu-1");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (String customerId : customerIds) {
                    client.asBlocking().createCustomer(customerId, "eu-1");
                    client.asBlocking().transact(customerId, List.of(Operation.add("balance", 1)));
                    executor.execute(() -> {
                        while (!isStopped.get()) {
                            client.transact(customerId, List.of(Operation.add("balance", 1)))
                                    .handle((_, _) -> null)
                                    .join();
                        }
                    });
                }
                for (int run = 0; run < 3; run++) {
                    Thread.sleep(run == 0 ? 0 : 2_000 * RETENTION_SECONDS);
                    applyEvents(
                            CLUSTER.runCommand(
                                            "feed",
                                            "read",
                                            "--region=eu-1",
                                            "--accept-gaps",
                                            "--checkpoint=" + directory.resolve("feed.json"))
                                    .requireSuccess()
                                    .stdout(),
                            keysByDigest);

                    assertThat(keysByDigest.values())
                            .as("run %d", run)
                            .hasSameSizeAs(customerIds)
                            .containsOnly(Set.of("balance"));
                }
            } finally {
                isStopped.set(true);
            }
        }
    }

    @Test
    void syncsTheOutputBeforeEachCheckpoint() throws IOException {
        assumeTrue(
                CommandResult.runCommand(List.of("sh", "-c", "command -v strace"))
                                .exitCode()
                        == 0,
                "needs strace");
        CLUSTER.runCommand("feed", "enable", "--region=us-1").requireSuccess();
        new Curl(CLUSTER, "us-1", "app").createCustomer("us:synced");
        Path trace = directory.resolve("trace");

        appendEvents("us-1", "strace", "-f", "-qq", "-o", trace.toString(), "-e", "trace=write,fsync,rename");

        boolean hasUnsyncedEvents = false;
        int coveringCheckpointCount = 0;
        boolean hasEvents = false;
        for (String call : Files.readAllLines(trace)) {
            if (call.contains(" write(1, \"{")) {
                hasEvents = true;
                hasUnsyncedEvents = true;
            } else if (call.matches(".* fsync\\(1\\b.*")) {
                hasUnsyncedEvents = false;
            } else if (call.contains(" rename(") && call.contains("feed.json")) {
                assertThat(hasUnsyncedEvents).as("unsynced events at %s", call).isFalse();
                coveringCheckpointCount += hasEvents ? 1 : 0;
            }
        }
        assertThat(coveringCheckpointCount).isPositive();
    }

    @Test
    void resumesOnANewLineAfterATornOne() throws IOException {
        CLUSTER.runCommand("feed", "enable", "--region=br-1").requireSuccess();
        Curl app = new Curl(CLUSTER, "br-1", "app");
        app.createCustomer("br:torn");
        Path output = appendEvents("br-1");
        app.putRecord("br:torn", "payment", "1");
        Files.writeString(output, "{\"type\":\"cha", StandardOpenOption.APPEND);

        appendEvents("br-1");

        assertThat(ClusterExtension.MAPPER
                        .readTree(Files.readAllLines(output).getLast())
                        .at("/mutations/0/key")
                        .asText())
                .isEqualTo("payment");
    }

    /** An idle range answers after 1 s, so a reader that took turns would need that per range for each page of the busy one. */
    @Test
    void idleRangesDoNotDelayBusyRange() throws IOException, InterruptedException {
        CLUSTER.runCommand("feed", "enable", "--region=us-1").requireSuccess();
        int pageCount = 40;
        Path checkpoint = directory.resolve("feed.json");
        try (DomicileClient client = CLUSTER.openClient("us-1", "admin")) {
            List<String> cursors = client.asBlocking()
                    .openFeed(FeedStart.NOW, client.getTopology().partitionCount());
            assertThat(cursors).hasSizeGreaterThan(3);
            ClusterExtension.MAPPER.writeValue(checkpoint.toFile(), Map.of("format_version", 1, "cursors", cursors));
            client.asBlocking().createCustomer("us:large", "us-1");
            for (int index = 1; index <= pageCount; index++) {
                client.asBlocking()
                        .put("us:large", "document-" + index, Contents.copyOf(new byte[FeedCollector.PAGE_BYTES]));
            }
            Process reader = new ProcessBuilder(
                            System.getProperty("domicile.home") + "/bin/domicile",
                            "feed",
                            "read",
                            "--follow",
                            "--region=us-1",
                            "--dir=" + CLUSTER.getDirectory(),
                            "--checkpoint=" + checkpoint)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            try {
                assertThat(CompletableFuture.supplyAsync(() -> reader.inputReader()
                                .lines()
                                .anyMatch(line -> line.contains("\"document-" + pageCount + "\""))))
                        .succeedsWithin(Duration.ofSeconds(60))
                        .isEqualTo(true);
            } finally {
                reader.destroyForcibly().waitFor();
                CLUSTER.runCommand("customer", "erase", "us:large", "--wait").requireSuccess();
            }
        }
    }

    /** Runs {@code feed read >> FILE} as an argument of {@code wrapper}, and returns that file. */
    private Path appendEvents(String region, String... wrapper) {
        Path output = directory.resolve("events.jsonl");
        List<String> command = new ArrayList<>(List.of("sh", "-c", "exec \"$@\" >>\"$0\"", output.toString()));
        command.addAll(List.of(wrapper));
        command.addAll(List.of(
                System.getProperty("domicile.home") + "/bin/domicile",
                "feed",
                "read",
                "--region=" + region,
                "--dir=" + CLUSTER.getDirectory(),
                "--checkpoint=" + directory.resolve("feed.json")));
        CommandResult.runCommand(command).requireSuccess();
        return output;
    }

    private static void applyEvents(String lines, Map<String, Set<String>> keysByDigest) throws IOException {
        for (String line : lines.lines().toList()) {
            JsonNode event = ClusterExtension.MAPPER.readTree(line);
            String digest = event.required("digest").asText();
            if (event.path("first").asBoolean()) {
                keysByDigest.put(digest, new HashSet<>());
            }
            keysByDigest.get(digest).addAll(event.findValuesAsText("key"));
        }
    }
}
