package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks on running nodes what the inputs of an HTTP request do to a customer. */
class HttpInputTest extends ClusterFixture {
    private static final String CUSTOMER_ID = "eu:1";
    private static final String CUSTOMER = "/v1/customers/" + CUSTOMER_ID;
    private static final String DEPOSIT = "{\"operations\": [{\"op\": \"add\", \"key\": \"balance\", \"amount\": 1}]}";

    private DomicileClient client;

    @BeforeEach
    void createCustomer() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        client = nodes.openClient("eu-app");
        client.createCustomer(CUSTOMER_ID, "eu-1").join();
    }

    @Test
    void treatsBothSpellingsOfAnIdempotencyKeyAsOneKey() throws IOException, InterruptedException {
        List<List<String>> spellingsByKey =
                List.of(List.of("pay-1", "\"pay-1\""), List.of("\"pay-2\"", "pay-2"), List.of("\"a\\\"b\"", "a\"b"));
        for (List<String> spellings : spellingsByKey) {
            String firstResult =
                    sendDeposit("Idempotency-Key", spellings.getFirst()).body();
            for (String spelling : spellings) {
                assertThat(sendDeposit("Idempotency-Key", spelling).body()).isEqualTo(firstResult);
                client.transact(
                                CUSTOMER_ID,
                                List.of(Operation.add("balance", 1)),
                                RequestOptions.withIdempotencyKey(spelling))
                        .join();
            }
        }
        String longestKey = "k".repeat(Limits.MAX_IDEMPOTENCY_KEY_BYTES);
        parseBody(200, sendDeposit("Idempotency-Key", longestKey));
        parseBody(200, sendDeposit("Idempotency-Key", '"' + longestKey + '"'));

        assertThat(readBalance()).isEqualTo("4");
        parseBody(422, nodes.sendRequest("eu-app", "PUT", CUSTOMER + "/records/k", "", "Idempotency-Key", "pay-2"));
        parseBody(400, sendDeposit("Idempotency-Key", "\"\""));
    }

    private HttpResponse<String> sendDeposit(String... headers) throws IOException, InterruptedException {
        return nodes.sendRequest("eu-admin", "POST", CUSTOMER + "/transactions", DEPOSIT, headers);
    }

    private String readBalance() {
        return client.get(CUSTOMER_ID, "balance").join().value().decodeUtf8();
    }
}
