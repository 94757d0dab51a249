package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.RequestOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Sends each kind of request from {@code us-1} to a customer of its own, whose home is {@code us-2}. */
class KeepHomeIT {
    private static final String CONTROL_ID = "us:keep-home-control";

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private final Map<String, Consumer<String>> sendersByCustomer = new LinkedHashMap<>();

    @Test
    void homeFollowsOnlyOrdinaryRequests(@TempDir Path directory) throws IOException {
        Path importFile = Files.writeString(
                directory.resolve("input.jsonl"),
                "{\"customer\": \"us:keep-home-import\", \"key\": \"key\", \"value\": \"imported\"}");
        try (DomicileClient connection = CLUSTER.openClient("us-1");
                DomicileClient reader = CLUSTER.openClient("us-1", "reader")) {
            BlockingClient client = connection.asBlocking();
            addSender(
                    "import",
                    _ -> CLUSTER.runCommand("import", "--overwrite", importFile.toString())
                            .requireSuccess());
            addCommand("export");
            String transaction = "{\"operations\": [{\"op\": \"get\", \"key\": \"key\"}]}";
            addCommand("get", "key", "--keep-home");
            addCommand("put", "key", "value", "--keep-home");
            addCommand("delete", "key", "--keep-home");
            addCommand("scan", "--keep-home");
            addCommand("txn", transaction, "--keep-home");
            addHttpRequest("http-get", "GET", "/records/key");
            addHttpRequest("http-put", "PUT", "/records/key", "--data-binary", "value");
            addHttpRequest("http-delete", "DELETE", "/records/key");
            addHttpRequest("http-scan", "GET", "/records");
            addHttpRequest("http-transact", "POST", "/transactions", "--data-binary", transaction);
            addSender("java", id -> client.get(id, "key", RequestOptions.DEFAULT.withKeepHome(true)));
            addSender("reader", id -> reader.asBlocking().get(id, "key"));
            Curl readerCurl = new Curl(CLUSTER, "us-1", "reader");
            addSender(
                    "http-reader",
                    id -> assertThat(readerCurl
                                    .sendRequest("GET", id + "/records/key")
                                    .status())
                            .isEqualTo(200));
            // Its streak starts last, so every other one is long enough when this home moves.
            sendersByCustomer.put(CONTROL_ID, id -> client.get(id, "key"));
            for (String customerId : sendersByCustomer.keySet()) {
                client.createCustomer(customerId, "us-2");
                client.put(customerId, "key", Contents.EMPTY);
            }

            ClusterExtension.waitUntil("the re-home of " + CONTROL_ID, () -> {
                boolean hasFollowed = client.locate(CONTROL_ID).home().equals("us-1");
                sendersByCustomer.forEach((customerId, sender) -> sender.accept(customerId));
                return hasFollowed;
            });

            assertThat(sendersByCustomer.keySet())
                    .filteredOn(customerId -> client.locate(customerId).home().equals("us-1"))
                    .isEqualTo(List.of(CONTROL_ID));
        }
    }

    private void addSender(String name, Consumer<String> sender) {
        sendersByCustomer.put("us:keep-home-" + name, sender);
    }

    private void addCommand(String command, String... arguments) {
        addSender(
                command,
                id -> CLUSTER.runCommand(Stream.concat(Stream.of(command, id), Stream.of(arguments))
                                .toArray(String[]::new))
                        .requireSuccess());
    }

    private void addHttpRequest(String name, String method, String path, String... options) {
        Curl curl = new Curl(CLUSTER, "us-1", "app");
        addSender(
                name,
                id -> assertThat(curl.sendRequest(method, id + path + "?keep_home=true", options)
                                .status())
                        .isBetween(200, 204));
    }
}
