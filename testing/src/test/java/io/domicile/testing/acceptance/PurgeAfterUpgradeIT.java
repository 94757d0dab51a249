package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A purge erases the values in results that release 0.3.0 has stored. */
class PurgeAfterUpgradeIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension().setCommandLine(Release.FOURTH::runCommand);

    private static final String CARD_NUMBER = "4929123456781234";

    private final Curl curl = new Curl(CLUSTER, "eu-1", "admin");

    @Test
    void erasesDeletedNumberFromStoredResult() {
        curl.createCustomer("eu:ada");
        curl.putRecord("eu:ada", "card", CARD_NUMBER);
        assertThat(sendOrder().requireStatus(200).body()).contains(CARD_NUMBER);
        upgradeCluster(CLUSTER);

        curl.sendRequest("DELETE", "eu:ada/records/card").requireStatus(204);
        CLUSTER.runUntilSuccess("customer purge eu:ada --yes --wait");

        String replay = sendOrder().body();
        assertThat(replay).doesNotContain(CARD_NUMBER).contains("a purge has erased");
    }

    private Curl.Response sendOrder() {
        String body = """
                {"operations": [{"op": "put", "key": "order", "value": "1"}, {"op": "get", "key": "card"}]}""";
        return sendKeyedTransaction(curl, body);
    }

    static void upgradeCluster(ClusterExtension cluster) {
        List.of("eu", "us", "br").forEach(jurisdiction -> cluster.runLocal("kill", jurisdiction));
        cluster.setCommandLine(CommandResult::runInProcess).startAllNodes();
        cluster.runUntilSuccess("upgrade finalize");
    }

    /** The answer {@code outcome_unknown} is retryable, but final for a result whose values a purge has erased. */
    static Curl.Response sendKeyedTransaction(Curl curl, String body) {
        AtomicReference<Curl.Response> response = new AtomicReference<>();
        ClusterExtension.waitUntil("the order gets a final answer", () -> {
            response.set(
                    curl.sendOnce("POST", "eu:ada/transactions", "--header", "Idempotency-Key: order", "--data", body));
            return !response.get().isRetryable() || response.get().body().contains("a purge has erased");
        });
        return response.get();
    }
}
