package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.console.CommandFiles;
import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.client.RequestOptions;
import io.domicile.testing.harness.Marker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Follows the runbook for a jurisdiction that has lost all its disks. */
class BackupSeedIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final List<String> REGIONS = List.of("eu-1", "eu-2", "eu-3");
    private static final List<String> ACCOUNTS =
            IntStream.range(0, 12).mapToObj(index -> "eu:account-" + index).toList();
    private static final int DOCUMENT_COUNT = 6;
    private static final Marker DEPARTED = new Marker(1, Marker.Field.VALUE);
    private static final Marker ERASED = new Marker(2, Marker.Field.VALUE);
    private static final Marker ERASED_AFTERWARDS = new Marker(3, Marker.Field.VALUE);
    private static final RequestOptions PAYMENT_KEY = RequestOptions.withIdempotencyKey("payment");

    private final AtomicLong paymentCount = new AtomicLong();
    private final AtomicBoolean isPaying = new AtomicBoolean(true);

    @Test
    void restoresOneCutWithoutThoseWhoHaveLeftOrWereErased() throws IOException {
        CLUSTER.runLocal("add-backup", "eu");
        Curl europe = new Curl(CLUSTER, "eu-1", "admin");
        Curl america = new Curl(CLUSTER, "us-1", "admin");
        long earlierPaymentCount;
        String time;
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            createCustomers(client.asBlocking(), europe, america);
            List<CompletableFuture<Void>> payers = IntStream.range(0, 4)
                    .mapToObj(seed -> CompletableFuture.runAsync(
                            () -> sendPayments(client.asBlocking(), new Random(seed)), Thread::startVirtualThread))
                    .toList();
            ClusterExtension.waitUntil("200 payments", () -> paymentCount.get() >= 200);
            earlierPaymentCount = paymentCount.get();
            time = createRestorePoint();
            isPaying.set(false);
            payers.forEach(CompletableFuture::join);
        }
        europe.putRecord("eu:kept", "key", "after the restore point");
        europe.moveCustomer("eu:departed", "us-1");
        america.moveCustomer("us:arrived", "eu-2");
        CLUSTER.runForJson("customer", "erase", "eu:erased", "--wait");
        sendLaterPayment();
        sendPayment("retried", "retried");
        String laterTime = createRestorePoint();

        REGIONS.forEach(region -> CLUSTER.runLocal("kill", region));
        assertThat(runSeed("eu-1", time).stderr()).contains("has data; nothing was changed");
        for (String region : REGIONS) {
            CommandFiles.clearDirectory(Path.of(CLUSTER.getNodeField(region, "data_directory")));
        }
        assertThat(runSeed("eu-1", "2020-01-01T00:00:00Z").stderr()).contains("is outside the backup");
        // The third region stays empty, and the first is seeded twice.
        for (String region : List.of("eu-1", "eu-1", "eu-2")) {
            JsonNode result = ClusterExtension.MAPPER.readTree(
                    runSeed(region, time).requireSuccess().stdout());
            assertThat(result.required("later_customer_count").asInt()).isOne();
            assertThat(result.required("lost_customer_count").asInt()).isZero();
        }
        assertThat(runSeed("eu-2", laterTime).stderr()).contains("has a seed of another time");
        REGIONS.forEach(region -> CLUSTER.runLocal("restart", region));
        JsonNode recovery = CLUSTER.runForJson("region", "recover", "eu-1", "--accept-data-loss");

        assertThat(europe.getRecord("eu:kept", "key")).isEqualTo("before");
        assertThat(europe.getRecord("us:arrived", "key")).isEqualTo("arrived");
        assertThat(america.getRecord("eu:departed", "key")).isEqualTo(DEPARTED.getText());
        europe.sendRequest("GET", "eu:departed/records/key").requireStatus(421);
        europe.sendRequest("GET", "eu:erased/records/key").requireStatus(404);
        assertThat(CLUSTER.runCommand("customer", "create", "eu:erased").stderr())
                .contains("customer_exists");
        assertThat(CLUSTER.findMarkers("eu")).contains(ERASED_AFTERWARDS).doesNotContain(DEPARTED, ERASED);
        requireRecordsInEveryRegion(earlierPaymentCount);
        requireErasureAndBackup(recovery, europe);
        requireKeyOfRestoredPayment(europe, laterTime);
    }

    /** The seed lacks the later payment and its key. A restore brings back both, and the next one undoes both. A payment that was retried before stays. */
    private static void requireKeyOfRestoredPayment(Curl europe, String laterTime) throws IOException {
        sendPayment("retried", "retried");
        String timeWithoutPayment = createRestorePoint();
        for (int count = 0; count < 2; count++) {
            CLUSTER.runForJson("backup", "restore", "eu:kept", "--at", laterTime, "--yes");
            sendLaterPayment();
            assertThat(europe.getRecord("eu:kept", "paid")).isEqualTo("12");

            CLUSTER.runForJson("backup", "restore", "eu:kept", "--at", timeWithoutPayment, "--yes");
            assertThatThrownBy(BackupSeedIT::sendLaterPayment).hasMessageStartingWith("write_undone");
            sendPayment("retried", "retried");
            assertThat(europe.getRecord("eu:kept", "retried")).isEqualTo("7");
        }
    }

    private static void sendLaterPayment() {
        sendPayment("paid", "later");
    }

    private static void sendPayment(String recordKey, String idempotencyKey) {
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            client.asBlocking()
                    .transact(
                            "eu:kept",
                            List.of(Operation.add(recordKey, 7)),
                            RequestOptions.withIdempotencyKey(idempotencyKey));
        }
    }

    private static void createCustomers(BlockingClient client, Curl europe, Curl america) {
        ACCOUNTS.forEach(account -> client.createCustomer(account, REGIONS.get(ACCOUNTS.indexOf(account) % 3)));
        ACCOUNTS.forEach(
                account -> client.transact(account, List.of(Operation.add("balance", 0), Operation.add("sent", 0))));
        List.of("eu:kept", "eu:departed", "eu:erased", "eu:erased-afterwards").forEach(europe::createCustomer);
        europe.putRecord("eu:kept", "key", "before");
        europe.putRecord("eu:departed", "key", DEPARTED.getText());
        europe.putRecord("eu:erased", "key", ERASED.getText());
        europe.putRecord("eu:erased-afterwards", "key", ERASED_AFTERWARDS.getText());
        america.createCustomer("us:arrived");
        america.putRecord("us:arrived", "key", "arrived");
        client.transact("eu:kept", List.of(Operation.add("paid", 5)), PAYMENT_KEY);
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            client.put("eu:kept", "document-" + index, createDocument(index));
        }
    }

    private static Contents createDocument(int index) {
        byte[] bytes = new byte[1 << 20];
        new Random(index).nextBytes(bytes);
        return Contents.copyOf(bytes);
    }

    private void sendPayments(BlockingClient client, Random random) {
        while (isPaying.get()) {
            List<String> accounts = new ArrayList<>(ACCOUNTS);
            String payer = accounts.remove(random.nextInt(accounts.size()));
            long amount = random.nextLong(1, 1_000_000);
            try {
                client.transactAcross(List.of(
                        Part.of(payer, Operation.add("balance", -amount), Operation.add("sent", 1)),
                        Part.of(accounts.get(random.nextInt(accounts.size())), Operation.add("balance", amount))));
                paymentCount.incrementAndGet();
            } catch (DomicileException e) {
                assertThat(e.isRetryable()).as("%s", e).isTrue();
            }
        }
    }

    private static String createRestorePoint() throws IOException {
        return CLUSTER.runForJson("backup", "create", "--region", "eu-1")
                .required("restore_point")
                .asText();
    }

    private static CommandResult runSeed(String region, String time) {
        Path config = Path.of(CLUSTER.getNodeField(region, "directory"), "node.json");
        return CommandResult.runDomicile("backup", "seed", "--config=" + config, "--at=" + time, "--output=json");
    }

    private static void requireRecordsInEveryRegion(long minPaymentCount) {
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            BlockingClient blocking = client.asBlocking();
            for (String region : REGIONS) {
                ACCOUNTS.forEach(account -> blocking.rehome(account, region));
                blocking.rehome("eu:kept", region);
                assertThat(sumRecords(blocking, "balance")).isZero();
                assertThat(sumRecords(blocking, "sent")).isGreaterThanOrEqualTo(minPaymentCount);
                for (int index = 0; index < DOCUMENT_COUNT; index++) {
                    assertThat(blocking.get("eu:kept", "document-" + index).value())
                            .isEqualTo(createDocument(index));
                }
            }
            blocking.transact("eu:kept", List.of(Operation.add("paid", 5)), PAYMENT_KEY);
            assertThat(blocking.get("eu:kept", "paid").value().parseLong()).isEqualTo(5);
        }
    }

    private static long sumRecords(BlockingClient client, String key) {
        return ACCOUNTS.stream()
                .mapToLong(account -> client.get(account, key).value().parseLong())
                .sum();
    }

    /** The agent is a holder again, and follows the new history. */
    private static void requireErasureAndBackup(JsonNode recovery, Curl europe) throws IOException {
        assertThat(recovery.required("disks_to_retire").findValuesAsText("node"))
                .contains("eu-1-0", "eu-2-0", "eu-3-0");
        for (JsonNode disk : recovery.required("disks_to_retire")) {
            CLUSTER.runForJson(
                    "disk",
                    "retire",
                    disk.required("node").asText(),
                    disk.required("disk_id").asText());
        }
        assertThat(CLUSTER.runForJson("customer", "erase", "eu:erased-afterwards", "--wait")
                        .toString())
                .contains("eu-backup-0");
        assertThat(CLUSTER.findMarkers("eu")).doesNotContain(ERASED_AFTERWARDS);
        europe.putRecord("eu:kept", "key", "after the seed");
        assertThat(CLUSTER.runCommand("backup", "export", "eu:kept", "--at", createRestorePoint())
                        .requireSuccess()
                        .stdout())
                .contains("after the seed");
    }
}
