package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.client.DomicileClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class BulkMoveIT {
    private static final char BYTE_ORDER_MARK = 0xFEFF;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    @Test
    void resumesAfterAnOutageAndVerifiesAllReceipts() throws IOException {
        List<String> ids = List.of("eu:bulk/1", "eu:bulk_1", "eu:bulk 2", "eu:bulk-3");
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            ids.forEach(id -> client.asBlocking().createCustomer(id, "eu-1"));
        }
        String lines = String.join("\r\n", ids);
        Files.writeString(directory.resolve("ids"), BYTE_ORDER_MARK + lines + "\r\n\r\n" + lines);
        CLUSTER.runLocal("kill", "eu-3");
        assertThat(moveAll("us-1", "--timeout=1").stderr()).contains("4 customers have no receipt");

        CLUSTER.startAllNodes();
        assertThat(moveAll("us-1").requireSuccess().stdout()).contains("moved 4 of 4");
        Files.delete(listReceipts().getFirst());
        Files.writeString(directory.resolve("ids"), lines + "\neu:bulk-unknown");
        CommandResult repeat = moveAll("us-1");

        assertThat(repeat.stdout()).contains("moved 1 of 5 customers; 3 had a receipt already, and 1 failed");
        assertThat(repeat.stderr()).contains("eu:bulk-unknown: customer_not_found", "moves_incomplete");
        assertThat(moveAll("br-1").stderr()).contains("resides in us; use an empty directory");
        JsonNode verified = CLUSTER.runForJson("receipt", "verify", directory + "/receipts");
        assertThat(verified.required("receipt_count").asInt()).isEqualTo(ids.size());
        Path altered = listReceipts().getLast();
        Files.writeString(altered, Files.readString(altered).replace("\"us\"", "\"br\""));
        assertThat(CLUSTER.runCommand("receipt", "verify", directory + "/receipts")
                        .stderr())
                .contains(altered.toString(), "1 of 4 receipts are invalid");
    }

    @Test
    void resumesWhileAThirdJurisdictionIsDown() throws IOException {
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            client.asBlocking().createCustomer("eu:resumed", "eu-1");
        }
        Files.writeString(directory.resolve("ids"), "eu:resumed");
        moveAll("us-1").requireSuccess();
        Files.delete(listReceipts().getFirst());
        List.of("br-1", "br-2", "br-3").forEach(region -> CLUSTER.runLocal("kill", region));

        CommandResult repeat = moveAll("us-1");

        CLUSTER.startAllNodes();
        assertThat(repeat.requireSuccess().stdout()).contains("moved 1 of 1");
    }

    @Test
    void repeatedPurgeWritesItsReceiptAfterAMove() {
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            client.asBlocking().createCustomer("eu:purged", "eu-1");
        }
        CLUSTER.runCommand("customer", "purge", "eu:purged", "--yes", "--idempotency-key=purge-1", "--wait")
                .requireSuccess();
        CLUSTER.runCommand("customer", "move", "eu:purged", "--home=us-1", "--wait")
                .requireSuccess();
        Path receipt = directory.resolve("purge.json");

        CLUSTER.runCommand(
                        "customer",
                        "purge",
                        "eu:purged",
                        "--yes",
                        "--idempotency-key=purge-1",
                        "--region=us-1",
                        "--receipt=" + receipt)
                .requireSuccess();

        assertThat(CLUSTER.runCommand("receipt", "verify", receipt.toString()).stdout())
                .contains("left no deleted or overwritten record in eu");
    }

    private CommandResult moveAll(String home, String... options) {
        Stream<String> command = Stream.of(
                "customer",
                "move",
                "--home",
                home,
                "--from",
                directory + "/ids",
                "--receipts",
                directory + "/receipts");
        return CLUSTER.runCommand(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    }

    private List<Path> listReceipts() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("receipts"))) {
            return files.sorted().toList();
        }
    }
}
