package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.Operation;
import io.domicile.client.ScanQuery;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends batches to running nodes. The JSON in this class has single quotes. */
class HttpBatchTest extends ClusterFixture {
    private static final String READ = "{'customer': 'eu:ada', 'operations': [{'op': 'get', 'key': 'balance'}]}";
    private static final String SCAN =
            "{'customer': 'eu:ada', 'scan': {'prefix': 'ledger/', 'limit': 1, 'reverse': true}}";
    private static final String DEPOSIT =
            "{'customer': 'eu:bob', 'idempotency_key': 'deposit', 'operations': [{'op': 'add', 'key': 'points', 'amount': 5}]}";
    private static final String PAYMENT = """
            {'idempotency_key': 'pay', 'parts': [
              {'customer': 'eu:ada', 'operations': [{'op': 'add', 'key': 'wallet', 'amount': -7}]},
              {'customer': 'eu:bob', 'operations': [{'op': 'add', 'key': 'wallet', 'amount': 7}]}]}""";

    private BlockingClient client;

    @BeforeEach
    void createCustomers() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        client = nodes.openClient("eu-app").asBlocking();
        client.createCustomer("eu:ada", "eu-1");
        client.createCustomer("eu:bob", "eu-2");
        client.transact(
                "eu:ada",
                List.of(
                        Operation.add("balance", 100),
                        Operation.put("ledger/1", Contents.ofUtf8("first")),
                        Operation.put("ledger/2", Contents.ofUtf8("second"))));
    }

    @Test
    void refusesAKeyThatTheHeaderCannotRepeat() throws IOException, InterruptedException {
        String[] calls = Stream.of(
                        "pay 1",
                        "pay-1 ",
                        "pay-1\\t",
                        "pay-1\\n",
                        "pay?",
                        "\\u0022pay-1",
                        "Zuschuß§12",
                        "überweisung-1",
                        "支付-1")
                .map(key -> DEPOSIT.replace("deposit", key))
                .toArray(String[]::new);

        assertThat(listStatuses(sendBatch(200, "eu-app", calls).get("outcomes")))
                .containsExactly(400, 400, 400, 400, 400, 400, 400, 200, 200);
        assertThat(client.get("eu:bob", "points").value().parseLong()).isEqualTo(10);
    }

    @Test
    void answersEachCallInOrderAndAppliesEachKeyOnce() throws IOException, InterruptedException {
        JsonNode outcomes =
                sendBatch(200, "eu-app", READ, SCAN, DEPOSIT, PAYMENT).get("outcomes");
        assertThat(listStatuses(outcomes)).containsExactly(200, 200, 200, 200);
        assertThat(outcomes.at("/0/transaction/results/0/value").asText()).isEqualTo("100");
        assertThat(outcomes.at("/1/scan/records").findValuesAsText("key")).containsExactly("ledger/2");
        assertThat(outcomes.at("/3/transaction_across/parts").findValuesAsText("value"))
                .containsExactly("-7", "7");

        String nextScan = SCAN.replace(
                "}}", ", 'cursor': '" + outcomes.at("/1/scan/cursor").asText() + "'}}");
        JsonNode repeat = sendBatch(200, "eu-app", PAYMENT, DEPOSIT, nextScan).get("outcomes");
        assertThat(repeat.at("/0/transaction_across/replayed").asBoolean()).isTrue();
        assertThat(repeat.get(1)).isEqualTo(outcomes.get(2));
        assertThat(repeat.at("/2/scan/records").findValuesAsText("key")).containsExactly("ledger/1");
        String alone = "{\"operations\": [{\"op\": \"add\", \"key\": \"points\", \"amount\": 5}]}";
        parseBody(
                200,
                nodes.sendRequest(
                        "eu-app", "POST", "/v1/customers/eu:bob/transactions", alone, "Idempotency-Key", "deposit"));
        assertThat(client.get("eu:bob", "points").value().parseLong()).isEqualTo(5);
        assertThat(client.get("eu:bob", "wallet").value().parseLong()).isEqualTo(7);

        JsonNode mixed = sendBatch(
                        200,
                        "eu-app",
                        READ.replace("eu:ada", "eu:nobody"),
                        READ.replace("eu:ada", "us:abroad"),
                        READ.replace("'get'", "'get', 'if_absent': true"),
                        READ.replace("'get'", "'fetch'"),
                        READ.replace("eu:ada", ""),
                        "{'customer': 'eu:ada'}",
                        SCAN.replace("'limit': 1", "'limit': 0"),
                        SCAN.replace("'limit': 1", "'cursor': '!'"),
                        DEPOSIT.replace("'deposit'", "''"),
                        DEPOSIT.replace("5", "6"),
                        "{'parts': []}",
                        SCAN.replace("'scan'", "'operations': [], 'parts': [], 'scan'"))
                .get("outcomes");
        assertThat(listStatuses(mixed)).containsExactly(404, 421, 412, 400, 400, 400, 400, 400, 400, 422, 400, 200);
        assertThat(mixed.at("/1/error/jurisdiction").asText()).isEqualTo("us");
        assertThat(mixed.at("/2/error/code").asText()).isEqualTo("condition_failed");
    }

    @Test
    void runsNoCallThatIsForbiddenOrInARefusedBatch() throws IOException, InterruptedException {
        String lockingRead = PAYMENT.replaceAll("'add', 'key': 'wallet', 'amount': -?7", "'get', 'key': 'wallet'");
        assertThat(listStatuses(sendBatch(200, "eu-reader", READ, DEPOSIT, SCAN, PAYMENT, lockingRead)
                        .get("outcomes")))
                .containsExactly(200, 403, 200, 403, 403);
        sendBatch(403, "eu-operator", READ);

        assertThat(sendBatch(400, "eu-app", DEPOSIT, "{'customer': 7}")
                        .get("detail")
                        .asText())
                .contains("calls[1].customer");
        sendBatch(400, "eu-app", DEPOSIT.replace("'deposit'", "null"));
        sendBatch(400, "eu-app", DEPOSIT, "null");
        sendBatch(413, "eu-app", DEPOSIT, repeatCall(READ, 126), PAYMENT);
        parseBody(
                400,
                nodes.sendRequest("eu-app", "POST", "/v1/batch", encodeBatch(DEPOSIT), "Idempotency-Key", "batch"));

        assertThat(client.scan("eu:bob", ScanQuery.ofPrefix("")).records()).isEmpty();
        assertThat(sendBatch(200, "eu-app").get("outcomes")).isEmpty();
    }

    @Test
    void limitsEachCallToItsShareOfTheReads() throws IOException, InterruptedException {
        client.transact("eu:bob", List.of(Operation.put("document", Contents.copyOf(new byte[20_000]))));
        String largeRead = "{'customer': 'eu:bob', 'operations': [{'op': 'get', 'key': 'document'}]}";
        String largeWrite = DEPOSIT.replace("}]", "}, {'op': 'get', 'key': 'document'}]");
        String longWrite = DEPOSIT.replace("}]", "}" + ", {'op': 'get', 'key': 'k'}".repeat(128) + "]");
        assertThat(listStatuses(sendBatch(200, "eu-app", largeRead, largeWrite).get("outcomes")))
                .containsExactly(200, 200);

        List<Integer> statuses =
                listStatuses(sendBatch(200, "eu-app", largeRead, largeWrite, longWrite, repeatCall(READ, 125))
                        .get("outcomes"));

        // The repeated write has taken effect, so it must not get a definite failure.
        assertThat(statuses.subList(0, 3)).containsExactly(413, 504, 413);
        assertThat(statuses.subList(3, 128)).containsOnly(200);
    }

    @Test
    void countsTheKeysOfAScanTowardItsShare() throws IOException, InterruptedException {
        client.transact(
                "eu:bob",
                IntStream.range(0, 100)
                        .mapToObj(index -> Operation.put(index + "k".repeat(100), Contents.EMPTY))
                        .toList());
        String scan = "{'customer': 'eu:bob', 'scan': {}}";

        assertThat(listStatuses(sendBatch(200, "eu-app", scan).get("outcomes"))).containsExactly(200);
        assertThat(listStatuses(sendBatch(200, "eu-app", repeatCall(scan, 128)).get("outcomes")))
                .containsOnly(413);
    }

    @Test
    void treatsATransactionAsLargeIfItsPartsTogetherAre() throws IOException, InterruptedException {
        client.createCustomer("eu:eve", "eu-1");
        List<String> customerIds = List.of("eu:ada", "eu:eve");
        customerIds.forEach(id -> client.put(id, "document", Contents.ofUtf8("v".repeat(200_000))));
        String parts = customerIds.stream()
                .map(id -> "{'customer': '" + id + "', 'operations': [{'op': 'get', 'key': 'document'}]}")
                .collect(Collectors.joining(",", "{'parts': [", "]}"));

        JsonNode result =
                parseBody(200, nodes.sendRequest("eu-app", "POST", "/v1/transactions", parts.replace('\'', '"')));

        assertThat(result.findValuesAsText("value")).map(String::length).containsExactly(200_000, 200_000);
        assertThat(nodes.sendRequest("eu-operator", "GET", "/metrics", "").body())
                .containsPattern("read_limits_exceeded\\S* [1-9]");
    }

    private JsonNode sendBatch(int expectedStatus, String user, String... calls)
            throws IOException, InterruptedException {
        return parseBody(expectedStatus, nodes.sendRequest(user, "POST", "/v1/batch", encodeBatch(calls)));
    }

    private static String encodeBatch(String... calls) {
        return ("{'calls': [" + String.join(",", calls) + "]}").replace('\'', '"');
    }

    private static String repeatCall(String call, int count) {
        return String.join(",", Collections.nCopies(count, call));
    }

    private static List<Integer> listStatuses(JsonNode outcomes) {
        return outcomes.valueStream()
                .map(outcome -> outcome.get("status").asInt())
                .toList();
    }
}
