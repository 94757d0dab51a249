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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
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

    @BeforeEach
    void enableFeed() {
        CLUSTER.runCommand("feed", "enable", "--region=eu-1").requireSuccess();
    }

    @AfterEach
    void disableFeed() {
        CLUSTER.runCommand("feed", "disable", "--region=eu-1").requireSuccess();
    }

    @Test
    void deletesExpiredRecordsWithoutAReadAndFeedShowsIt() {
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
