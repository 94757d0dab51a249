package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.client.PartResults;
import io.domicile.client.RequestOptions;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Transactions across customers through Java, HTTP and the command line. */
class TransactionsIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private DomicileClient client;
    private BlockingClient bank;

    /** Pays in a ring of customers until it is killed. The arguments are an endpoint, three credential files and the customers. */
    static final class RingPayer {
        private RingPayer() {}

        public static void main(String[] arguments) throws InterruptedException {
            DomicileClient client = DomicileClient.builder()
                    .setEndpoints(List.of(arguments[0]))
                    .setCredentials(Path.of(arguments[1]), Path.of(arguments[2]), Path.of(arguments[3]))
                    .build();
            List<String> ids = List.of(arguments).subList(4, arguments.length);
            IntStream.range(0, ids.size())
                    .forEach(index -> payForever(client, ids.get(index), ids.get((index + 1) % ids.size())));
            Thread.sleep(Duration.ofMinutes(1));
        }

        private static void payForever(DomicileClient client, String payer, String payee) {
            client.transactAcross(List.of(
                            Part.of(payer, Operation.add("balance", -1)), Part.of(payee, Operation.add("balance", 1))))
                    .thenRun(() -> System.out.println("paid"))
                    .whenComplete((_, _) -> payForever(client, payer, payee));
        }
    }

    @BeforeEach
    void openClient() {
        client = CLUSTER.openClient("eu-2");
        bank = client.asBlocking();
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void appliesOneKeyOnceThroughEveryInterface() {
        List<String> ids = createCustomers("keyed", 2);
        String json = """
                {"parts": [{"customer": "%s", "operations": [{"op": "add", "key": "balance", "amount": -60, "min": 0}]},
                           {"customer": "%s", "operations": [{"op": "add", "key": "balance", "amount": 60}]}]}""".formatted(ids.toArray());
        Curl curl = new Curl(CLUSTER, "eu-1", "app");

        JsonNode result = curl.sendRequest(
                        "POST", "/v1/transactions", "--header", "Idempotency-Key: pay-1", "--data", json)
                .requireStatus(200)
                .parseBody();
        assertThat(result.findValuesAsText("value")).containsExactly("40", "160");
        assertThat(curl.sendRequest("POST", "/v1/transactions", "--data", json)
                        .requireStatus(412)
                        .getField("part"))
                .isEqualTo("0");
        assertThat(curl.sendRequest("POST", "/v1/transactions", "--data", json.replace("\"amount\": 60", "\"min\": 0"))
                        .requireStatus(400)
                        .getField("part"))
                .isEqualTo("1");

        assertThat(CLUSTER.runCommand("txn", "--parts", json, "--idempotency-key", "pay-1")
                        .requireSuccess()
                        .stdout())
                .contains("replayed", "40");
        PartResults replay = bank.transactAcross(
                List.of(
                        Part.of(ids.get(0), Operation.add("balance", -60, 0)),
                        Part.of(ids.get(1), Operation.add("balance", 60))),
                RequestOptions.withIdempotencyKey("pay-1"));
        assertThat(replay.replayed()).isTrue();
        assertThat(CLUSTER.runCommand("txn", "--parts", json).stderr())
                .contains("part 0: operation 0: the sum is under min");
        assertThat(CLUSTER.runCommand("txn", "--parts", json.replace("60", "30"))
                        .requireSuccess()
                        .stdout())
                .contains("part 1", "190");
        assertThat(readBalances(ids)).containsExactly(10L, 190L);
    }

    @Test
    void namesTheFailedPartAndChangesNothing() {
        List<String> ids = createCustomers("refused", Limits.MAX_PARTS + 1);
        List<Part> parts =
                ids.stream().map(id -> Part.of(id, Operation.add("balance", 1))).toList();
        Contents largeValue = Contents.copyOf(new byte[Limits.MAX_PART_BYTES + 1]);
        bank.put(ids.get(2), "document", largeValue);

        assertFailure(parts, ErrorCode.TOO_LARGE, Limits.MAX_PARTS);
        Map.of(
                        Part.of("us:abroad", Operation.get("balance")), ErrorCode.WRONG_JURISDICTION,
                        Part.of("eu:nobody", Operation.get("balance")), ErrorCode.CUSTOMER_NOT_FOUND,
                        parts.getFirst(), ErrorCode.INVALID_ARGUMENT,
                        Part.of(ids.get(2)), ErrorCode.INVALID_ARGUMENT,
                        Part.of(ids.get(2), Operation.put("document", largeValue)), ErrorCode.TOO_LARGE,
                        Part.of(ids.get(2), Operation.get("document")), ErrorCode.TOO_LARGE,
                        Part.of(ids.get(2), Operation.add("balance", -101, 0)), ErrorCode.CONDITION_FAILED)
                .forEach((failing, code) -> {
                    assertFailure(List.of(parts.get(0), failing, parts.get(1)), code, 1);
                    assertFailure(List.of(parts.get(0), parts.get(1), failing), code, 2);
                });

        assertThat(readBalances(ids.subList(0, Limits.MAX_PARTS))).containsOnly(100L);
    }

    @Test
    void commitsTheLargestTransaction() {
        Contents value = Contents.copyOf(new byte[Limits.MAX_PART_BYTES - 2]);
        List<Part> parts = createCustomers("largest", Limits.MAX_PARTS).stream()
                .map(id -> Part.of(id, Operation.put("k", value), Operation.get("k")))
                .toList();

        assertThat(bank.transactAcross(parts, RequestOptions.withIdempotencyKey("largest"))
                        .parts())
                .hasSameSizeAs(parts);

        assertThat(parts)
                .allMatch(part -> bank.get(part.customerId(), "k").value().equals(value));
    }

    @Test
    void nodesCompleteTheTransactionsOfAKilledClient() throws IOException, InterruptedException {
        List<String> ids = createCustomers("ring", Limits.MAX_PARTS);
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                RingPayer.class.getName(),
                CLUSTER.getNodeField("eu-1", "endpoint")));
        Stream.of("ca", "cert", "key")
                .forEach(kind -> command.add(
                        CLUSTER.getCredentialFile("eu-1", "app", kind).toString()));
        command.addAll(ids);
        long inquiryCount = countInquiries();

        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.inputReader().lines().filter("paid"::equals).limit(100))
                    .hasSize(100);
        } finally {
            process.destroyForcibly().waitFor();
        }

        assertThat(readBalances(ids).stream().mapToLong(Long::longValue).sum()).isEqualTo(100L * ids.size());
        assertThat(countInquiries()).isGreaterThan(inquiryCount);
    }

    private static long countInquiries() {
        try (DomicileClient admin = CLUSTER.openClient("eu-1", "admin")) {
            return admin.asBlocking().getShardReports().stream()
                    .mapToLong(report -> report.status().orElseThrow().getCountersOrThrow("transaction_inquiries"))
                    .sum();
        }
    }

    private void assertFailure(List<Part> parts, ErrorCode code, int partIndex) {
        DomicileException error = catchThrowableOfType(DomicileException.class, () -> bank.transactAcross(parts));
        assertThat(error).hasMessageStartingWith(code.getCodeName() + ": part " + partIndex + ": ");
        assertThat(error.getPartIndex()).hasValue(partIndex);
    }

    private List<String> createCustomers(String name, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    String id = "eu:" + name + "-" + index;
                    bank.createCustomer(id, "eu-" + (1 + index % 3));
                    bank.transact(id, List.of(Operation.add("balance", 100)));
                    return id;
                })
                .toList();
    }

    private List<Long> readBalances(List<String> ids) {
        return bank
                .transactAcross(ids.stream()
                        .map(id -> Part.of(id, Operation.get("balance")))
                        .toList())
                .parts()
                .stream()
                .map(part -> part.results().getFirst().value().parseLong())
                .toList();
    }
}
