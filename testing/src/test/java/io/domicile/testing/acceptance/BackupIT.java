package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.connection.Router;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.cli.transfer.Retries;
import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Json;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A backup agent on real processes. */
class BackupIT {
    private static final String AGENT = "eu-backup-0";
    private static final int ACCOUNT_COUNT = 30;
    private static final long INITIAL_BALANCE = 1_000;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    private Path agentDirectory;

    @BeforeEach
    void startAgent() throws IOException {
        CLUSTER.runLocal("add-backup", "eu").requireSuccess();
        agentDirectory = Path.of(CLUSTER.readStatus().at("/backups/0/directory").asText());
    }

    @Test
    void hasEveryAcknowledgedPaymentThroughMovesRegionLossAndKilledAgent() throws IOException {
        AtomicLongArray depositCounts = new AtomicLongArray(ACCOUNT_COUNT);
        List<String> accounts = IntStream.range(0, ACCOUNT_COUNT)
                .mapToObj(index -> "eu:account-" + index)
                .toList();
        List<String> cuts = new ArrayList<>();
        AtomicBoolean isStopped = new AtomicBoolean();
        try (DomicileClient client = CLUSTER.openClient("eu-2");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < ACCOUNT_COUNT; index++) {
                client.asBlocking().createCustomer(accounts.get(index), "eu-" + (1 + index % 3));
                client.asBlocking().transact(accounts.get(index), List.of(Operation.add("balance", INITIAL_BALANCE)));
            }
            List<Future<?>> workers = IntStream.range(0, 4)
                    .<Future<?>>mapToObj(seed -> executor.submit(() -> {
                        for (SplittableRandom random = new SplittableRandom(seed); !isStopped.get(); ) {
                            sendPayment(client, accounts, random, depositCounts);
                        }
                    }))
                    .toList();
            try {
                cuts.add(createRestorePoint());
                moveAndSearch(client, "eu:first-mover", () -> {});
                CLUSTER.runLocal("kill", "eu-1").requireSuccess();
                cuts.add(createRestorePoint());
                CLUSTER.runLocal("restart", "eu-1").requireSuccess();
                moveAndSearch(
                        client,
                        "eu:second-mover",
                        () -> CLUSTER.runLocal("kill", AGENT).requireSuccess());
                long[] acknowledgedCounts = IntStream.range(0, ACCOUNT_COUNT)
                        .mapToLong(depositCounts::get)
                        .toArray();
                cuts.add(createRestorePoint());
                Map<String, Long> backedUp = exportNumbers(accounts, cuts.getLast(), "deposits");
                for (int index = 0; index < ACCOUNT_COUNT; index++) {
                    assertThat(backedUp.getOrDefault(accounts.get(index), 0L))
                            .isGreaterThanOrEqualTo(acknowledgedCounts[index]);
                }
                assertThat(LongStream.of(acknowledgedCounts).sum()).isGreaterThan(100);
            } finally {
                isStopped.set(true);
            }
            assertThat(workers).allSatisfy(Future::get);
        }
        // Any time is a cut, also one at which the agent was down.
        Instant first = Instant.parse(cuts.getFirst());
        Duration step = Duration.between(first, Instant.parse(cuts.getLast())).dividedBy(7);
        IntStream.range(1, 7)
                .forEach(index -> cuts.add(first.plus(step.multipliedBy(index)).toString()));
        for (String cut : cuts) {
            assertThat(exportNumbers(accounts, cut, "balance").values().stream()
                            .mapToLong(Long::longValue)
                            .sum())
                    .as("the balances at %s", cut)
                    .isEqualTo(ACCOUNT_COUNT * INITIAL_BALANCE);
        }
    }

    @Test
    void undoesKeysOfCustomerWhoseRecordsAreUnchanged() throws IOException {
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            BlockingClient app = client.asBlocking();
            app.createCustomer("eu:clearing", "eu-1");
            app.transact("eu:clearing", List.of(Operation.add("balance", 100)), RequestOptions.DEFAULT);
            String time = createRestorePoint();
            List<Operation> payout = List.of(Operation.add("balance", -40));
            RequestOptions payoutKey = RequestOptions.withIdempotencyKey("payout");
            app.transact("eu:clearing", payout, payoutKey);
            app.transact("eu:clearing", List.of(Operation.add("balance", 40)), RequestOptions.DEFAULT);

            JsonNode restored = CLUSTER.runForJson("backup", "restore", "eu:clearing", "--at", time, "--yes");

            assertThat(restored.at("/customers/0/undone_write_count").asInt()).isEqualTo(2);
            assertThatThrownBy(() -> app.transact("eu:clearing", payout, payoutKey))
                    .hasMessageStartingWith("write_undone");
        }
    }

    @Test
    void restoresAfterPreviewAndRefusesUndoneKey() throws IOException {
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            BlockingClient app = client.asBlocking();
            app.createCustomer("eu:ada", "eu-1");
            app.put("eu:ada", "name", Contents.ofUtf8("Ada"));
            app.put("eu:ada", "card", Contents.ofUtf8("1234"));
            RequestOptions keptKey = RequestOptions.withIdempotencyKey("kept");
            long keptVersion = app.transact("eu:ada", List.of(Operation.add("balance", 500)), keptKey)
                    .version();
            String time = createRestorePoint();
            List<Operation> damage =
                    List.of(Operation.add("balance", -500), Operation.delete("card"), Operation.add("junk", 1));
            RequestOptions undoneKey = RequestOptions.withIdempotencyKey("undone");
            long version = app.transact("eu:ada", damage, undoneKey).version();

            CommandResult unconfirmed = CLUSTER.runCommand("backup", "restore", "eu:ada", "--at", time);
            assertThat(unconfirmed.stderr()).contains("undoes 1 writes of 1 customers; pass --yes");
            assertThat(runRestore(time, "eu:ada", "--if-version", Long.toString(keptVersion))
                            .stderr())
                    .contains("condition_failed");
            assertThat(runRestore(time, "eu:ada", "eu:nobody").stderr())
                    .contains("customer_not_found", "nothing was changed");
            assertThat(readRecords(app, "eu:ada")).containsOnlyKeys("balance", "junk", "name");

            JsonNode restored = CLUSTER.runForJson("backup", "restore", "eu:ada", "--at", time, "--yes")
                    .at("/customers/0");

            assertThat(restored.required("version").asLong()).isEqualTo(version);
            assertThat(restored.required("put_count").asInt()).isEqualTo(2);
            assertThat(readRecords(app, "eu:ada")).isEqualTo(Map.of("balance", "500", "card", "1234", "name", "Ada"));
            assertThat(app.transact("eu:ada", List.of(Operation.add("balance", 500)), keptKey)
                            .version())
                    .isEqualTo(keptVersion);
            assertThatThrownBy(() -> app.transact("eu:ada", damage, undoneKey)).hasMessageStartingWith("write_undone");
            assertThat(runRestore(time, "eu:ada").requireSuccess().stdout()).contains("unchanged");
        }
    }

    @Test
    void restoresDifferenceOfSeveralParts() throws IOException {
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            BlockingClient app = client.asBlocking();
            app.createCustomer("eu:large", "eu-1");
            IntStream.range(0, 12)
                    .forEach(index ->
                            app.put("eu:large", "key" + index, Contents.ofUtf8((index + "x").repeat(400_000))));
            Map<String, String> records = readRecords(app, "eu:large");
            String time = createRestorePoint();
            IntStream.range(1, 14).forEach(index -> app.put("eu:large", "key" + index, Contents.ofUtf8("damaged")));

            runRestore(time, "eu:large").requireSuccess();

            assertThat(readRecords(app, "eu:large").equals(records)).isTrue();
        }
    }

    @Test
    void findsAgentThatReplacedThatOfAnOldDirectory() throws IOException {
        ObjectMapper mapper = Json.createMapper();
        JsonNode topology =
                mapper.readTree(CLUSTER.getDirectory().resolve("cluster.json").toFile());
        ObjectNode map = (ObjectNode) topology.at("/jurisdictions/0");
        map.put("version", map.required("version").asLong() - 1);
        ((ObjectNode) map.at("/backups/0"))
                .put("name", "former")
                .put("port", map.at("/regions/0/nodes/0/http_port").asInt());
        ClusterDirectory oldDirectory =
                new ClusterDirectory(CLUSTER.getDirectory(), mapper.treeToValue(topology, Topology.class));

        try (Router router = Router.connectDirectory(oldDirectory, null, Role.ADMIN, UnaryOperator.identity());
                BackupClient client = BackupClient.connectAgent(router, "eu", null, _ -> true)) {
            assertThat(client.getName()).isEqualTo(AGENT);
        }
    }

    @Test
    void refusesWrongTimesRolesAndRepositories() throws IOException {
        new Curl(CLUSTER, "eu-1", "app").createCustomer("eu:refusals");
        String time = createRestorePoint();
        for (String outside : List.of("2020-01-01T00:00:00Z", "2100-01-01T00:00:00+01:00")) {
            assertThat(CLUSTER.runCommand("backup", "export", "eu:refusals", "--at", outside)
                            .stderr())
                    .contains("invalid_argument", "is outside the backup, which reaches from");
        }
        assertThat(CLUSTER.runCommand("backup", "export", "eu:refusals", "--at", "yesterday")
                        .stderr())
                .contains("expected a time");
        assertThat(CLUSTER.runCommand("backup", "remove", AGENT, "--yes").stderr())
                .contains("is running");
        assertThat(CLUSTER.runCommand("feed", "disable", "--region=eu-1").stderr())
                .contains("run 'backup remove' first");
        assertThat(runAgent(agentDirectory).stderr()).contains("another process uses the repository");

        Topology topology = ClusterDirectory.open(CLUSTER.getDirectory()).topology();
        Topology.Backup backup =
                topology.findJurisdiction("eu").orElseThrow().backups().getFirst();
        Map.of("eu-1 app", "needs role admin", "eu-1 operator", "needs role admin", "us-1 admin", "does not answer")
                .forEach((user, error) -> {
                    String[] names = user.split(" ", -1);
                    CredentialFiles files = CredentialFiles.resolve(
                            CLUSTER.getDirectory().resolve("credentials").resolve(names[0]), names[1]);
                    try (BackupClient client = new BackupClient(topology, backup, files)) {
                        assertThatThrownBy(client::fetchReport).hasMessageContaining(error);
                    }
                });

        for (String file :
                List.of("backup.json", "cluster.json", "cluster.secret", "ca.pem", "backup.pem", "backup.key")) {
            Files.copy(agentDirectory.resolve(file), directory.resolve(file));
        }
        Files.createDirectories(directory.resolve("data/store-0"));
        assertThat(runAgent(directory).stderr()).contains("is not the agent's repository");
        Files.copy(agentDirectory.resolve("data/repository.json"), directory.resolve("data/repository.json"));
        Map.of("ca", "ca.pem", "cert", "backup.pem", "key", "backup.key")
                .forEach((field, file) ->
                        copyFile(CLUSTER.getCredentialFile("us-1", "backup", field), directory.resolve(file)));
        assertThat(runAgent(directory).stderr())
                .contains("in jurisdiction us", "but the repository belongs to backup " + AGENT);
        CLUSTER.runCommand("backup", "export", "eu:refusals", "--at", time).requireSuccess();
    }

    @Test
    void reportsAndRepairsDamage() throws IOException {
        String value = "damaged-" + UUID.randomUUID();
        Curl app = new Curl(CLUSTER, "eu-1", "app");
        app.createCustomer("eu:damaged");
        app.putRecord("eu:damaged", "key", value);
        createRestorePoint();
        CLUSTER.runCommand("backup", "verify", "--region=eu-1").requireSuccess();
        for (String file : findFiles(value)) {
            String bytes = Files.readString(Path.of(file), StandardCharsets.ISO_8859_1);
            try (FileChannel channel =
                    FileChannel.open(Path.of(file), StandardOpenOption.WRITE, StandardOpenOption.SYNC)) {
                channel.write(ByteBuffer.wrap(new byte[] {'X'}), bytes.lastIndexOf(value));
            }
        }

        assertThat(CLUSTER.runCommand("backup", "verify", "--region=eu-1").stderr())
                .contains("check_failed", "the earlier history of 1 customers is lost");

        assertThat(CLUSTER.runCommand("backup", "export", "eu:damaged", "--at", createRestorePoint())
                        .requireSuccess()
                        .stdout())
                .contains(value);
        String config = agentDirectory.resolve("backup.json").toString();
        assertThat(CommandResult.runInProcess("audit", "--config", config).stderr())
                .contains("is running");
        CLUSTER.runLocal("kill", AGENT).requireSuccess();
        Files.writeString(agentDirectory.resolve("data/stray"), value);
        assertThat(CommandResult.runInProcess("audit", "--config", config).stdout())
                .contains("unexpected_file")
                .doesNotContain("not_resident", "erased_generation");
        Files.delete(agentDirectory.resolve("data/stray"));
    }

    /** {@code fault} runs before the move. If it has stopped the agent, the move must wait for its restart. */
    private void moveAndSearch(DomicileClient client, String customerId, Runnable fault) throws IOException {
        String secret = "secret-" + UUID.randomUUID();
        Retries.sendRequest(() -> client.asBlocking().createCustomer(customerId, "eu-2"));
        client.asBlocking().put(customerId, secret, Contents.ofUtf8(secret));
        client.asBlocking().delete(customerId, secret);
        createRestorePoint();
        assertThat(findFiles(secret)).isNotEmpty();
        assertThat(findFiles(customerId)).isNotEmpty();
        fault.run();
        Path receipt = directory.resolve(secret + ".json");
        CompletableFuture<CommandResult> move = CompletableFuture.supplyAsync(
                () -> CLUSTER.runCommand(
                        "customer", "move", customerId, "--home", "us-1", "--receipt", receipt.toString()),
                Thread::startVirtualThread);
        if (CLUSTER.readStatus().at("/backups/0/pid").isNull()) {
            ClusterExtension.waitUntil(
                    "the move to wait only for the agent",
                    () -> CLUSTER.runCommand("status", "--region=eu-2", "--output=json")
                            .stdout()
                            .matches("(?s).*\"waiting_for\" : \\[ \"" + AGENT + "\" ].*\"state\" : \"down\".*"));
            CLUSTER.runLocal("restart", AGENT).requireSuccess();
        }
        move.join().requireSuccess();
        assertThat(findFiles(secret)).isEmpty();
        assertThat(findFiles(customerId)).isEmpty();
        assertThat(CLUSTER.runCommand("receipt", "verify", receipt.toString())
                        .requireSuccess()
                        .stdout())
                .contains(AGENT);
    }

    private static void sendPayment(
            DomicileClient client, List<String> accounts, SplittableRandom random, AtomicLongArray depositCounts) {
        int payer = random.nextInt(ACCOUNT_COUNT);
        int payee = (payer + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        long amount = random.nextLong(1, 20);
        boolean isAcknowledged = client.transactAcross(List.of(
                        Part.of(accounts.get(payer), Operation.add("balance", -amount)),
                        Part.of(accounts.get(payee), Operation.add("balance", amount), Operation.add("deposits", 1))))
                .handle((_, error) -> error == null)
                .join();
        depositCounts.addAndGet(payee, isAcknowledged ? 1 : 0);
    }

    private static Map<String, Long> exportNumbers(List<String> customerIds, String time, String key)
            throws IOException {
        String[] arguments = Stream.concat(Stream.of("backup", "export", "--at", time), customerIds.stream())
                .toArray(String[]::new);
        Map<String, Long> numbers = new HashMap<>();
        for (String text :
                CLUSTER.runCommand(arguments).requireSuccess().stdout().lines().toList()) {
            JsonNode line = ClusterExtension.MAPPER.readTree(text);
            if (line.path("key").asText().equals(key)) {
                numbers.put(
                        line.required("customer").asText(),
                        line.required("value").asLong());
            }
        }
        return numbers;
    }

    private static Map<String, String> readRecords(BlockingClient app, String customerId) {
        Map<String, String> records = new HashMap<>();
        for (Optional<ScanQuery> query = Optional.of(ScanQuery.ofPrefix("")); query.isPresent(); ) {
            ScanPage page = app.scan(customerId, query.get());
            page.records()
                    .forEach(entry -> records.put(
                            entry.key().toByteString().toStringUtf8(),
                            entry.value().toByteString().toStringUtf8()));
            query = page.nextQuery();
        }
        return records;
    }

    @Test
    void importWritesLinesThatRestoreHasUndone() throws IOException {
        CLUSTER.runCommand("customer", "create", "eu:reimported").requireSuccess();
        String time = createRestorePoint();
        Path file = Files.writeString(
                directory.resolve("input.jsonl"),
                "{\"customer\": \"eu:reimported\", \"key\": \"name\", \"value\": \"Ada\"}");
        CLUSTER.runCommand("import", file.toString()).requireSuccess();
        runRestore(time, "eu:reimported").requireSuccess();

        CLUSTER.runCommand("import", file.toString()).requireSuccess();

        assertThat(CLUSTER.runCommand("get", "eu:reimported", "name").stdout()).startsWith("Ada");
    }

    private static String createRestorePoint() throws IOException {
        return CLUSTER.runForJson("backup", "create", "--region=eu-2")
                .required("restore_point")
                .asText();
    }

    private static CommandResult runRestore(String time, String... arguments) {
        return CLUSTER.runCommand(
                Stream.concat(Stream.of("backup", "restore", "--yes", "--at", time), Stream.of(arguments))
                        .toArray(String[]::new));
    }

    private static CommandResult runAgent(Path agentDirectory) {
        return CommandResult.runInProcess(
                "backup",
                "run",
                "--config",
                agentDirectory.resolve("backup.json").toString());
    }

    private static void copyFile(Path source, Path target) {
        try {
            Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> findFiles(String text) {
        return CommandResult.runCommand(List.of("grep", "-rlFs", text, agentDirectory.toString()))
                .stdout()
                .lines()
                .toList();
    }
}
