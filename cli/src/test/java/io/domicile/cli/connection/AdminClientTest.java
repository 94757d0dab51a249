package io.domicile.cli.connection;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.console.Problems;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.json.StrictJson;
import io.domicile.server.net.HttpCall;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminClientTest {
    private enum Attempt {
        SUCCESS,
        CONNECTION_REFUSED,
        NO_RESPONSE,
        UNAVAILABLE,
        OUTCOME_UNKNOWN,
        INVALID_ARGUMENT
    }

    @ParameterizedTest
    @CsvSource({
        "true, CONNECTION_REFUSED, UNAVAILABLE, unavailable",
        "true, UNAVAILABLE, INVALID_ARGUMENT, invalid_argument",
        "true, NO_RESPONSE, CONNECTION_REFUSED, outcome_unknown",
        "true, NO_RESPONSE, INVALID_ARGUMENT, outcome_unknown",
        "true, OUTCOME_UNKNOWN, UNAVAILABLE, outcome_unknown",
        "false, NO_RESPONSE, NO_RESPONSE, unavailable"
    })
    void failureIsDefiniteOnlyIfEveryAttemptIs(boolean isChange, Attempt first, Attempt others, String expectedCode) {
        Iterator<Attempt> attempts =
                List.of(Attempt.SUCCESS, first, others, others).iterator();
        AdminRequest request = isChange ? new AdminRequest.DrainNode("node-1", false) : new AdminRequest.ReadMap();
        try (AdminClient client = new AdminClient(
                "eu", AdminClientTest::createTopology, (_, _, _, _, onSend) -> runAttempt(attempts.next(), onSend))) {
            // Selects a node, so that executeRequest needs no status.
            client.fetchResource("/healthz", _ -> true);

            assertThatThrownBy(() -> client.executeRequest(request, Topology.class))
                    .hasFieldOrPropertyWithValue("code", expectedCode);
        }
    }

    private static CompletableFuture<HttpCall.Result> runAttempt(Attempt attempt, Runnable onSend) {
        if (attempt != Attempt.CONNECTION_REFUSED) {
            onSend.run();
        }
        return switch (attempt) {
            case SUCCESS -> CompletableFuture.completedFuture(new HttpCall.Result(200, new byte[0]));
            case CONNECTION_REFUSED, NO_RESPONSE -> CompletableFuture.failedFuture(new IOException("injected"));
            case UNAVAILABLE -> createFailure(503, "unavailable");
            case OUTCOME_UNKNOWN -> createFailure(504, "outcome_unknown");
            case INVALID_ARGUMENT -> createFailure(400, "invalid_argument");
        };
    }

    private static CompletableFuture<HttpCall.Result> createFailure(int status, String code) {
        return CompletableFuture.completedFuture(
                new HttpCall.Result(status, StrictJson.encode(Problems.create(code, "injected"))));
    }

    private static Topology createTopology() {
        List<Topology.Region> regions = IntStream.rangeClosed(1, Topology.REGION_COUNT)
                .mapToObj(id -> new Topology.Region(
                        "eu-" + id, List.of(new Topology.Node(id, "node-" + id, "127.0.0." + id, 1, 2, 3))))
                .toList();
        return new Topology("cluster", 1, 1, List.of(new Topology.Jurisdiction("eu", regions)), List.of());
    }
}
