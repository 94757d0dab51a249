package io.domicile.server;

import static io.domicile.server.RunningCluster.HOST;
import static io.domicile.server.RunningCluster.parseBody;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.ShardReport;
import io.domicile.server.json.StrictJson;
import io.domicile.server.pki.PemFiles;
import io.domicile.server.pki.Receipts;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Runs whole nodes in this process, on loopback. */
class DomicileServerTest extends ClusterFixture {
    private static final String CUSTOMER = "/v1/customers/eu:SECRET";
    private static final String PAYMENT = """
            {"operations": [{"op": "add", "key": "SECRET/balance", "amount": -300, "min": 0}]}""";

    @Test
    void refusesTheDataDirectoryOfAnotherNodeBeforeBinding() {
        nodes.formatDirectory("eu-1-0", "eu-2-0");

        // The ports are still reserved, so binding first would yield another error.
        assertThatThrownBy(() -> DomicileServer.start(nodes.createConfig("eu-1-0"), false))
                .hasMessageContaining("eu-2-0");
    }

    @Test
    void namesThePortThatIsInUseAndReleasesTheDirectory() throws IOException {
        nodes.formatDirectory("eu-1-0", "eu-1-0");

        assertThatThrownBy(() -> DomicileServer.start(nodes.createConfig("eu-1-0"), false))
                .hasMessageContaining("cannot listen on " + HOST + ":"
                        + nodes.getAddress("eu-1-0").port());
        nodes.startNode("eu-1-0");
    }

    @Test
    void servesACustomerFromCreationToMoveWithoutLoggingContents() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu", "us");

        assertThat(parseBody(201, nodes.sendRequest("eu-app", "PUT", CUSTOMER, "{\"home\": \"eu-2\"}"))
                        .get("home")
                        .asText())
                .isEqualTo("eu-2");
        String balancePath = CUSTOMER + "/records/SECRET/balance";
        String entityTag = nodes.sendRequest("eu-app", "PUT", balancePath, "500")
                .headers()
                .firstValue("ETag")
                .orElseThrow();
        assertThat(entityTag).matches("\"[1-9][0-9]*\"");
        assertThat(nodes.sendRequest("eu-app", "GET", balancePath, "").headers().firstValue("ETag"))
                .contains(entityTag);
        JsonNode firstResult = parseBody(200, sendPayment("eu-app", "SECRET-1"));
        assertThat(parseBody(200, sendPayment("eu-app", "SECRET-1"))).isEqualTo(firstResult);
        assertThat(parseBody(412, sendPayment("eu-app", "SECRET-2")).get("operation_index"))
                .hasToString("0");
        assertThat(parseBody(200, nodes.sendRequest("eu-app", "GET", CUSTOMER + "/records", ""))
                        .at("/records/0/value_base64")
                        .asText())
                .isEqualTo("MjAw");
        parseBody(403, nodes.sendRequest("eu-app", "POST", CUSTOMER + "/moves", "{\"home\": \"us-1\"}"));

        String movePath = "/moves/"
                + parseBody(
                                202,
                                nodes.sendRequest(
                                        "eu-admin",
                                        "POST",
                                        CUSTOMER + "/moves?expected_epoch=1",
                                        "{\"home\": \"us-1\"}"))
                        .get("move_id")
                        .asText();
        parseBody(400, nodes.sendRequest("eu-admin", "POST", CUSTOMER + "-other" + movePath + "/abort", ""));
        JsonNode move = parseBody(
                200,
                nodes.pollUntil(
                        "eu-admin",
                        CUSTOMER + movePath,
                        response -> response.body().contains("\"done\"")));
        Receipts.verifyReceipt(
                Receipts.parseJson(StrictJson.encode(move.get("receipt"))),
                PemFiles.readCertificate(cluster.getFile("eu-ca.pem")));
        assertThat(parseBody(421, sendPayment("eu-app", "SECRET-1"))
                        .get("jurisdiction")
                        .asText())
                .isEqualTo("us");
        assertThat(parseBody(200, sendPayment("us-app", "SECRET-1")).get("results"))
                .isEqualTo(firstResult.get("results"));

        assertThat(nodes.readAuditLines("eu-1-0"))
                .anyMatch(line -> line.matches(".*\"user\":\"admin\".*\"protocol\":\"http\".*\"move\".*\"us-1\".*"))
                .anyMatch(line -> line.contains("\"accepted\",\"move_id\":" + move.get("move_id")))
                .noneMatch(line -> line.contains("SECRET"));
        assertThat(nodes.sendRequest("eu-app", "GET", "/metrics", "").body())
                .contains("endpoint=\"transact\"")
                .doesNotContain("SECRET");
        assertThat(Files.readString(cluster.getFile("server.log")))
                .contains("HTTP put_record returned 200")
                .doesNotContain("SECRET");
    }

    @Test
    void auditsOrdersOfBothProtocolsAndRefusesThoseThatItCannotRecord() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        DomicileClient admin = nodes.openClient("eu-admin");
        admin.createCustomer("eu:SECRET", "eu-1").join();
        admin.createCustomer("eu:kept", "eu-1").join();

        // Jurisdiction us is down, so the move stays undecided.
        String moveId = admin.startMove("eu:SECRET", "us-1").join().moveId();
        parseBody(202, nodes.sendRequest("eu-admin", "POST", CUSTOMER + "/moves/" + moveId + "/abort", ""));
        parseBody(
                400,
                nodes.sendRequest("eu-admin", "POST", CUSTOMER + "/moves?expected_epoch=1", "{\"home\": \"SECRET\"}"));
        admin.createCustomer("eu:SECRET-erased", "eu-1").join();
        admin.eraseCustomer("eu:SECRET-erased").join();
        admin.retireDisk(2, 0xABC).join();

        String order = ".*\"user\":\"admin\",\"role\":\"admin\".*\"protocol\":\"%s\".*\"action\":\"%s\".*";
        assertThat(nodes.readAuditLines("eu-1-0", "eu-2-0", "eu-3-0"))
                .anyMatch(line -> line.matches(order.formatted("client", "move")) && line.contains("us-1"))
                .anyMatch(line -> line.matches(order.formatted("http", "abort")) && line.contains(moveId))
                .anyMatch(line -> line.matches(order.formatted("client", "erase")))
                .anyMatch(line -> line.matches(order.formatted("client", "retire_disk"))
                        && line.contains("\"disk_node\":\"eu-3-0\",\"disk_id\":\"0000000000000abc\""))
                .noneMatch(line -> line.contains("SECRET"));

        Files.move(cluster.getFile("eu-1-0/audit"), cluster.getFile("moved-audit"));
        assertThat(parseBody(503, nodes.sendRequest("eu-admin", "DELETE", "/v1/customers/eu:kept?expected_epoch=1", ""))
                        .get("detail")
                        .asText())
                .contains("audit log");
        assertThat(admin.retireDisk(2, 0xDEF).join())
                .filteredOn(report -> report.error().isPresent())
                .extracting(ShardReport::nodeName)
                .containsExactly("eu-1-0");
        parseBody(200, nodes.sendRequest("eu-app", "PUT", "/v1/customers/eu:kept/records/key", "value"));
    }

    @Test
    void failsNoRequestDuringARollingRestart() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        DomicileClient client = nodes.openClient("eu-admin");
        List<String> customerIds = List.of("eu:1", "eu:2", "eu:3");
        customerIds.forEach(
                id -> client.createCustomer(id, id.replace(':', '-')).join());
        AtomicBoolean isFinished = new AtomicBoolean();
        CompletableFuture<Long> roundCount = CompletableFuture.supplyAsync(
                () -> {
                    long count = 0;
                    for (; !isFinished.get(); count++) {
                        customerIds.forEach(id -> client.transact(id, List.of(Operation.add("count", 1)))
                                .join());
                    }
                    return count;
                },
                task -> Thread.ofPlatform().daemon().start(task));

        for (String node : List.of("eu-1-0", "eu-2-0", "eu-3-0")) {
            nodes.stopNode(node);
            nodes.startNode(node);
            nodes.pollUntil("eu-app@" + node, "/readyz", response -> response.statusCode() == 200);
        }
        isFinished.set(true);

        String expectedCount = roundCount.join().toString();
        assertThat(customerIds)
                .allSatisfy(
                        id -> assertThat(client.get(id, "count").join().value().decodeUtf8())
                                .isEqualTo(expectedCount));
        assertThat(Files.readString(cluster.getFile("server.log"))).doesNotContain("found no other leader");
    }

    private HttpResponse<String> sendPayment(String user, String idempotencyKey)
            throws IOException, InterruptedException {
        return nodes.sendRequest(user, "POST", CUSTOMER + "/transactions", PAYMENT, "Idempotency-Key", idempotencyKey);
    }
}
