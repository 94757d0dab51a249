package io.domicile.testing.acceptance;

import static io.domicile.testing.acceptance.ClusterExtension.MAPPER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * An earlier release writes data and is killed, and this version starts on the same directories, without an operator.
 *
 * <p>The data is written at each run, because a stored fixture would be distrusted as a copy, and its idempotency keys
 * and certificates would expire. The checks of this version use only the command line, the HTTP API and a byte search,
 * so they must hold unchanged when a file format is migrated.
 */
abstract class UpgradeIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final List<String> JURISDICTIONS = List.of("eu", "us", "br");
    private static final List<String> EU_REGIONS = List.of("eu-1", "eu-2", "eu-3");

    /** Per jurisdiction. They cover all home regions, both shards and most partitions. */
    private static final int IMPORTED_CUSTOMER_COUNT = 30;

    private static final int IMPORTED_RECORD_COUNT = 5;
    private static final int LARGE_VALUE_BYTES = 4 << 20;
    private static final int RELEASE_CHECKPOINT_BYTES = 64 << 20;
    private static final String DEPOSIT = """
            {"operations": [{"op": "add", "key": "balance", "amount": 100}, {"op": "get", "key": "marker"}]}""";

    /** The customers that were not imported, by the jurisdiction in which they reside once all moves are done. */
    private static final Map<String, List<String>> NAMED_CUSTOMERS = Map.of(
            "eu", List.of("eu:payer", "eu:pinned"),
            "us", List.of("eu:moved", "us:resident"),
            "br", List.of("eu:copying", "us:erasing"));

    /** A deposit with an idempotency key, the region that serves its replay, and its first result. */
    private record Deposit(String customerId, String key, String replayRegion, JsonNode result) {}

    private final Release release;
    private final Curl euAdmin = new Curl(CLUSTER, "eu-1", "admin");
    private final Curl usAdmin = new Curl(CLUSTER, "us-1", "admin");
    private final List<Deposit> deposits = new ArrayList<>();
    private final Map<String, JsonNode> expectedRecords = new TreeMap<>();
    private final Map<String, JsonNode> expectedPlacements = new HashMap<>();

    @TempDir
    private Path directory;

    /** Each release has a subclass, so that they can run in different forks. */
    UpgradeIT(Release release) {
        this.release = release;
        CLUSTER.setCommandLine(release::runCommand);
    }

    @Test
    void opensDataOfRelease() throws IOException {
        writeCheckpointedData();
        checkpointEu();
        prepareDisks();
        JsonNode moveDone = finishMove("move", "eu:moved", "--home", "us-2");
        JsonNode erasureDone = finishMove("erase", "eu:erased");
        postponeCheckpoint();
        writeUncheckpointedData();
        JsonNode clientResult = depositWithJavaClient();
        recordExpectedState();

        CLUSTER.runLocal("kill", "us-3");
        String erasingMoveId = startMove(usAdmin, "us:erasing", "br-2", "erasing");
        usAdmin.putRecord("us:resident", "missed-by-us-3", "value");
        expectedRecords.putAll(exportRecords("us-1", List.of("us:resident")));
        CLUSTER.runLocal("kill", "br");
        String copyingMoveId = startMove(euAdmin, "eu:copying", "br-1", "copying");
        CLUSTER.runLocal("kill", "eu");
        CLUSTER.runLocal("kill", "us");
        assertMarkerIsOnlyInLogs("uncheckpointed");

        List<String> distrustWarnings = listDistrustWarnings();
        CLUSTER.setCommandLine(CommandResult::runInProcess);
        assertWrongSecretIsRefused();
        assertEuServesWithTwoRegions();
        CLUSTER.startAllNodes();
        assertMoveFinishes(copyingMoveId, "eu:copying", "eu", "br-1");
        assertMoveFinishes(erasingMoveId, "us:erasing", "us", "br-2");
        assertRetriesReplay();
        assertFieldsRemain(clientResult, depositWithJavaClient());
        assertReceiptRemainsValid(moveDone);
        assertReceiptRemainsValid(erasureDone);
        assertDepartedCustomersStayAway();
        assertStateIsAsExpected();
        assertVersionsContinue();

        // The second start reads what this version has written.
        CLUSTER.runLocal("kill", "eu");
        CLUSTER.startAllNodes();
        assertRetriesReplay();
        assertStateIsAsExpected();
        assertErasureReachesOldFiles();
        assertPreparedDataIsIntact();

        CLUSTER.runLocal("stop");
        assertThat(listDistrustWarnings()).isEqualTo(distrustWarnings);
        assertThat(runJson("audit").required("finding_count").asInt()).isZero();
    }

    /** Gives disks a history that is particular to one release. All nodes run before and after the call. */
    void prepareDisks() throws IOException {}

    /** Keeps a release from saving the next writes in its store. */
    void postponeCheckpoint() throws IOException {}

    /** From 0.4.0 on, a release stores the secret's fingerprint. */
    private String getWrongSecretError() {
        return Release.ALL.indexOf(release) < Release.ALL.indexOf(Release.FIFTH)
                ? "the stored customers were created with another one"
                : "is not this cluster's secret: it has fingerprint";
    }

    /** Checks what {@link #prepareDisks} has written. All nodes run this version. */
    void assertPreparedDataIsIntact() throws IOException {}

    static void replaceDisk(String region) {
        CLUSTER.runLocal("kill", region);
        CommandFiles.deleteRecursively(getDataDirectory(region));
        CLUSTER.startAllNodes();

        assertThat(listDistrustWarnings()).isNotEmpty().allMatch(line -> line.contains(region));
    }

    static Path getDataDirectory(String region) {
        return Path.of(CLUSTER.getNodeField(region, "directory"), "data");
    }

    /** Lists the lines of all nodes' logs in which a shard distrusts its disk. */
    private static List<String> listDistrustWarnings() {
        return CommandResult.runCommand(List.of(
                        "grep",
                        "-rIF",
                        "recovers before it votes",
                        CLUSTER.getDirectory().toString()))
                .stdout()
                .lines()
                .sorted()
                .toList();
    }

    private void writeCheckpointedData() throws IOException {
        for (String jurisdiction : JURISDICTIONS) {
            importCustomers(jurisdiction);
        }
        for (String customerId : List.of("eu:payer", "eu:pinned", "eu:moved", "eu:erased", "eu:copying")) {
            euAdmin.createCustomer(customerId);
            euAdmin.putRecord(customerId, "marker", formatMarkerValue(customerId));
        }
        for (String customerId : List.of("us:resident", "us:erasing")) {
            usAdmin.createCustomer(customerId);
            usAdmin.putRecord(customerId, "marker", formatMarkerValue(customerId));
        }
        writePayerRecords("checkpointed");
        euAdmin.putRecord("eu:payer", "overwritten-later", "old");
        euAdmin.putRecord("eu:payer", "deleted-later", "old");
        euAdmin.sendRequest("POST", "eu:pinned/rehome", "--data", "{\"home\": \"eu-3\", \"pinned\": true}")
                .requireStatus(200);
        makeDeposit(euAdmin, "eu:moved", "deposit", "us-2");
        makeDeposit(euAdmin, "eu:copying", "deposit", "br-1");
        makeDeposit(usAdmin, "us:erasing", "deposit", "br-2");
    }

    private void writeUncheckpointedData() throws IOException {
        writePayerRecords("uncheckpointed");
        euAdmin.putRecord("eu:payer", "overwritten-later", "new");
        euAdmin.sendRequest("DELETE", "eu:payer/records/deleted-later").requireStatus(204);
        // A second log then holds the customer's newest changes. Without the pin, the home would follow the test's
        // requests to eu-1 after 30 s.
        euAdmin.sendRequest("POST", "eu:payer/rehome", "--data", "{\"home\": \"eu-2\", \"pinned\": true}")
                .requireStatus(200);
        makeDeposit(euAdmin, "eu:payer", "after-rehome", "eu-1");
    }

    private void importCustomers(String jurisdiction) throws IOException {
        List<String> lines = new ArrayList<>();
        List<String> customerIds = listImportedCustomers(jurisdiction);
        for (int index = 0; index < IMPORTED_CUSTOMER_COUNT * IMPORTED_RECORD_COUNT; index++) {
            int customerIndex = index / IMPORTED_RECORD_COUNT;
            lines.add(MAPPER.writeValueAsString(Map.of(
                    "customer",
                    customerIds.get(customerIndex),
                    "home",
                    jurisdiction + "-" + (1 + customerIndex % 3),
                    "key",
                    "clé/" + index,
                    "value",
                    "v".repeat(index * 20))));
        }
        Path file = Files.write(directory.resolve("import.jsonl"), lines);
        CLUSTER.runCommand("import", file.toString(), "--region", jurisdiction + "-1")
                .requireSuccess();
    }

    private void writePayerRecords(String prefix) throws IOException {
        byte[] largeValue = new byte[LARGE_VALUE_BYTES];
        new Random(prefix.hashCode()).nextBytes(largeValue);
        euAdmin.putRecord("eu:payer", prefix + "/large", "@" + Files.write(directory.resolve("value"), largeValue));
        euAdmin.putRecord("eu:payer", prefix + "/empty", "");
        euAdmin.putRecord("eu:payer", prefix + "/deleted", "value");
        euAdmin.sendRequest("DELETE", "eu:payer/records/" + prefix + "/deleted").requireStatus(204);
        makeDeposit(euAdmin, "eu:payer", prefix, "eu-1");
        makeDeposit(euAdmin, "eu:payer", "\"quoted-" + prefix + "\"", "eu-1");
        euAdmin.putRecord("eu:payer", prefix + "/marker", formatMarkerValue(prefix));
    }

    /** Fills the log of the payer's shard until a checkpoint starts. */
    void checkpointEu() throws IOException {
        Path valueFile = Files.write(directory.resolve("value"), new byte[LARGE_VALUE_BYTES]);
        for (int bytes = 0; bytes < RELEASE_CHECKPOINT_BYTES; bytes += LARGE_VALUE_BYTES) {
            euAdmin.putRecord("eu:payer", "deleted-filler", "@" + valueFile);
        }
        if (release.hasSharedLog()) {
            // Its checkpoint size depends on the memory.
            ClusterExtension.waitUntil("every store has the records", () -> {
                euAdmin.putRecord("eu:payer", "deleted-filler", "@" + valueFile);
                return EU_REGIONS.stream().allMatch(this::isCheckpointed);
            });
        }
        euAdmin.sendRequest("DELETE", "eu:payer/records/deleted-filler").requireStatus(204);
        for (String region : EU_REGIONS) {
            ClusterExtension.waitUntil(
                    region + " has the records in its store and no longer in its log", () -> isCheckpointed(region));
        }
    }

    /** A shared log leaves the bytes of truncated records in its recycled segments. */
    private boolean isCheckpointed(String region) {
        List<Path> files = listFilesWithMarker(region, "checkpointed");
        return release.hasSharedLog()
                ? files.stream().anyMatch(file -> file.getParent().endsWith("store"))
                : isOnlyIn("store", files);
    }

    private static void assertMarkerIsOnlyInLogs(String name) {
        // The third replica may not have received the write.
        List<Path> files = EU_REGIONS.stream()
                .flatMap(region -> listFilesWithMarker(region, name).stream())
                .toList();
        assertThat(isOnlyIn("log", files)).as("%s are log segments", files).isTrue();
    }

    private static boolean isOnlyIn(String directoryName, List<Path> files) {
        return !files.isEmpty()
                && files.stream().allMatch(file -> file.getParent().endsWith(directoryName));
    }

    private void recordExpectedState() throws IOException {
        Map<String, List<String>> residents = Map.of(
                "eu", List.of("eu:payer", "eu:pinned", "eu:copying"),
                "us", List.of("eu:moved", "us:resident", "us:erasing"),
                "br", List.of());
        for (String jurisdiction : JURISDICTIONS) {
            expectedRecords.putAll(exportResidents(jurisdiction, residents.get(jurisdiction)));
        }
        assertThat(expectedRecords.keySet())
                .hasSizeGreaterThan(JURISDICTIONS.size() * IMPORTED_CUSTOMER_COUNT * IMPORTED_RECORD_COUNT)
                .contains("eu:payer checkpointed/large", "eu:payer uncheckpointed/large", "eu:moved marker")
                .noneMatch(key -> key.contains("deleted"));
        for (String customerId : List.of("eu:payer", "eu:pinned", "eu:moved")) {
            expectedPlacements.put(customerId, readPlacement(customerId));
        }
        assertThat(expectedPlacements.get("eu:pinned").required("pinned").asBoolean())
                .isTrue();
    }

    /** No other node runs, so only the data directory can reveal it. */
    private void assertWrongSecretIsRefused() throws IOException {
        Path secretFile = getDataDirectory("eu-1").resolveSibling("cluster.secret");
        String secret = Files.readString(secretFile);
        Files.writeString(secretFile, "cd".repeat(32));

        assertThat(CLUSTER.runCommand("local", "restart", "eu-1").stderr()).contains(getWrongSecretError());

        Files.writeString(secretFile, secret);
    }

    /** Two replicas serve without the third only if neither distrusts its data directory. */
    private void assertEuServesWithTwoRegions() {
        CLUSTER.runLocal("restart", "eu-1");
        CLUSTER.runLocal("restart", "eu-2");
        assertThat(euAdmin.getRecord("eu:payer", "overwritten-later")).isEqualTo("new");
    }

    private void assertMoveFinishes(String moveId, String customerId, String source, String expectedHome)
            throws IOException {
        JsonNode done = runJson("move", "show", moveId, "--wait");
        assertThat(done.required("state").asText()).isEqualTo("done");
        verifyReceipt(done, source);
        assertThat(readPlacement(customerId).required("home").asText()).isEqualTo(expectedHome);
        assertNoCopy(source, customerId);
    }

    private void assertRetriesReplay() {
        for (Deposit deposit : deposits) {
            Curl curl = new Curl(CLUSTER, deposit.replayRegion(), "app");
            assertFieldsRemain(deposit.result(), sendDeposit(curl, deposit.customerId(), deposit.key()));
            Curl.Response mismatch = curl.sendRequest(
                    "DELETE", deposit.customerId() + "/records/balance", "--header", formatKeyHeader(deposit.key()));
            assertThat(mismatch.getField("code")).isEqualTo("idempotency_mismatch");
        }
        // Only the replay of its creation key answers 201 for an existing customer.
        euAdmin.createCustomer("eu:payer");
        euAdmin.sendRequest("PUT", "eu:payer", "--data", Curl.formatHome("eu-1"))
                .requireStatus(409);
    }

    private void assertReceiptRemainsValid(JsonNode oldMove) throws IOException {
        verifyReceipt(oldMove, "eu");
        verifyReceipt(oldMove.required("receipt"), "eu");
        JsonNode move = runJson("move", "show", oldMove.required("move_id").asText());
        assertFieldsRemain(oldMove, move);
        verifyReceipt(move, "eu");
    }

    private void assertDepartedCustomersStayAway() {
        assertThat(euAdmin.sendRequest("GET", "eu:erased/records/marker").getField("code"))
                .isEqualTo("customer_not_found");
        assertThat(euAdmin.sendRequest("PUT", "eu:erased", "--data", Curl.formatHome("eu-1"))
                        .getField("code"))
                .isEqualTo("customer_exists");
        assertThat(euAdmin.sendRequest("GET", "eu:moved/records/marker")
                        .requireStatus(421)
                        .getField("jurisdiction"))
                .isEqualTo("us");
        assertNoCopy("eu", "eu:erased");
        assertNoCopy("eu", "eu:moved");
    }

    private void assertStateIsAsExpected() throws IOException {
        Map<String, JsonNode> records = new TreeMap<>();
        for (String jurisdiction : JURISDICTIONS) {
            records.putAll(exportResidents(jurisdiction, NAMED_CUSTOMERS.get(jurisdiction)));
        }
        assertThat(records.keySet()).isEqualTo(expectedRecords.keySet());
        assertThat(records.keySet())
                .as("records with another value, version or home")
                .filteredOn(key -> !records.get(key).equals(expectedRecords.get(key)))
                .isEmpty();
        expectedPlacements.forEach((customerId, expected) -> assertFieldsRemain(expected, readPlacement(customerId)));
    }

    private void assertVersionsContinue() throws IOException {
        long oldVersion =
                expectedRecords.get("eu:payer balance").required("version").asLong();
        Curl.Response response = euAdmin.sendRequest(
                "PUT", "eu:payer/records/balance", "--header", "If-Match: \"" + oldVersion + "\"", "--data", "7");
        assertThat(Long.parseLong(response.requireStatus(200).getField("version")))
                .isGreaterThan(oldVersion);
        expectedRecords.putAll(exportRecords("eu-1", List.of("eu:payer")));
    }

    private void assertErasureReachesOldFiles() throws IOException {
        assertThat(listFilesWithMarker("eu-1", "checkpointed")).isNotEmpty();
        verifyReceipt(finishMove("erase", "eu:payer"), "eu");
        assertNoCopy("eu", "checkpointed");
        assertNoCopy("eu", "uncheckpointed");
    }

    private void makeDeposit(Curl curl, String customerId, String key, String replayRegion) {
        deposits.add(new Deposit(customerId, key, replayRegion, sendDeposit(curl, customerId, key)));
    }

    private static JsonNode sendDeposit(Curl curl, String customerId, String key) {
        Curl.Response response = curl.sendRequest(
                "POST", customerId + "/transactions", "--header", formatKeyHeader(key), "--data", DEPOSIT);
        return ((ObjectNode) response.requireStatus(200).parseBody()).retain("version", "results");
    }

    private static JsonNode depositWithJavaClient() throws IOException {
        return runJson("txn", "eu:payer", DEPOSIT, "--idempotency-key", "java-client");
    }

    private static String formatKeyHeader(String key) {
        return "Idempotency-Key: " + key;
    }

    static JsonNode finishMove(String... arguments) throws IOException {
        return runJson(Stream.of(List.of("customer"), List.of(arguments), List.of("--wait"))
                .flatMap(List::stream)
                .toArray(String[]::new));
    }

    /** Returns the id of the move once it is in {@code expectedState}, which it cannot leave while nodes are down. */
    private static String startMove(Curl admin, String customerId, String home, String expectedState) {
        String moveId = admin.sendRequest("POST", customerId + "/moves", "--data", Curl.formatHome(home))
                .requireStatus(202)
                .getField("move_id");
        ClusterExtension.waitUntil(
                "move " + moveId + " is " + expectedState,
                () -> admin.sendRequest("GET", customerId + "/moves/" + moveId)
                        .getField("state")
                        .equals(expectedState));
        return moveId;
    }

    private void verifyReceipt(JsonNode document, String source) throws IOException {
        Path file = Files.writeString(directory.resolve("receipt.json"), document.toString());
        Path caFile = CLUSTER.getCredentialFile(source + "-1", "admin", "ca");
        CommandResult.runInProcess("receipt", "verify", file.toString(), "--ca", caFile.toString())
                .requireSuccess();
    }

    private JsonNode readPlacement(String customerId) {
        return euAdmin.sendRequest("GET", customerId).requireStatus(200).parseBody();
    }

    private static Map<String, JsonNode> exportResidents(String jurisdiction, List<String> namedCustomers)
            throws IOException {
        List<String> customerIds = new ArrayList<>(listImportedCustomers(jurisdiction));
        customerIds.addAll(namedCustomers);
        return exportRecords(jurisdiction + "-1", customerIds);
    }

    /** Returns each record by customer id and key. It has a home unless one of the unfinished moves changes that. */
    private static Map<String, JsonNode> exportRecords(String region, List<String> customerIds) throws IOException {
        List<String> command = new ArrayList<>(List.of("export", "--region", region));
        command.addAll(customerIds);
        Map<String, JsonNode> records = new HashMap<>();
        String output = CLUSTER.runCommand(command.toArray(String[]::new))
                .requireSuccess()
                .stdout();
        for (String line : output.lines().toList()) {
            ObjectNode record = (ObjectNode) MAPPER.readTree(line);
            String customerId = record.required("customer").asText();
            // An earlier release exports no such line. The placements are compared separately.
            if (record.has("pinned") && !record.has("key")) {
                continue;
            }
            if (NAMED_CUSTOMERS.get("br").contains(customerId)) {
                record.remove("home");
            }
            records.put(
                    customerId + " " + record.path("key").asText(),
                    record.retain("home", "value", "value_base64", "version"));
        }
        return records;
    }

    private static List<String> listImportedCustomers(String jurisdiction) {
        return IntStream.range(0, IMPORTED_CUSTOMER_COUNT)
                .mapToObj(index -> jurisdiction + ":" + index)
                .toList();
    }

    private static JsonNode runJson(String... arguments) throws IOException {
        String[] command = Stream.concat(Stream.of(arguments), Stream.of("--output", "json"))
                .toArray(String[]::new);
        return MAPPER.readTree(CLUSTER.runCommand(command).requireSuccess().stdout());
    }

    /** A later version may add fields to an object, but may not remove or change one. */
    private static void assertFieldsRemain(JsonNode expected, JsonNode actual) {
        if (expected.isObject()) {
            expected.properties().forEach(field -> assertFieldsRemain(field.getValue(), actual.path(field.getKey())));
        } else if (expected.isArray()) {
            assertThat(actual).hasSameSizeAs(expected);
            IntStream.range(0, expected.size())
                    .forEach(index -> assertFieldsRemain(expected.get(index), actual.get(index)));
        } else {
            assertThat(actual.toString()).isEqualTo(expected.toString());
        }
    }

    private static String formatMarker(String name) {
        return "<marker " + name + ">";
    }

    /** The marker occurs twice, because a sector header of the log can cut one occurrence. */
    private static String formatMarkerValue(String name) {
        return formatMarker(name).repeat(2);
    }

    private static void assertNoCopy(String jurisdiction, String markerName) {
        for (int index = 1; index <= 3; index++) {
            assertThat(listFilesWithMarker(jurisdiction + "-" + index, markerName))
                    .isEmpty();
        }
    }

    /** Returns the node's files that hold the marker. A file that a running node deletes meanwhile is skipped. */
    private static List<Path> listFilesWithMarker(String region, String name) {
        String nodeDirectory = CLUSTER.getNodeField(region, "directory");
        return CommandResult.runCommand(List.of("grep", "-rlsF", formatMarker(name), nodeDirectory))
                .stdout()
                .lines()
                .map(Path::of)
                .toList();
    }
}
