package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.cli.Main;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Console;
import io.domicile.cli.deploy.FirstStart;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.LocalOptions;
import io.domicile.cli.local.LocalStatus;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Move;
import io.domicile.client.RequestOptions;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.testing.harness.Marker;
import io.domicile.testing.harness.MarkerScanner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Searches the source's block device and live heaps for a customer that has moved away. */
class PhysicalErasureIT {
    private static final int MOVED = 1;
    private static final int RESIDENT = 2;
    private static final List<String> SOURCE_NODES = List.of("eu-1-0", "eu-2-0", "eu-3-0");

    private static final int DOCUMENT_BYTES = 1 << 20;
    private static final int DOCUMENT_COUNT = 24;

    /** One pass exceeds the size at which a log is truncated. */
    private static final int WRITES_PER_PASS = 96;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private LocalCluster cluster;
    private DomicileClient client;
    private Path mountPoint;
    private int writeCount;

    @AfterEach
    void stopCluster() {
        if (client != null) {
            client.close();
        }
        if (cluster != null) {
            cluster.killAll();
        }
        if (mountPoint != null) {
            runShell("umount \"$1\"", mountPoint).requireSuccess();
        }
    }

    @Test
    void fileSystemImageHoldsNoMarkerAtDone() throws IOException {
        Path imageDirectory = Files.createDirectory(directory.resolve("image"));
        mountImage(imageDirectory.resolve("ext4.img"));
        createCluster();
        Topology topology = cluster.getDirectory().topology();
        for (String node : SOURCE_NODES) {
            Path dataDirectory = getNode(node).dataDirectory();
            Path movedDirectory = mountPoint.resolve(node);
            DataDirectory.format(
                    movedDirectory,
                    FirstStart.createStamp(topology, topology.findNode(node).orElseThrow()));
            CommandFiles.deleteRecursively(dataDirectory);
            Files.createSymbolicLink(dataDirectory, movedDirectory);
        }
        writeHistory();
        assertThat(findMarkers(imageDirectory)).containsAll(listStoredMarkers(MOVED));

        moveCustomer();

        // Nothing syncs the file system first: the erasure itself must have reached the device.
        assertOnlyResidentRemains(findMarkers(imageDirectory));
        runShell("sync --file-system \"$1\"", mountPoint).requireSuccess();
        assertOnlyResidentRemains(findMarkers(imageDirectory));
    }

    @Test
    void liveHeapHoldsNoMarkerAtDone() throws IOException {
        createCluster();
        writeHistory();
        for (String node : SOURCE_NODES) {
            sendHttpRequests(getNode(node));
        }
        assertThat(findHeapMarkers()).containsAll(listStoredMarkers(MOVED));

        moveCustomer();

        assertThat(findHeapMarkers()).noneMatch(marker -> marker.customerIndex() == MOVED);
    }

    @Test
    void moveNamesDownReplicaAndFinishesWhenItReturns() throws IOException {
        createCluster();
        startCluster();
        cluster.kill("eu-3");

        String moveId = callWithRetries(() -> client.asBlocking().startMove(getCustomerId(MOVED), "br-1"))
                .moveId();
        ClusterExtension.waitUntil("the move waits only for eu-3-0", () -> {
            Move move = callWithRetries(() -> client.asBlocking().getMove(moveId));
            return move.state() == Move.State.ERASING && move.waitingFor().equals(List.of("eu-3-0"));
        });
        assertServedAtDestination();
        assertThat(findMarkers(getNode("eu-3-0").directory())).containsAll(listStoredMarkers(MOVED));
        assertThat(callWithRetries(() -> client.asBlocking().getMove(moveId)).state())
                .isEqualTo(Move.State.ERASING);

        cluster.restart("eu-3");
        waitUntilDone(moveId);
        assertOnlyResidentRemains(findMarkers(getNode("eu-3-0").directory()));
    }

    @Test
    void separateLogDirectoryIsReplayedErasedAndAudited() throws IOException {
        createCluster();
        Topology topology = cluster.getDirectory().topology();
        Path logRoot = directory.resolve("logs");
        for (String name : SOURCE_NODES) {
            Topology.Node node = topology.findNode(name).orElseThrow();
            Path configFile = cluster.getDirectory().getConfigFile(node);
            ObjectNode config = (ObjectNode) new ObjectMapper().readTree(configFile.toFile());
            Files.writeString(
                    configFile,
                    config.put("wal_directory", logRoot.resolve(name).toString())
                            .toString());
            CommandFiles.clearDirectory(getNode(name).dataDirectory());
            DataDirectory.format(NodeConfig.read(configFile).createDiskPaths(), FirstStart.createStamp(topology, node));
        }
        cluster.start();
        createCustomers();
        cluster.kill("eu");
        cluster.restart("eu");
        assertThat(findMarkers(logRoot)).containsAll(listStoredMarkers(MOVED));
        assertThat(getNode("eu-1-0").dataDirectory().resolve("shard-0/log")).doesNotExist();

        waitUntilDone(callWithRetries(() -> client.asBlocking().startMove(getCustomerId(MOVED), "br-1"))
                .moveId());

        assertServedAtDestination();
        assertThat(findMarkers(logRoot)).noneMatch(marker -> marker.customerIndex() == MOVED);
        cluster.stop();
        assertThat(runAudit()).contains("\"passed\":true");
        Files.writeString(logRoot.resolve("eu-1-0/notes"), "text");
        assertThat(runAudit()).contains("\"passed\":false", "eu-1-0/notes");
    }

    private String runAudit() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Main.runCommand(
                new Console(
                        InputStream.nullInputStream(),
                        new PrintStream(output, true, StandardCharsets.UTF_8),
                        System.err),
                new String[] {"audit", "--output=json", "--dir=" + directory.resolve("cluster")});
        return new ObjectMapper().readTree(output.toByteArray()).toString();
    }

    private void mountImage(Path image) throws IOException {
        Path target = Files.createDirectory(directory.resolve("mount"));
        // Without discard, the blocks of a deleted file keep their bytes in the image.
        CommandResult result = runShell(
                "truncate -s 3G \"$1\" && mkfs.ext4 -q -E nodiscard \"$1\" && mount -o loop,nodiscard \"$1\" \"$2\"",
                image,
                target);
        if (result.exitCode() != 0) {
            String message = "Skipped: this machine cannot mount a file system image: "
                    + result.stderr().strip();
            System.err.println(message);
            assumeTrue(false, message);
        }
        mountPoint = target;
    }

    private void createCluster() throws IOException {
        cluster = LocalCluster.create(
                directory.resolve("cluster"),
                LocalOptions.createOnFreePorts(1, false),
                ClusterExtension.SHARD_COUNT,
                _ -> {});
    }

    private void startCluster() throws IOException {
        cluster.start();
        createCustomers();
        // A replica that is killed next must hold the records.
        ClusterExtension.waitUntil("all replicas have logged both customers", this::isStoredOnAllSourceNodes);
    }

    private void createCustomers() {
        client = cluster.openClient("eu-1", Role.ADMIN);
        for (int customer : List.of(MOVED, RESIDENT)) {
            callWithRetries(() -> client.asBlocking()
                    .createCustomer(getCustomerId(customer), "eu-1", RequestOptions.withIdempotencyKey("create")));
            putRecord(customer, "profile", 1);
        }
    }

    private boolean isStoredOnAllSourceNodes() {
        return SOURCE_NODES.stream()
                .map(node -> findMarkers(getNode(node).dataDirectory().resolve(".")))
                .allMatch(markers -> markers.containsAll(listStoredMarkers(RESIDENT))
                        && markers.containsAll(listStoredMarkers(MOVED)));
    }

    /** Overwrites documents until segments are cleaned, across a catch-up by copy and a crash of all replicas. */
    private void writeHistory() throws IOException {
        startCluster();
        overwriteDocuments();
        cluster.kill("eu-3");
        overwriteDocuments();
        overwriteDocuments();
        cluster.restart("eu-3");
        cluster.waitUntilSettled();
        assertThat(sumCounter("customers_copied")).isPositive();
        overwriteDocuments();
        cluster.kill("eu");
        cluster.restart("eu");
        cluster.waitUntilSettled();
        overwriteDocuments();
        for (int index = 1; index < DOCUMENT_COUNT; index++) {
            String key = getKey(MOVED, "document-" + index);
            callWithRetries(() -> client.asBlocking().delete(getCustomerId(MOVED), key));
        }
        putRecord(MOVED, "last", 1);
        putRecord(RESIDENT, "last", 1);
    }

    private void overwriteDocuments() {
        for (int index = 0; index < WRITES_PER_PASS; index++) {
            putRecord(MOVED, "document-" + index % DOCUMENT_COUNT, DOCUMENT_BYTES / 1024);
            // Small records that stay live make the cleaner copy them.
            putRecord(MOVED, "entry-" + writeCount, 1);
        }
    }

    /** Writes a value of {@code markerCount} KiB, each of which starts with the marker. */
    private void putRecord(int customer, String name, int markerCount) {
        Contents value = Contents.ofUtf8(
                "%-1024s".formatted(getText(customer, Marker.Field.VALUE)).repeat(markerCount));
        RequestOptions options =
                RequestOptions.withIdempotencyKey(getText(customer, Marker.Field.IDEMPOTENCY_KEY) + "-" + writeCount++);
        callWithRetries(() -> client.asBlocking()
                .put(getCustomerId(customer), getKey(customer, name), value, Condition.NONE, options));
    }

    /** Passes the customer's contents through the node's gateway. */
    private void sendHttpRequests(LocalStatus.Node node) {
        var files = cluster.getDirectory().getCredentialFiles(node.region(), Role.APP);
        String url = node.httpUrl() + "/v1/customers/" + getCustomerId(MOVED) + "/records";
        String curl = "curl -sS --fail --retry 10 --noproxy '*' --cacert \"$1\" --cert \"$2\" --key \"$3\" ";
        for (String request : List.of(
                "-X PUT -H 'Idempotency-Key: %s-%s' --data %s %s/%s"
                        .formatted(
                                getText(MOVED, Marker.Field.IDEMPOTENCY_KEY),
                                node.name(),
                                getText(MOVED, Marker.Field.VALUE),
                                url,
                                getKey(MOVED, "http")),
                url + "/" + getKey(MOVED, "http"),
                url + "?limit=3")) {
            runShell(curl + request, files.ca(), files.cert(), files.key()).requireSuccess();
        }
    }

    private void moveCustomer() {
        waitUntilDone(callWithRetries(() -> client.asBlocking().startMove(getCustomerId(MOVED), "br-1"))
                .moveId());
        assertServedAtDestination();
    }

    private void waitUntilDone(String moveId) {
        ClusterExtension.waitUntil(
                "move " + moveId + " is done",
                () -> callWithRetries(() -> client.asBlocking().getMove(moveId)).state() == Move.State.DONE);
    }

    private void assertServedAtDestination() {
        try (DomicileClient destination = cluster.openClient("br-1", Role.APP)) {
            assertThat(callWithRetries(
                                    () -> destination.asBlocking().get(getCustomerId(MOVED), getKey(MOVED, "profile")))
                            .value()
                            .decodeUtf8())
                    .startsWith(getText(MOVED, Marker.Field.VALUE));
        }
    }

    /** The resident customer shows that the search can still see stored data. */
    private static void assertOnlyResidentRemains(Set<Marker> markers) {
        assertThat(markers)
                .contains(new Marker(RESIDENT, Marker.Field.VALUE))
                .allMatch(marker -> marker.customerIndex() == RESIDENT);
    }

    private Set<Marker> findHeapMarkers() throws IOException {
        Path dumpDirectory = Files.createTempDirectory(directory, "heap");
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        for (String node : SOURCE_NODES) {
            runShell(
                            "\"$1\" " + getNode(node).pid() + " GC.heap_dump \"$2\"",
                            jcmd,
                            dumpDirectory.resolve(node + ".hprof"))
                    .requireSuccess();
            assertThat(dumpDirectory.resolve(node + ".hprof")).isNotEmptyFile();
        }
        return findMarkers(dumpDirectory);
    }

    private static Set<Marker> findMarkers(Path searchedDirectory) {
        Set<Marker> markers = new HashSet<>();
        try {
            MarkerScanner.scanDirectory(searchedDirectory).values().forEach(markers::addAll);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return markers;
    }

    private long sumCounter(String name) {
        return client.asBlocking().getShardReports().stream()
                .flatMap(report -> report.status().stream())
                .mapToLong(status -> status.getCountersOrDefault(name, 0))
                .sum();
    }

    private LocalStatus.Node getNode(String name) {
        return cluster.getStatus().nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static <T> T callWithRetries(Supplier<T> call) {
        AtomicReference<T> result = new AtomicReference<>();
        ClusterExtension.waitUntil("a request succeeds", () -> {
            try {
                result.set(call.get());
                return true;
            } catch (DomicileException error) {
                if (!error.getCode().isRetryable() && error.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                    throw error;
                }
                return false;
            }
        });
        return result.get();
    }

    /** Runs {@code script} with the paths as its positional parameters. */
    private static CommandResult runShell(String script, Path... paths) {
        return CommandResult.runCommand(Stream.concat(
                        Stream.of("sh", "-c", script, "sh"),
                        Arrays.stream(paths).map(Path::toString))
                .toList());
    }

    /** An idempotency key is stored only as a hash. */
    private static List<Marker> listStoredMarkers(int customer) {
        return List.of(new Marker(customer, Marker.Field.RECORD_KEY), new Marker(customer, Marker.Field.VALUE));
    }

    private static String getCustomerId(int customer) {
        return "eu:" + getText(customer, Marker.Field.CUSTOMER_ID);
    }

    private static String getKey(int customer, String name) {
        return getText(customer, Marker.Field.RECORD_KEY) + "-" + name;
    }

    private static String getText(int customer, Marker.Field field) {
        return new Marker(customer, field).getText();
    }
}
