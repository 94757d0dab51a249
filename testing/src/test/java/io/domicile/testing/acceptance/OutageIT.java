package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.server.http.HttpApi;
import io.domicile.testing.harness.DataFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Regions that are paused, down, or started on the wrong data. */
class OutageIT {
    private static final int CUSTOMER_COUNT = 8;
    private static final int WRITES_PER_PHASE = 20;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    /** What a connection sends after its placement command, while the node is paused. */
    enum LaterInput {
        NONE,
        PIPELINED_REQUEST,
        TLS_CLOSE_NOTIFY,
        TCP_RESET
    }

    /** Increments one customer's counter in a closed loop, and checks each result against all earlier ones. */
    private static final class CounterWriter {
        final String customerId;
        final AtomicLong acknowledgedCount = new AtomicLong();
        final AtomicLong maxStallNanos = new AtomicLong();

        CounterWriter(String customerId) {
            this.customerId = customerId;
        }

        void writeUntilStopped(BlockingClient client, AtomicBoolean isStopped) {
            long previousNanos = System.nanoTime();
            while (!isStopped.get()) {
                long expectedCount = acknowledgedCount.get() + 1;
                try {
                    RequestOptions options = RequestOptions.withIdempotencyKey("increment-" + expectedCount);
                    var result = client.transact(customerId, List.of(Operation.add("counter", 1)), options);
                    assertThat(result.results().getFirst().value().parseLong()).isEqualTo(expectedCount);
                    acknowledgedCount.set(expectedCount);
                    long nowNanos = System.nanoTime();
                    maxStallNanos.accumulateAndGet(nowNanos - previousNanos, Math::max);
                    previousNanos = nowNanos;
                } catch (DomicileException e) {
                    assertThat(e.isRetryable()).as(e.getMessage()).isTrue();
                }
            }
        }
    }

    @Test
    void takesOverFromPausedRegionWithoutLossOrStaleReads() throws Exception {
        Curl pausedNode = new Curl(CLUSTER, "eu-1", "app");
        List<CounterWriter> writers = new ArrayList<>();
        for (int index = 0; index < CUSTOMER_COUNT; index++) {
            writers.add(new CounterWriter("eu:paused-" + index));
            pausedNode.createCustomer(writers.getLast().customerId);
        }
        AtomicBoolean isStopped = new AtomicBoolean();
        try (DomicileClient writeClient = CLUSTER.openClient("eu-2");
                DomicileClient readClient = CLUSTER.openClient("eu-1");
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> tasks = new ArrayList<>();
            try {
                for (CounterWriter writer : writers) {
                    tasks.add(executor.submit(() -> writer.writeUntilStopped(writeClient.asBlocking(), isStopped)));
                }
                waitForWrites(writers, tasks);
                // This client now knows eu-1 as the leader, so its next reads wait in the paused node's socket.
                readCounters(readClient, writers).join();
                writers.forEach(writer -> writer.maxStallNanos.set(0));

                CLUSTER.runLocal("pause", "eu-1");
                waitForWrites(writers, tasks);
                long stallNanos = writers.stream()
                        .mapToLong(writer -> writer.maxStallNanos.get())
                        .max()
                        .orElseThrow();
                System.out.println(
                        "Longest write stall: " + Duration.ofNanos(stallNanos).toMillis() + " ms");

                CompletableFuture<Void> queuedReads = readCounters(readClient, writers);
                CLUSTER.runLocal("resume", "eu-1");
                queuedReads.join();
                for (CounterWriter writer : writers) {
                    long minCount = writer.acknowledgedCount.get();
                    assertThat(Long.parseLong(pausedNode.getRecord(writer.customerId, "counter")))
                            .isGreaterThanOrEqualTo(minCount);
                }
                CLUSTER.startAllNodes();
                waitForWrites(writers, tasks);
            } finally {
                isStopped.set(true);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }
    }

    @Test
    void refusesWritesWithTwoRegionsDownWhileOtherJurisdictionsContinue() {
        Curl survivor = new Curl(CLUSTER, "eu-3", "app");
        survivor.createCustomer("eu:stranded");
        survivor.putRecord("eu:stranded", "key", "original");
        CLUSTER.runLocal("kill", "eu-1");
        CLUSTER.runLocal("kill", "eu-2");

        Curl.Response firstRefusal = survivor.sendOnce("PUT", "eu:stranded/records/other", "--data-binary", "value");
        assertThat(firstRefusal.status()).isIn(503, 504);

        for (Map.Entry<String, String> move :
                Map.of("us-1", "br-2", "br-1", "us-2").entrySet()) {
            Curl source = new Curl(CLUSTER, move.getKey(), "admin");
            Curl destination = new Curl(CLUSTER, move.getValue(), "app");
            String customerId = move.getKey().substring(0, 2) + ":unaffected";
            source.createCustomer(customerId);
            source.putRecord(customerId, "key", "before");
            source.moveCustomer(customerId, move.getValue());
            assertThat(destination.getRecord(customerId, "key")).isEqualTo("before");
            destination.putRecord(customerId, "key", "after");
            destination.sendRequest("GET", "eu:stranded/records/key").requireStatus(421);
        }

        // By now the survivor knows that it is alone, so the refusal is definite.
        long startNanos = System.nanoTime();
        Curl.Response refusal = survivor.sendOnce("PUT", "eu:stranded/records/key", "--data-binary", "refused");
        System.out.println("Refusal latency: "
                + Duration.ofNanos(System.nanoTime() - startNanos).toMillis() + " ms");
        assertThat(refusal.requireStatus(503).getField("code")).isEqualTo("unavailable");

        CLUSTER.runLocal("restart", "eu-1");
        assertThat(survivor.getRecord("eu:stranded", "key")).isEqualTo("original");
        survivor.putRecord("eu:stranded", "key", "recovered");
    }

    @Test
    void reachesCustomerWhoPassedThroughAJurisdictionThatIsDown() {
        String customerId = "eu:traveller";
        Curl issuer = new Curl(CLUSTER, "eu-1", "admin");
        Curl survivor = new Curl(CLUSTER, "br-3", "admin");
        issuer.createCustomer(customerId);
        issuer.putRecord(customerId, "key", "value");
        issuer.moveCustomer(customerId, "br-1");
        survivor.moveCustomer(customerId, "us-2");
        CLUSTER.runLocal("kill", "br-1");
        CLUSTER.runLocal("kill", "br-2");

        assertThat(issuer.sendOnce("GET", customerId).requireStatus(200).getField("home"))
                .isEqualTo("us-2");
        assertThat(survivor.sendOnce("GET", customerId + "/records/key")
                        .requireStatus(503)
                        .getField("jurisdiction"))
                .isEqualTo("us");
        try (DomicileClient client = CLUSTER.openClient("br-3")) {
            assertThatExceptionOfType(DomicileException.class)
                    .isThrownBy(() -> client.asBlocking().get("us:resident", "key"))
                    .satisfies(error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE))
                    .satisfies(error -> assertThat(error.getHintJurisdiction()).contains("us"));
        }
        CLUSTER.runCommand("put", customerId, "key", "with a survivor").requireSuccess();
        CLUSTER.runLocal("kill", "br-3");
        assertThat(CLUSTER.runCommand("get", customerId, "key").requireSuccess().stdout())
                .contains("with a survivor");
    }

    @Test
    void rehomeThatWaitedInPausedNodeDoesNotUndoLaterOne() throws Exception {
        assertDelayedCommandKeepsLaterPin("us:delayed", "rehome", "us-2", LaterInput.NONE);
    }

    @ParameterizedTest
    @EnumSource
    void moveThatWaitedInPausedNodeDoesNotUndoLaterPin(LaterInput input) throws Exception {
        assertDelayedCommandKeepsLaterPin("us:delayed-" + input, "moves", "br-1", input);
    }

    /** Only us-1 and us-2 get the write. If the restored us-2 formed a quorum with us-3, it would be lost. */
    @Test
    void losesNothingWhenOldCopyMeetsStaleRegion(@TempDir Path backup) throws IOException {
        Curl writer = new Curl(CLUSTER, "us-1", "app");
        Path dataDirectory = Path.of(CLUSTER.getNodeField("us-2", "data_directory"));
        writer.createCustomer("us:restored");
        writer.putRecord("us:restored", "key", "old");
        CLUSTER.startAllNodes();
        // Neither the copy nor us-3 sees a later boot or log position of us-2, so no peer can expose the rollback.
        CLUSTER.runLocal("kill", "us-3");
        CLUSTER.runLocal("pause", "us-2");
        DataFiles.replaceDirectory(dataDirectory, backup);
        CLUSTER.runLocal("resume", "us-2");
        writer.putRecord("us:restored", "key", "acknowledged");

        CLUSTER.runLocal("pause", "us-1");
        CLUSTER.runLocal("kill", "us-2");
        DataFiles.replaceDirectory(backup, dataDirectory);
        CLUSTER.runLocal("restart", "us-2");
        CLUSTER.runLocal("restart", "us-3");
        for (String region : List.of("us-2", "us-3")) {
            Curl curl = new Curl(CLUSTER, region, "app");
            assertThat(curl.sendOnce("GET", "us:restored/records/key").status()).isEqualTo(503);
            assertThat(curl.sendOnce("PUT", "us:restored/records/other", "--data-binary", "value")
                            .status())
                    .isIn(503, 504);
        }

        CLUSTER.startAllNodes();
        assertThat(writer.getRecord("us:restored", "key")).isEqualTo("acknowledged");
        CLUSTER.runLocal("kill", "us-1");
        assertThat(new Curl(CLUSTER, "us-2", "app").getRecord("us:restored", "key"))
                .isEqualTo("acknowledged");
    }

    @Test
    void refusesDataDirectoryOfAnotherNodeAndChangesNothing() throws IOException {
        Curl curl = new Curl(CLUSTER, "br-1", "app");
        curl.createCustomer("br:misplaced");
        curl.putRecord("br:misplaced", "key", "original");
        CLUSTER.runLocal("kill", "br-1");
        CLUSTER.runLocal("kill", "br-2");
        Path foreignDirectory = Path.of(CLUSTER.getNodeField("br-1", "data_directory"));
        Map<Path, List<Object>> expectedFiles = describeFiles(foreignDirectory);

        Path nodeDirectory = Path.of(CLUSTER.getNodeField("br-2", "directory"));
        var config = ClusterExtension.MAPPER
                .readTree(nodeDirectory.resolve("node.json").toFile())
                .withObject("")
                .put("data_directory", foreignDirectory.toString());
        Path configFile = Files.writeString(nodeDirectory.resolve("wrong.json"), config.toString());
        CommandResult result = CommandResult.runDomicile("server", "--config", configFile.toString());

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.stderr()).contains("br-1-0", "br-2-0").doesNotContain("\tat ");
        assertThat(describeFiles(foreignDirectory)).isEqualTo(expectedFiles);
        CLUSTER.startAllNodes();
        assertThat(curl.getRecord("br:misplaced", "key")).isEqualTo("original");
    }

    private static void assertDelayedCommandKeepsLaterPin(String customerId, String path, String home, LaterInput input)
            throws Exception {
        Curl curl = new Curl(CLUSTER, "us-1", "admin");
        curl.createCustomer(customerId);
        String body = Curl.formatHome(home);
        String pin = "{\"home\": \"us-1\", \"pinned\": true}";
        try (StalledConnections connections = new StalledConnections(CLUSTER, "us-3", "admin")) {
            connections.openHttpConnection();
            CLUSTER.runLocal("pause", "us-3");
            connections.sendToAll(
                    "POST /v1/customers/%s/%s?expected_epoch=1 HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s"
                            .formatted(customerId, path, body.length(), body)
                            .getBytes(StandardCharsets.US_ASCII));
            curl.sendRequest("POST", customerId + "/rehome", "--data", pin).requireStatus(200);
            Thread.sleep(500);
            switch (input) {
                case NONE -> {}
                case PIPELINED_REQUEST ->
                    connections.sendToAll(
                            "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                case TLS_CLOSE_NOTIFY -> connections.closeTlsOutput();
                case TCP_RESET -> connections.resetAll();
            }

            CLUSTER.runLocal("resume", "us-3");
            Thread.sleep(HttpApi.REQUEST_TIMEOUT);

            // This is refused during a move, and after a move or a re-home.
            curl.sendRequest("POST", customerId + "/rehome?expected_epoch=2", "--data", pin)
                    .requireStatus(200);
        }
    }

    /** Waits until every writer has made further progress, or one has failed. */
    private static void waitForWrites(List<CounterWriter> writers, List<Future<?>> tasks) throws Exception {
        for (CounterWriter writer : writers) {
            long expectedCount = writer.acknowledgedCount.get() + WRITES_PER_PHASE;
            ClusterExtension.waitUntil(
                    writer.customerId + " accepts writes",
                    () -> writer.acknowledgedCount.get() >= expectedCount
                            || tasks.stream().anyMatch(Future::isDone));
        }
        for (Future<?> task : tasks) {
            if (task.isDone()) {
                task.get();
            }
        }
    }

    /** Each read must see every write that was acknowledged before it, or fail as retryable. */
    private static CompletableFuture<Void> readCounters(DomicileClient client, List<CounterWriter> writers) {
        return CompletableFuture.allOf(writers.stream()
                .map(writer -> {
                    long minCount = writer.acknowledgedCount.get();
                    return client.get(writer.customerId, "counter")
                            .handle((result, error) -> error == null
                                    ? assertThat(result.value().parseLong()).isGreaterThanOrEqualTo(minCount)
                                    : assertThat(((DomicileException) error).isRetryable())
                                            .isTrue());
                })
                .toArray(CompletableFuture<?>[]::new));
    }

    private static Map<Path, List<Object>> describeFiles(Path directory) throws IOException {
        Map<Path, List<Object>> descriptions = new HashMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                descriptions.put(path, List.of(Files.size(path), Files.getLastModifiedTime(path)));
            }
        }
        return descriptions;
    }
}
