package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.server.NodeConfig;
import io.domicile.testing.harness.DataFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * An operator's steps around a recovery from copies of data directories, which it keeps in {@code directory}. A command line
 * is split at its spaces. A target is a jurisdiction, or a regular expression for node names.
 */
record RecoverySteps(ClusterExtension cluster, Path directory) {
    static final long INITIAL_BALANCE = 1_000;

    CommandResult tryCommand(String commandLine) {
        return cluster.runCommand(commandLine.split(" "));
    }

    /** Returns the standard output. */
    String runCommand(String commandLine) {
        return tryCommand(commandLine).requireSuccess().stdout();
    }

    /** Creates a customer with {@link #INITIAL_BALANCE} in the first region of its issuer. */
    void openAccount(String customerId) {
        Curl curl = createCurl(customerId.substring(0, customerId.indexOf(':')));
        curl.createCustomer(customerId);
        curl.putRecord(customerId, "balance", Long.toString(INITIAL_BALANCE));
    }

    Curl createCurl(String jurisdiction) {
        return new Curl(cluster, jurisdiction + "-1", "admin");
    }

    /** Returns the balance, or empty if {@code jurisdiction} refuses the customer. */
    Optional<Long> findBalance(String jurisdiction, String customerId) {
        return Optional.of(createCurl(jurisdiction).sendRequest("GET", customerId + "/records/balance"))
                .filter(response -> response.status() == 200)
                .map(response -> Long.parseLong(response.body()));
    }

    /** Withdraws 100 in {@code eu}, always with the same idempotency key. */
    Curl.Response sendPayment(String customerId) {
        return createCurl("eu").sendRequest("POST", customerId + "/transactions", createPaymentOptions());
    }

    /** Like {@link #sendPayment}, but returns a retryable error too. */
    Curl.Response sendPaymentOnce(String customerId) {
        return createCurl("eu").sendOnce("POST", customerId + "/transactions", createPaymentOptions());
    }

    private static String[] createPaymentOptions() {
        return new String[] {"--header", "Idempotency-Key: payment", "--data", "{%s}".formatted(formatAddition(-100))};
    }

    /** Transfers 100 between two customers in {@code eu}, once per pair. */
    void sendTransfer(String payerId, String payeeId) {
        String parts = "{\"parts\": [{\"customer\": \"%s\", %s}, {\"customer\": \"%s\", %s}]}"
                .formatted(payerId, formatAddition(-100), payeeId, formatAddition(100));
        createCurl("eu")
                .sendRequest("POST", "/v1/transactions", "--header", "Idempotency-Key: " + payeeId, "--data", parts)
                .requireStatus(200);
    }

    /** Returns whether both customers are served, with balances that lack one part of a transfer. */
    boolean isHalfTransferServed(String payerId, String payeeJurisdiction, String payeeId) {
        return findBalance("eu", payerId)
                .flatMap(payerBalance -> findBalance(payeeJurisdiction, payeeId).map(balance -> payerBalance + balance))
                .filter(total -> total != 2 * INITIAL_BALANCE)
                .isPresent();
    }

    Digest computeDigest(String customerId) throws IOException {
        Path secretFile = ClusterDirectory.open(cluster.getDirectory()).getSecretFile();
        return new Digester(NodeConfig.readClusterSecret(secretFile)).computeDigest(customerId);
    }

    String createRestorePoint() throws IOException {
        return cluster.runForJson("backup", "create", "--region=eu-1")
                .required("restore_point")
                .asText();
    }

    /** Copies the data directories of the killed nodes of {@code target}, and starts those again. */
    void copyDisks(String target) throws IOException {
        for (JsonNode node : killNodes(target)) {
            DataFiles.replaceDirectory(getDataDirectory(node), Files.createDirectories(getCopyDirectory(node)));
        }
        cluster.startAllNodes();
    }

    /** Restarts the nodes of {@code target} on the files of {@link #copyDisks}. */
    void installCopies(String target) throws IOException {
        List<JsonNode> nodes = killNodes(target);
        for (JsonNode node : nodes) {
            DataFiles.replaceDirectory(getCopyDirectory(node), getDataDirectory(node));
        }
        nodes.parallelStream().forEach(node -> cluster.runLocal("restart", getName(node)));
    }

    /** Returns a directory with the present audit logs of all nodes. */
    Path collectAuditLogs() throws IOException {
        Path logs = directory.resolve("audit-logs");
        for (JsonNode node : listNodes(".*")) {
            DataFiles.replaceDirectory(
                    Path.of(node.required("directory").asText(), "audit"),
                    Files.createDirectories(logs.resolve(getName(node))));
        }
        return logs;
    }

    /** Recovers {@code eu}, which may leave quarantined customers, and retires its lost disks. */
    void recoverEurope(String options) throws IOException {
        CommandResult run = repeatWhileUnavailable(
                () -> tryCommand("region recover eu-1 --accept-data-loss --output=json " + options));
        assertThat(run.stdout()).as(run.stderr()).isNotEmpty();
        listRetireCommands(ClusterExtension.MAPPER.readTree(run.stdout())).forEach(this::runCommand);
    }

    /** Repeats a command that has failed as {@code unavailable}, as an operator would on a busy machine. */
    static CommandResult repeatWhileUnavailable(Supplier<CommandResult> command) {
        AtomicReference<CommandResult> run = new AtomicReference<>();
        ClusterExtension.waitUntil(
                "a run that does not fail as unavailable",
                () -> run.updateAndGet(_ -> command.get())
                        .stderr()
                        .lines()
                        .noneMatch(line ->
                                line.startsWith("error: unavailable") || line.startsWith("{\"code\":\"unavailable")));
        return run.get();
    }

    static List<String> listRetireCommands(JsonNode recoveryResult) {
        return recoveryResult
                .required("disks_to_retire")
                .valueStream()
                .map(disk -> "disk retire %s %s"
                        .formatted(
                                disk.required("node").asText(),
                                disk.required("disk_id").asText()))
                .toList();
    }

    private List<JsonNode> killNodes(String target) throws IOException {
        List<JsonNode> nodes = listNodes(target);
        nodes.forEach(node -> cluster.runLocal("kill", getName(node)));
        return nodes;
    }

    private List<JsonNode> listNodes(String target) throws IOException {
        return cluster.readStatus()
                .required("nodes")
                .valueStream()
                .filter(node -> getName(node).matches(target)
                        || node.required("jurisdiction").asText().equals(target))
                .toList();
    }

    private Path getCopyDirectory(JsonNode node) {
        return directory.resolve("copies").resolve(getName(node));
    }

    private static Path getDataDirectory(JsonNode node) {
        return Path.of(node.required("data_directory").asText());
    }

    private static String getName(JsonNode node) {
        return node.required("name").asText();
    }

    private static String formatAddition(long amount) {
        return "\"operations\": [{\"op\": \"add\", \"key\": \"balance\", \"amount\": %d}]".formatted(amount);
    }
}
