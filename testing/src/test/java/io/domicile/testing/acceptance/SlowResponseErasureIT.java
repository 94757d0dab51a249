package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.DomicileClient;
import io.domicile.client.RequestOptions;
import io.domicile.testing.KnownBugException;
import io.domicile.testing.harness.Marker;
import io.domicile.testing.harness.MarkerScanner;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An erasure reaches the contents that an HTTP caller transfers slowly. */
class SlowResponseErasureIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static final Curl ADMIN = new Curl(CLUSTER, "eu-1", "admin");
    private static final Marker VALUE = new Marker(1, Marker.Field.VALUE);
    private static final String READS = """
            {"operations": [{"op": "get", "key": "large"}, {"op": "get", "key": "large"}]}""";
    private static final String BATCH_PREFIX = """
            {"calls": [{"customer": "%s", "operations": [{"op": "put", "key": "key", "value": "%s""";

    /** On a busy machine, a timeout can end a slow transfer before {@code done}. Every round must keep the promise. */
    private static final int ROUND_COUNT = 3;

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

            assertThat(hasMarkerInHeap(VALUE))
                    .as("the gateway's heap has the value at done")
                    .isFalse();
        } finally {
            download.destroyForcibly();
        }
    }

    @Test
    void heapHasNoSlowUploadAtDone() throws IOException {
        for (int round = 0; round < ROUND_COUNT; round++) {
            String customerId = "eu:upload" + round;
            Marker marker = new Marker(20 + round, Marker.Field.VALUE);
            ADMIN.createCustomer(customerId);
            try (SlowHttpConnection connection = new SlowHttpConnection(ADMIN)) {
                connection.startUpload("PUT /v1/customers/" + customerId + "/records/key", marker.getText());

                checkHeapAtDone(connection, marker, "customer erase " + customerId + " --wait");
            }
        }
    }

    @Test
    void heapHasNoSlowBatchUploadAtDone() throws IOException {
        for (int round = 0; round < ROUND_COUNT; round++) {
            String customerId = "eu:batch" + round;
            Marker marker = new Marker(60 + round, Marker.Field.VALUE);
            ADMIN.createCustomer(customerId);
            try (SlowHttpConnection connection = new SlowHttpConnection(ADMIN)) {
                connection.startUpload("POST /v1/batch", BATCH_PREFIX.formatted(customerId, marker.getText()));

                checkHeapAtDone(connection, marker, "customer erase " + customerId + " --wait");
            }
        }
    }

    /** The marker is in the key of a path, in a part, and in a call that has not named its customer. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            70 | PUT /v1/customers/ID/records/MARKER | value
            71 | POST /v1/transactions | {"parts": [{"customer": "ID", "operations": [{"op": "put", "key": "k", "value": "MARKER
            72 | POST /v1/batch | {"calls": [{"operations": [{"op": "put", "key": "k", "value": "MARKER
            """)
    void heapHasNoOtherSlowUploadAtDone(int markerNumber, String requestLine, String bodyPrefix) throws IOException {
        String customerId = "eu:other" + markerNumber;
        Marker marker = new Marker(markerNumber, Marker.Field.VALUE);
        UnaryOperator<String> fillIn = text -> text.replace("ID", customerId).replace("MARKER", marker.getText());
        ADMIN.createCustomer(customerId);
        try (SlowHttpConnection connection = new SlowHttpConnection(ADMIN)) {
            connection.startUpload(fillIn.apply(requestLine), fillIn.apply(bodyPrefix));

            checkHeapAtDone(connection, marker, "customer erase " + customerId + " --wait");
        }
    }

    @Test
    void heapHasNoSlowFeedPageAtDone() throws IOException {
        CLUSTER.runUntilSuccess("feed enable --region eu-1");
        for (int round = 0; round < ROUND_COUNT; round++) {
            String customerId = "eu:feed" + round;
            Marker marker = new Marker(30 + round, Marker.Field.RECORD_KEY);
            ADMIN.createCustomer(customerId);
            ADMIN.putRecord(customerId, "small", "value");
            String cursor = ADMIN.sendRequest("POST", "/v1/feeds", "--data", "{\"from\": \"now\", \"range_count\": 1}")
                    .requireStatus(200)
                    .parseBody()
                    .required("cursors")
                    .required(0)
                    .asText();
            putLargeValue(customerId, marker.getText(), "");
            String path = findFeedPage(cursor, marker);

            checkDownloadAtDone(path, marker, "customer erase " + customerId + " --wait");
        }
    }

    @Test
    void heapHasNoSlowListingPageAtDone() throws IOException {
        createCustomersWithLongIds(5_000);
        for (int round = 0; round < ROUND_COUNT; round++) {
            Marker marker = new Marker(40 + round, Marker.Field.CUSTOMER_ID);
            ADMIN.createCustomer("eu:" + marker.getText());

            checkDownloadAtDone(
                    "/v1/customers?limit=10000", marker, "customer erase eu:" + marker.getText() + " --wait");
        }
    }

    @Test
    void heapHasNoSlowResponseAtEndOfPurge() throws IOException {
        for (int round = 0; round < ROUND_COUNT; round++) {
            String customerId = "eu:purge" + round;
            Marker marker = new Marker(50 + round, Marker.Field.VALUE);
            ADMIN.createCustomer(customerId);
            putLargeValue(customerId, "large", marker.getText());

            checkDownloadAtDone(
                    "/v1/customers/" + customerId + "/records/large",
                    marker,
                    "delete " + customerId + " large",
                    "customer purge " + customerId + " --yes --wait");
        }
    }

    @Test
    @ExpectedToFail(value = "An HTTP caller makes no check of residence", withExceptions = KnownBugException.class)
    void httpCallerSendsNoValueAfterDone() {
        ADMIN.createCustomer("eu:caller");
        CLUSTER.runUntilSuccess("customer erase eu:caller --wait");

        String uploadedBytes = ADMIN.runCurl(
                        "PUT",
                        "eu:caller/records/key",
                        "--data",
                        "value",
                        "--header",
                        "Expect: 100-continue",
                        "--expect100-timeout",
                        "20",
                        "--output",
                        directory.resolve("body").toString(),
                        "--write-out",
                        "%{size_upload}")
                .requireSuccess()
                .stdout();

        KnownBugException.throwIf(Long.parseLong(uploadedBytes) > 0, "the node has asked for the value");
    }

    private void putLargeValue(String customerId, String key, String prefix) throws IOException {
        String value = prefix + "v".repeat(3_000_000);
        ADMIN.putRecord(customerId, key, "@" + Files.writeString(directory.resolve("value"), value));
    }

    /** Returns the path of the first page from {@code cursor} on that has {@code marker}. */
    private static String findFeedPage(String cursor, Marker marker) {
        AtomicReference<String> path = new AtomicReference<>("/v1/changes?cursor=" + cursor);
        ClusterExtension.waitUntil("the feed has the marker", () -> {
            Curl.Response page = ADMIN.sendRequest("GET", path.get()).requireStatus(200);
            boolean hasMarker = page.body().contains(marker.getText());
            if (!hasMarker) {
                path.set("/v1/changes?cursor=" + page.getField("cursor"));
            }
            return hasMarker;
        });
        return path.get();
    }

    /** Repeats the creations that fail on a busy machine. */
    private static void createCustomersWithLongIds(int count) {
        Set<String> missingIds = ConcurrentHashMap.newKeySet();
        IntStream.range(0, count).forEach(index -> missingIds.add("eu:%0120d".formatted(index)));
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            ClusterExtension.waitUntil("the customers exist", () -> {
                CompletableFuture.allOf(missingIds.stream()
                                .limit(500)
                                .map(id -> client.createCustomer(
                                                id, "eu-1", RequestOptions.withIdempotencyKey("create"))
                                        .handle((_, error) -> error == null && missingIds.remove(id)))
                                .toArray(CompletableFuture[]::new))
                        .join();
                return missingIds.isEmpty();
            });
        }
    }

    private void checkDownloadAtDone(String path, Marker marker, String... commandLines) throws IOException {
        for (int attempt = 0; attempt < 20; attempt++) {
            try (SlowHttpConnection connection = new SlowHttpConnection(ADMIN)) {
                if (connection.startDownload(path) == 200) {
                    checkHeapAtDone(connection, marker, commandLines);
                    return;
                }
            }
        }
        throw new AssertionError("no request of " + path + " got status 200");
    }

    private void checkHeapAtDone(SlowHttpConnection connection, Marker marker, String... commandLines)
            throws IOException {
        assertThat(hasMarkerAtDone(connection, marker, commandLines))
                .as("the gateway's heap has %s at done", marker)
                .isFalse();
    }

    /** Runs {@code commandLines}, and also checks that nothing but {@code connection} keeps {@code marker} in the heap. */
    private boolean hasMarkerAtDone(SlowHttpConnection connection, Marker marker, String... commandLines)
            throws IOException {
        List.of(commandLines).forEach(CLUSTER::runUntilSuccess);
        boolean hasMarkerAtDone = hasMarkerInHeap(marker);

        connection.close();

        ClusterExtension.waitUntil("the heap lacks the marker after the close", () -> !hasMarkerInHeap(marker));
        return hasMarkerAtDone;
    }

    private boolean hasMarkerInHeap(Marker marker) {
        try {
            return listHeapMarkers().contains(marker);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Marker> listHeapMarkers() throws IOException {
        Path dumpDirectory = Files.createTempDirectory(directory, "dump");
        Path dump = dumpDirectory.resolve("heap.hprof");
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        CommandResult.runCommand(
                        List.of(jcmd.toString(), CLUSTER.getNodeField("eu-1", "pid"), "GC.heap_dump", dump.toString()))
                .requireSuccess();
        assertThat(dump).isNotEmptyFile();
        List<Marker> markers = MarkerScanner.scanDirectory(dumpDirectory).values().stream()
                .flatMap(Collection::stream)
                .toList();
        Files.delete(dump);
        return markers;
    }
}
