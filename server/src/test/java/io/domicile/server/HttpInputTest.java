package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.Placement;
import io.domicile.client.RequestOptions;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks on running nodes what the inputs of an HTTP request do to a customer. */
class HttpInputTest extends ClusterFixture {
    private static final String CUSTOMER_ID = "eu:1";
    private static final String CUSTOMER = "/v1/customers/" + CUSTOMER_ID;
    private static final String BALANCE = CUSTOMER + "/records/balance";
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

    @Test
    void refusesAMalformedQuotedIdempotencyKey() throws IOException, InterruptedException {
        parseBody(200, sendDeposit("Idempotency-Key", "pay-1"));

        for (String header : List.of("\"pay-1\";x=1", "\"pay-1", "\"pay-1\", \"pay-1\"", "\"pay\\-1\"", "\"")) {
            parseBody(400, sendDeposit("Idempotency-Key", header));
        }

        assertThat(readBalance()).isEqualTo("1");
    }

    /** Version 0.1.0 stored the bytes of such a header as the key, as the Java client does. */
    @Test
    void replaysAStoredMalformedKeyThatIsSentEscaped() throws IOException, InterruptedException {
        client.transact(
                        CUSTOMER_ID,
                        List.of(Operation.add("balance", 1)),
                        RequestOptions.withIdempotencyKey("\"pay-1\";x=1"))
                .join();

        parseBody(200, sendDeposit("Idempotency-Key", "\"\\\"pay-1\\\";x=1\""));

        assertThat(readBalance()).isEqualTo("1");
    }

    @Test
    void refusesInputThatItCannotHonorAndChangesNothing() throws IOException, InterruptedException {
        parseBody(200, sendDeposit());

        parseBody(400, nodes.sendRequest("eu-admin", "DELETE", CUSTOMER, "{\"dry_run\": true}"));
        parseBody(400, nodes.sendRequest("eu-app", "DELETE", BALANCE, "{\"if_version\": 9}"));
        parseBody(400, nodes.sendRequest("eu-app", "GET", CUSTOMER + "/records", "{\"prefix\": \"a\"}"));
        parseBody(400, nodes.sendRequest("eu-app", "PUT", BALANCE, "9", "Content-Range", "bytes 1-1/2"));
        parseBody(
                400,
                nodes.sendRequest("eu-app", "POST", CUSTOMER + "/rehome", "{\"home\": \"eu-2\", \"pinned\": null}"));
        String transactions = CUSTOMER + "/transactions";
        for (String field : List.of("\"if_present\": false", "\"min\": null")) {
            parseBody(
                    400, nodes.sendRequest("eu-app", "POST", transactions, DEPOSIT.replace("1}", "1, " + field + "}")));
        }

        assertThat(readBalance()).isEqualTo("1");
        assertThat(client.locate(CUSTOMER_ID).join().home()).isEqualTo("eu-1");
        parseBody(202, nodes.sendRequest("eu-admin", "DELETE", CUSTOMER + "?expected_epoch=1", "{}"));
    }

    @Test
    void runsAPlacementCommandOnlyWithTheExpectedEpoch() throws IOException, InterruptedException {
        for (Map.Entry<String, Integer> entry :
                Map.of("2", 412, "", 400, "0", 400, "one", 400).entrySet()) {
            parseBody(entry.getValue(), sendHome("/rehome", "eu-2", entry.getKey()));
            parseBody(entry.getValue(), sendHome("/moves", "us-1", entry.getKey()));
            parseBody(entry.getValue(), sendErasure(entry.getKey()));
        }
        assertThat(client.locate(CUSTOMER_ID).join().home()).isEqualTo("eu-1");

        parseBody(200, sendHome("/rehome", "eu-2", "1"));
        parseBody(412, sendHome("/rehome", "eu-3", "1"));
        assertThat(client.locate(CUSTOMER_ID).join().home()).isEqualTo("eu-2");
        parseBody(202, sendErasure("2"));
        parseBody(404, nodes.sendRequest("eu-app", "GET", CUSTOMER, ""));
    }

    /** A request that a relay has held back is indistinguishable from one that is sent late. */
    @Test
    void delayedCommandDoesNotUndoALaterPin() throws IOException, InterruptedException {
        client.rehome(CUSTOMER_ID, "eu-3", true, RequestOptions.DEFAULT).join();

        for (Map.Entry<String, Integer> entry :
                Map.of("", 428, "?expected_epoch=1", 412).entrySet()) {
            for (HttpResponse<String> response : sendPlacementCommands(CUSTOMER, entry.getKey())) {
                assertThat(parseBody(entry.getValue(), response)
                                .required("epoch")
                                .asLong())
                        .isEqualTo(2);
            }
        }

        assertThat(client.locate(CUSTOMER_ID).join())
                .extracting(Placement::home, Placement::epoch, Placement::pinned)
                .containsExactly("eu-3", 2L, true);
    }

    @Test
    void delayedCommandDoesNotUndoALaterRedundantRehome() throws IOException, InterruptedException {
        parseBody(200, sendHome("/rehome", "eu-1", "1"));

        for (HttpResponse<String> response : sendPlacementCommands(CUSTOMER, "?expected_epoch=1")) {
            parseBody(412, response);
        }
    }

    @Test
    void commandWithoutAnEpochUsesNoKeyAndIsNotAudited() throws IOException, InterruptedException {
        for (HttpResponse<String> response : sendPlacementCommands(CUSTOMER, "", "Idempotency-Key", "key")) {
            assertThat(parseBody(428, response).required("code").asText()).isEqualTo("epoch_required");
        }
        for (HttpResponse<String> response : sendPlacementCommands("/v1/customers/eu:missing", "")) {
            parseBody(404, response);
        }
        // Jurisdiction us is down, and the refusal does not depend on it.
        for (HttpResponse<String> response : sendPlacementCommands("/v1/customers/us:1", "")) {
            parseBody(421, response);
        }

        parseBody(
                202,
                nodes.sendRequest("eu-admin", "DELETE", CUSTOMER + "?expected_epoch=1", "", "Idempotency-Key", "key"));
        assertThat(nodes.readAuditLines("eu-1-0", "eu-2-0", "eu-3-0"))
                .filteredOn(line -> line.contains("\"action\""))
                .as("the orders of the last erasure, from the gateway and from the shard")
                .hasSize(2);
    }

    @Test
    void acceptsAnIdempotencyKeyOnAnAbortAndOnReadsWithoutStoringIt() throws IOException, InterruptedException {
        String[] key = {"Idempotency-Key", "key"};
        String read = "{\"operations\": [{\"op\": \"get\", \"key\": \"balance\"}]}";
        // Jurisdiction us is down, so the move stays undecided.
        String move = CUSTOMER + "/moves/"
                + nodes.openClient("eu-admin")
                        .startMove(CUSTOMER_ID, "us-1")
                        .join()
                        .moveId();
        parseBody(202, nodes.sendRequest("eu-admin", "POST", move + "/abort", "", key));

        for (String expectedBalance : List.of("1", "2")) {
            parseBody(200, expectedBalance.equals("1") ? sendDeposit() : sendDeposit(key));
            assertThat(sendRead(key).body()).isEqualTo(expectedBalance);
            assertThat(parseBody(200, nodes.sendRequest("eu-app", "POST", CUSTOMER + "/transactions", read, key))
                            .at("/results/0/value")
                            .asText())
                    .isEqualTo(expectedBalance);
            for (String path : List.of(CUSTOMER, CUSTOMER + "/records", move)) {
                parseBody(200, nodes.sendRequest("eu-admin", "GET", path, "", key));
            }
        }
    }

    /** Version 0.1.0 accepted such a request over HTTP too. */
    @Test
    void replaysAKeyedRehomeThatHadNoEpoch() throws IOException, InterruptedException {
        client.rehome(CUSTOMER_ID, "eu-2", null, RequestOptions.withIdempotencyKey("key"))
                .join();
        client.rehome(CUSTOMER_ID, "eu-3").join();

        assertThat(parseBody(
                                200,
                                sendPlacementCommands(CUSTOMER, "", "Idempotency-Key", "key")
                                        .getFirst())
                        .required("epoch")
                        .asLong())
                .isEqualTo(2);
        assertThat(client.locate(CUSTOMER_ID).join().home()).isEqualTo("eu-3");
    }

    @Test
    void keyOfARehomeCoversItsJurisdictionAfterAMove() throws IOException, InterruptedException {
        RequestOptions key = RequestOptions.withIdempotencyKey("key");
        client.rehome(CUSTOMER_ID, "eu-2", null, key).join();
        nodes.startJurisdictions("us");
        String moveId = parseBody(202, sendHome("/moves", "us-1", "2"))
                .required("move_id")
                .asText();
        nodes.pollUntil(
                "eu-admin",
                CUSTOMER + "/moves/" + moveId,
                response -> response.body().contains("\"done\""));
        DomicileClient destination = nodes.openClient("us-app");

        assertThat(destination.rehome(CUSTOMER_ID, "eu-2", null, key).join())
                .extracting(Placement::home, Placement::epoch)
                .containsExactly("eu-2", 2L);
        assertThatThrownBy(
                        () -> destination.rehome(CUSTOMER_ID, "us-2", null, key).join())
                .hasMessageContaining("different request");
        assertThatThrownBy(() -> destination
                        .rehome(CUSTOMER_ID, "eu-2", null, RequestOptions.withIdempotencyKey("new"))
                        .join())
                .hasMessageContaining("only a move changes the jurisdiction");
        assertThat(destination.locate(CUSTOMER_ID).join().home()).isEqualTo("us-1");
    }

    @Test
    void startsAMoveWithTheExpectedEpoch() throws IOException, InterruptedException {
        assertThat(parseBody(202, sendHome("/moves", "us-1", "1"))
                        .required("destination_home")
                        .asText())
                .isEqualTo("us-1");
    }

    @Test
    void honorsHeadAndTheConditionsOfARead() throws IOException, InterruptedException {
        String entityTag = "\"" + parseBody(200, sendDeposit()).required("version") + "\"";

        HttpResponse<String> head = nodes.sendRequest("eu-app", "HEAD", BALANCE, "");
        assertThat(head.statusCode()).isEqualTo(200);
        assertThat(head.headers().map())
                .containsEntry("etag", List.of(entityTag))
                .containsEntry("content-length", List.of("1"));
        assertThat(nodes.sendRequest("eu-app", "HEAD", BALANCE + "-missing", "").statusCode())
                .isEqualTo(404);
        assertThat(sendRead("If-Match", "\"7\", " + entityTag).body()).isEqualTo("1");
        assertThat(sendRead("If-Match", "*").body()).isEqualTo("1");
        assertThat(sendRead("If-None-Match", "\"7\"").body()).isEqualTo("1");
        parseBody(412, sendRead("If-Match", "\"7\""));
        for (String tags : List.of(entityTag, "\"7\", W/" + entityTag, "*")) {
            HttpResponse<String> response = sendRead("If-None-Match", tags);
            assertThat(response.statusCode()).isEqualTo(304);
            assertThat(response.headers().firstValue("ETag")).contains(entityTag);
        }
    }

    @Test
    void refusesRequestsFromPagesOfOtherOrigins() throws IOException, InterruptedException {
        String ownOrigin = "https://" + RunningCluster.HOST + ":"
                + nodes.getAddress("eu-1-0").httpPort();

        for (String origin : List.of("https://other.example", "null", ownOrigin + "0", ownOrigin.replace("s:", ":"))) {
            parseBody(403, sendDeposit("Origin", origin));
        }
        for (String site : List.of("cross-site", "same-site")) {
            parseBody(403, sendDeposit("Sec-Fetch-Site", site, "Sec-Fetch-Dest", "document"));
            parseBody(403, sendRead("Sec-Fetch-Site", site, "Sec-Fetch-Dest", "document"));
            assertThat(openConsole(site, "script")).isEqualTo(403);
            assertThat(openConsole(site, "document")).isEqualTo(200);
        }
        assertThat(openConsole("none", "document")).isEqualTo(200);
        assertThat(openConsole("same-origin", "script")).isEqualTo(200);
        parseBody(200, sendDeposit("Origin", ownOrigin, "Sec-Fetch-Site", "same-origin"));

        assertThat(readBalance()).isEqualTo("1");
    }

    private int openConsole(String site, String destination) throws IOException, InterruptedException {
        return nodes.sendRequest(
                        "eu-admin", "GET", "/console/", "", "Sec-Fetch-Site", site, "Sec-Fetch-Dest", destination)
                .statusCode();
    }

    /** Sends a re-home, a move and an erasure. */
    private List<HttpResponse<String>> sendPlacementCommands(String customer, String query, String... headers)
            throws IOException, InterruptedException {
        return List.of(
                nodes.sendRequest("eu-admin", "POST", customer + "/rehome" + query, "{\"home\": \"eu-2\"}", headers),
                nodes.sendRequest("eu-admin", "POST", customer + "/moves" + query, "{\"home\": \"us-1\"}", headers),
                nodes.sendRequest("eu-admin", "DELETE", customer + query, "", headers));
    }

    private HttpResponse<String> sendHome(String path, String home, String expectedEpoch)
            throws IOException, InterruptedException {
        return nodes.sendRequest(
                "eu-admin",
                "POST",
                CUSTOMER + path + "?expected_epoch=" + expectedEpoch,
                "{\"home\": \"" + home + "\"}");
    }

    private HttpResponse<String> sendErasure(String expectedEpoch) throws IOException, InterruptedException {
        return nodes.sendRequest("eu-admin", "DELETE", CUSTOMER + "?expected_epoch=" + expectedEpoch, "");
    }

    private HttpResponse<String> sendRead(String... headers) throws IOException, InterruptedException {
        return nodes.sendRequest("eu-admin", "GET", BALANCE, "", headers);
    }

    private HttpResponse<String> sendDeposit(String... headers) throws IOException, InterruptedException {
        return nodes.sendRequest("eu-admin", "POST", CUSTOMER + "/transactions", DEPOSIT, headers);
    }

    private String readBalance() {
        return client.get(CUSTOMER_ID, "balance").join().value().decodeUtf8();
    }
}
