package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.client.RequestOptions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code customer restore} of customers whose files are damaged on all three replicas. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CustomerRestoreIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final List<String> REGIONS = List.of("eu-1", "eu-2", "eu-3");
    private static final List<String> CUSTOMER_IDS =
            List.of("eu:killed", "eu:concurrent", "eu:kept", "eu:lost", "eu:many-keys");

    /** One bit of each stored copy of this text is flipped. */
    private static final String DAMAGED_TEXT = "damaged-text";

    /** Enough customers to reach every shard. */
    private static final int FILLER_COUNT = 32;

    /** More than one window of the input, so a command that reads a pipe sends requests before its end. */
    private static final int RECORD_COUNT = 40_000;

    /** With 250 bytes each, they exceed the first part of a restore. */
    private static final List<String> IMPORTED_KEYS =
            IntStream.range(0, 30_000).mapToObj("%0250d"::formatted).toList();

    /** A few markers can fit into the first part of a restore. */
    private static final int FEE_COUNT = 20;

    private final List<Process> processes = new ArrayList<>();
    private final Map<String, Long> paymentVersions = new HashMap<>();
    private DomicileClient connection;
    private BlockingClient client;
    private boolean hasDamagedCustomers;

    @TempDir
    private Path directory;

    @BeforeEach
    void openClient() throws IOException {
        connection = CLUSTER.openClient("eu-1");
        client = connection.asBlocking();
        if (!hasDamagedCustomers) {
            createDamagedCustomers();
            hasDamagedCustomers = true;
        }
    }

    @AfterEach
    void closeClient() {
        processes.forEach(Process::destroyForcibly);
        connection.close();
    }

    @Test
    void refusesCustomerAfterKilledRestoreUntilItIsRepeated() throws Exception {
        startUnfinishedRestore("eu:killed", "first").destroyForcibly().waitFor();
        REGIONS.forEach(region -> CLUSTER.runLocal("kill", region));
        CLUSTER.startAllNodes();

        assertThatThrownBy(() -> client.get("eu:killed", "first/0")).hasMessageContaining("customer restore");
        assertThatThrownBy(() -> sendPayment("eu:killed", "new")).hasMessageContaining("customer restore");
        assertThat(listQuarantinedCustomers()).containsPattern("eu:killed\t.*\tunfinished_restore");
        runRestore("eu:killed", createExport("eu:killed", "second")).requireSuccess();

        assertThat(listQuarantinedCustomers()).doesNotContain("eu:killed");
        // The file has no versions, so it does not say whether it includes the payment.
        assertThatThrownBy(() -> sendPayment("eu:killed", "payment")).hasMessageStartingWith("outcome_unknown");
        assertThat(exportLines("eu:killed")).hasSize(RECORD_COUNT).allMatch(line -> line.contains("second/"));
    }

    @Test
    void laterRestoreSupersedesRunningOne() throws Exception {
        Process first = startUnfinishedRestore("eu:concurrent", "first");
        Process second = startUnfinishedRestore("eu:concurrent", "second");

        first.getOutputStream().close();
        assertThat(first.waitFor()).isOne();
        assertThat(first.getErrorStream()).asString(UTF_8).contains("another restore");
        second.getOutputStream().close();
        assertThat(second.waitFor()).isZero();

        assertThat(exportLines("eu:concurrent")).hasSize(RECORD_COUNT).allMatch(line -> line.contains("second/"));
    }

    @Test
    void retryOfPaymentAfterRestoreHasNoEffect() throws IOException {
        String line = createLine("eu:kept", "balance");
        String exportFields = ", \"version\": %d, \"digest\": \"%s\"}"
                .formatted(paymentVersions.get("eu:kept"), connection.computeDigest("eu:kept"));
        runRestore("eu:kept", line.replace("}", exportFields)).requireSuccess();

        sendPayment("eu:kept", "payment");

        assertThat(client.get("eu:kept", "balance").value()).isEqualTo(Contents.ofUtf8("100"));
    }

    @Test
    void lossOfIdempotencyKeysNeedsConfirmation() throws IOException {
        String export = "{\"customer\": \"eu:lost\", \"idempotency_keys_base64\": [\"/wA=\"]}\n"
                + createLine("eu:lost", "balance");
        RequestOptions binaryKey =
                new RequestOptions.Values(Contents.copyOf(new byte[] {-1, 0}), /* quorumRead= */ false);

        // The customer's id is in the same block as its key, so the digest stands for it.
        assertThat(listQuarantinedCustomers()).containsPattern("(\\p{XDigit}{32})\t\\1\teu-1\tdamaged");
        assertThat(CLUSTER.runCommand("export", "--all").stderr())
                .contains("id is unreadable", "customers were rejected");
        assertThat(runRestore("eu:lost", export).stderr()).contains("idempotency keys", "--yes", "nothing was changed");
        assertThatThrownBy(() -> client.get("eu:lost", "balance")).hasMessageContaining("damaged");
        assertThat(runRestore("eu:lost", export, "--yes").requireSuccess().stdout())
                .contains("idempotency keys");

        assertThatThrownBy(() -> client.transact("eu:lost", List.of(Operation.add("balance", 100)), binaryKey))
                .hasMessageContaining("before an export");
        assertThat(client.get("eu:lost", "balance").value()).isEqualTo(Contents.ofUtf8("100"));

        List<Operation> payment = List.of(Operation.add("balance", 1));
        RequestOptions newKey = RequestOptions.withIdempotencyKey("after the restore");
        assertThatThrownBy(() -> client.transact("eu:lost", payment, newKey)).hasMessageContaining("customer release");
        CLUSTER.runCommand("customer", "release", "eu:lost", "--yes").requireSuccess();
        client.transact("eu:lost", payment, newKey);
        assertThat(client.get("eu:lost", "balance").value()).isEqualTo(Contents.ofUtf8("101"));
    }

    @Test
    void keepsIdempotencyKeysThatExceedFirstPart() throws IOException {
        assertThat(runRestore("eu:many-keys", createLine("eu:many-keys", "balance"))
                        .requireSuccess()
                        .stdout())
                .contains("all idempotency keys are kept");

        String exported =
                CLUSTER.runCommand("export", "eu:many-keys").requireSuccess().stdout();
        assertThat(Pattern.compile("\\d{250}").matcher(exported).results().count())
                .isEqualTo(IMPORTED_KEYS.size());
        assertThatThrownBy(() -> sendPayment("eu:many-keys", "payment")).hasMessageStartingWith("outcome_unknown");
        IntStream.range(0, FEE_COUNT)
                .forEach(index -> assertThatThrownBy(() -> sendFee(index)).hasMessageStartingWith("outcome_unknown"));
        sendPayment("eu:many-keys", "new");
        assertThat(client.get("eu:many-keys", "balance").value()).isEqualTo(Contents.ofUtf8("200"));
    }

    /** The first part only reads, so the payer has the marker but not the idempotency key. */
    private void sendFee(int index) {
        client.transactAcross(
                List.of(
                        Part.of("eu:reader", Operation.get("balance")),
                        Part.of("eu:many-keys", Operation.add("balance", -1))),
                RequestOptions.withIdempotencyKey("fee-" + index));
    }

    private void createDamagedCustomers() throws IOException {
        for (String customerId : CUSTOMER_IDS) {
            client.createCustomer(customerId, "eu-1");
            client.put(customerId, "document", Contents.ofUtf8("-".repeat(4_000) + DAMAGED_TEXT));
            paymentVersions.put(
                    customerId, sendPayment(customerId, customerId.equals("eu:lost") ? DAMAGED_TEXT : "payment"));
        }
        Path keyFile = Files.write(
                directory.resolve("keys.jsonl"),
                IMPORTED_KEYS.stream()
                        .map("{\"customer\": \"eu:many-keys\", \"idempotency_keys\": [\"%s\"]}"::formatted)
                        .toList());
        CLUSTER.runCommand("import", keyFile.toString()).requireSuccess();
        client.createCustomer("eu:reader", "eu-1");
        IntStream.range(0, FEE_COUNT).forEach(this::sendFee);
        IntStream.range(0, FILLER_COUNT).forEach(index -> client.createCustomer("eu:filler-" + index, "eu-1"));
        for (String region : REGIONS) {
            while (!isCheckpointed(region)) {
                growLogs();
            }
        }
        growLogs();
        for (String region : REGIONS) {
            CLUSTER.runLocal("kill", region);
        }
        for (String region : REGIONS) {
            for (Path segment : listSegments(region)) {
                damageSegment(segment);
            }
        }
        CLUSTER.startAllNodes();
        for (String customerId : CUSTOMER_IDS) {
            assertThatThrownBy(() -> client.get(customerId, "document")).hasMessageContaining("damaged");
        }
    }

    /** A checkpoint starts when a log has reached its size limit. */
    private void growLogs() {
        Contents value = Contents.copyOf(new byte[1 << 20]);
        IntStream.range(0, FILLER_COUNT).forEach(index -> client.put("eu:filler-" + index, "key", value));
    }

    private static boolean isCheckpointed(String region) throws IOException {
        List<String> unsavedIds = new ArrayList<>(CUSTOMER_IDS);
        for (Path segment : listSegments(region)) {
            try {
                unsavedIds.removeIf(Files.readString(segment, ISO_8859_1)::contains);
            } catch (NoSuchFileException _) {
                // The cleaner has deleted the segment.
            }
        }
        return unsavedIds.isEmpty();
    }

    private long sendPayment(String customerId, String idempotencyKey) {
        return client.transact(
                        customerId,
                        List.of(Operation.add("balance", 100)),
                        RequestOptions.withIdempotencyKey(idempotencyKey))
                .version();
    }

    /** Returns a command that has sent a request, and waits for the end of its standard input. */
    private Process startUnfinishedRestore(String customerId, String keyPrefix) throws IOException {
        long epoch = client.locate(customerId).epoch();
        Process process = new ProcessBuilder(
                        System.getProperty("domicile.home") + "/bin/domicile",
                        "customer",
                        "restore",
                        customerId,
                        "-",
                        "--dir=" + CLUSTER.getDirectory())
                .start();
        processes.add(process);
        process.getOutputStream().write(createExport(customerId, keyPrefix).getBytes(UTF_8));
        process.getOutputStream().flush();
        ClusterExtension.waitUntil(
                "the first request", () -> client.locate(customerId).epoch() > epoch);
        return process;
    }

    private CommandResult runRestore(String customerId, String export, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("export.jsonl"), export);
        return CLUSTER.runCommand(
                Stream.concat(Stream.of("customer", "restore", customerId, file.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }

    private static String listQuarantinedCustomers() {
        return CLUSTER.runCommand("customer", "list", "--quarantined")
                .requireSuccess()
                .stdout();
    }

    private static List<String> exportLines(String customerId) {
        return CLUSTER.runCommand("export", customerId)
                .requireSuccess()
                .stdout()
                .lines()
                .filter(line -> line.contains("\"key\""))
                .toList();
    }

    private static String createExport(String customerId, String keyPrefix) {
        return IntStream.range(0, RECORD_COUNT)
                .mapToObj(index -> createLine(customerId, keyPrefix + "/" + index))
                .collect(Collectors.joining());
    }

    private static String createLine(String customerId, String key) {
        return "{\"customer\": \"%s\", \"key\": \"%s\", \"value\": \"100\"}\n".formatted(customerId, key);
    }

    private static List<Path> listSegments(String region) throws IOException {
        List<Path> segments = new ArrayList<>();
        for (int shard = 0; shard < ClusterExtension.SHARD_COUNT; shard++) {
            try (Stream<Path> files =
                    Files.list(Path.of(CLUSTER.getNodeField(region, "data_directory"), "shard-" + shard, "store"))) {
                files.filter(file -> file.getFileName().toString().startsWith("segment-"))
                        .forEach(segments::add);
            }
        }
        return segments;
    }

    private static void damageSegment(Path segment) throws IOException {
        String bytes = Files.readString(segment, ISO_8859_1);
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
            for (int offset = bytes.indexOf(DAMAGED_TEXT);
                    offset >= 0;
                    offset = bytes.indexOf(DAMAGED_TEXT, offset + 1)) {
                file.seek(offset);
                file.write(bytes.charAt(offset) ^ 1);
            }
        }
    }
}
