package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.ScanQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Expiry, legal holds and purges through Java, HTTP and the command line. */
class RetentionIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private final Curl app = new Curl(CLUSTER, "eu-1", "app");

    @TempDir
    private Path directory;

    @Test
    void deletesExpiredRecordsWithoutAReadAndFeedShowsIt() {
        CLUSTER.runCommand("feed", "enable", "--region=eu-1").requireSuccess();
        app.createCustomer("eu:ttl");
        app.putRecord("eu:ttl", "permanent", "value");
        app.sendRequest("PUT", "eu:ttl/records/http?ttl_seconds=1", "--data", "value")
                .requireStatus(200);
        sendPut("eu:ttl", "\"ttl_seconds\": 1").requireStatus(200);
        CLUSTER.runCommand("put", "eu:ttl", "command", "value", "--ttl=1").requireSuccess();
        try (DomicileClient client = CLUSTER.openClient("eu-1", "admin")) {
            BlockingClient admin = client.asBlocking();
            admin.transact(
                    "eu:ttl", List.of(Operation.put("java", Contents.EMPTY).withTimeToLive(Duration.ofMillis(1))));

            ClusterExtension.waitUntil(
                    "the feed has four deletions",
                    () -> listDeletedKeys(admin, "eu:ttl").size() >= 4);

            assertThat(listDeletedKeys(admin, "eu:ttl"))
                    .containsExactlyInAnyOrder("http", "operation", "command", "java");
            assertThat(admin.scan("eu:ttl", ScanQuery.ofPrefix("")).records())
                    .map(entry -> entry.key().decodeUtf8())
                    .containsExactly("permanent");
        }
    }

    @Test
    void keepsDeadlineInExportAndImport() throws IOException {
        String deadline = "2100-01-31T12:00:00Z";
        Path file = directory.resolve("export.jsonl");
        app.createCustomer("eu:deadline");
        sendPut("eu:deadline", "\"expires_at\": \"" + deadline + "\"").requireStatus(200);

        Files.writeString(
                file,
                CLUSTER.runCommand("export", "eu:deadline")
                        .requireSuccess()
                        .stdout()
                        .replace("eu:deadline", "eu:imported"));
        CLUSTER.runCommand("import", file.toString()).requireSuccess();

        assertThat(app.sendRequest("GET", "eu:imported/records")
                        .parseBody()
                        .at("/records/0/expires_at")
                        .asText())
                .isEqualTo(deadline);
        sendPut("eu:imported", "\"expires_at\": \"2001-01-01T00:00:00+01:00\"").requireStatus(200);
        app.sendRequest("GET", "eu:imported/records/operation").requireStatus(404);
    }

    @Test
    void refusesInvalidTimesToLive() {
        for (String field :
                List.of("\"ttl_seconds\": 0", "\"ttl_seconds\": -1", "\"ttl_seconds\": 9223372036854775807")) {
            assertThat(sendPut("eu:absent", field).requireStatus(400).getField("detail"))
                    .contains("the time to live must be");
        }
        assertThat(sendPut("eu:absent", "\"expires_at\": \"tomorrow\"")
                        .requireStatus(400)
                        .getField("detail"))
                .contains("RFC 3339");
        app.sendOnce("PUT", "eu:absent/records/key?ttl_seconds=", "--data", "value")
                .requireStatus(400);
        app.sendOnce(
                        "POST",
                        "eu:absent/transactions",
                        "--data",
                        "{\"operations\": [{\"op\": \"delete\", \"key\": \"key\", \"ttl_seconds\": 1}]}")
                .requireStatus(400);
    }

    @Test
    void purgeErasesDeletedRecordFromNodesAndBackup() throws IOException {
        Path receipt = directory.resolve("receipt.json");
        String deleted = UUID.randomUUID().toString();
        String kept = UUID.randomUUID().toString();
        CLUSTER.runLocal("add-backup", "eu").requireSuccess();
        app.createCustomer("eu:purged");
        app.putRecord("eu:purged", "passport-" + deleted, deleted.repeat(2));
        app.putRecord("eu:purged", "name", deleted.repeat(2));
        CLUSTER.runCommand("backup", "create", "--region=eu-1").requireSuccess();
        app.putRecord("eu:purged", "name", kept.repeat(2));
        app.sendRequest("DELETE", "eu:purged/records/passport-" + deleted).requireStatus(204);
        String backupDirectory = CLUSTER.readStatus().at("/backups/0/directory").asText();
        assertThat(listFilesWith(deleted)).contains(backupDirectory, "eu-1-0", "eu-2-0");

        CLUSTER.runCommand("customer", "purge", "eu:purged", "--yes", "--receipt", receipt.toString())
                .requireSuccess();

        assertThat(listFilesWith(deleted)).isEmpty();
        assertThat(app.getRecord("eu:purged", "name")).isEqualTo(kept.repeat(2));
        assertThat(ClusterExtension.MAPPER.readTree(receipt.toFile()).required("holders"))
                .hasSize(4);
        assertThat(CLUSTER.runCommand("receipt", "verify", receipt.toString())
                        .requireSuccess()
                        .stdout())
                .contains("left no deleted or overwritten record in eu");
        CLUSTER.runCommand("backup", "create", "--region=eu-1").requireSuccess();
        assertThat(CLUSTER.runCommand("backup", "export", "eu:purged")
                        .requireSuccess()
                        .stdout())
                .contains(kept);
    }

    @Test
    void holdForbidsErasureAndPurgeAndMovesWithCustomer() throws IOException {
        Curl eu = new Curl(CLUSTER, "eu-2", "operator");
        Curl us = new Curl(CLUSTER, "us-1", "operator");
        String name = UUID.randomUUID().toString();
        app.createCustomer("eu:held");
        eu.sendRequest("PUT", "eu:held/holds/" + name).requireStatus(200);
        eu.sendRequest("PUT", "eu:held/holds/court", "--data", "{\"blocks_move\": true}")
                .requireStatus(200);

        assertThat(List.of(
                        eu.sendRequest("DELETE", "eu:held"),
                        eu.sendRequest("POST", "eu:held/purge"),
                        eu.sendRequest("POST", "eu:held/moves", "--data", Curl.formatHome("us-1"))))
                .allSatisfy(response ->
                        assertThat(response.requireStatus(409).getField("code")).isEqualTo("hold_active"));
        app.sendOnce("DELETE", "eu:held/holds/court").requireStatus(403);
        eu.sendRequest("DELETE", "eu:held/holds/absent").requireStatus(404);
        eu.sendRequest("PUT", "eu:held/holds/" + "n".repeat(129)).requireStatus(413);
        assertThat(CLUSTER.runCommand("customer", "hold", "remove", "eu:held", "court")
                        .requireSuccess()
                        .stdout())
                .isEqualToIgnoringNewLines(name);
        eu.moveCustomer("eu:held", "us-1");

        assertThat(listFilesWith(name)).contains("us-1-0").doesNotContain("eu-1-0", "eu-2-0", "eu-3-0");
        assertThat(us.sendRequest("GET", "eu:held/holds")
                        .parseBody()
                        .at("/holds/0/name")
                        .asText())
                .isEqualTo(name);
        us.sendRequest("DELETE", "eu:held").requireStatus(409);
        try (DomicileClient operator = CLUSTER.openClient("us-2", "operator")) {
            operator.asBlocking().removeHold("eu:held", name);
        }
        us.sendRequest("POST", "eu:held/purge").requireStatus(202);
    }

    private static String listFilesWith(String text) {
        return CommandResult.runCommand(
                        List.of("grep", "-rlFs", text, CLUSTER.getDirectory().toString()))
                .stdout();
    }

    private Curl.Response sendPut(String customerId, String field) {
        return app.sendRequest(
                "POST",
                customerId + "/transactions",
                "--data",
                "{\"operations\": [{\"op\": \"put\", \"key\": \"operation\", \"value\": \"value\", " + field + "}]}");
    }

    private static List<String> listDeletedKeys(BlockingClient client, String customerId) {
        return client.readCustomerChanges(customerId, 0).changes().stream()
                .flatMap(change -> change.mutations().stream())
                .filter(mutation -> mutation.value().isEmpty())
                .map(mutation -> mutation.key().decodeUtf8())
                .toList();
    }
}
