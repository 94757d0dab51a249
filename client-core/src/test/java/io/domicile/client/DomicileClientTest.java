package io.domicile.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardStatus;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DomicileClientTest {
    private LoopbackCluster cluster;
    private DomicileClient client;
    private BlockingClient blocking;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = new LoopbackCluster(directory);
        cluster.script = DomicileClientTest::echoKeys;
        client = cluster.createBuilder().setIoThreadCount(2).build();
        blocking = client.asBlocking();
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void marksAKeyedRehomeAbroadWithAnIndexThatEarlierNodesRefuse() {
        CompletableFuture<Integer> sentHome = new CompletableFuture<>();
        cluster.script = (request) -> {
            sentHome.complete(request.getRehome().getHome());
            return Response.newBuilder()
                    .setFailure(Failure.newBuilder().setCode(FailureCode.FAILURE_CODE_INVALID_ARGUMENT));
        };

        assertThat(client.rehome("eu:1", "us-3", null, RequestOptions.withIdempotencyKey("key")))
                .failsWithin(Duration.ofSeconds(30));

        assertThat(sentHome).isCompletedWithValue(5);
    }

    @Test
    void matchesResponsesToRequestsFromManyThreads() {
        List<CompletableFuture<GetResult>> futures = IntStream.range(0, 10_000)
                .parallel()
                .mapToObj(index -> client.get("eu:" + index % 500, "key/" + index))
                .toList();

        for (int index = 0; index < futures.size(); index++) {
            GetResult result = futures.get(index).join();
            assertThat(result.value().decodeUtf8()).isEqualTo("key/" + index);
            assertThat(result.jurisdiction()).isEqualTo("eu");
        }
    }

    @Test
    void passesEachResultToItsListenerWhileCallsAreReused() {
        List<CompletableFuture<Void>> chains = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            chains.add(new CompletableFuture<>());
            sendChainedRequest(index, 200, chains.get(index));
        }

        chains.forEach(CompletableFuture::join);
    }

    /** Each listener sends the next request, with other sizes. The last one throws, which must not affect the client. */
    private void sendChainedRequest(int chain, int remainingCount, CompletableFuture<Void> completion) {
        List<String> keys = IntStream.rangeClosed(0, remainingCount % 40)
                .mapToObj(index -> chain + "k".repeat(remainingCount % 70) + index)
                .toList();
        client.transact(
                "eu:" + (chain + remainingCount),
                keys.stream().map(Operation::get).toList(),
                RequestOptions.DEFAULT,
                new ResultListener() {
                    @Override
                    public void handleResult(ResultView result) {
                        List<String> values = IntStream.range(0, result.getRecordCount())
                                .mapToObj(index -> StandardCharsets.UTF_8
                                        .decode(result.getValue(index))
                                        .toString())
                                .toList();
                        if (!values.equals(keys) || result.getTrace().attemptCount() != 1) {
                            completion.completeExceptionally(new AssertionError(values + " in " + result.getTrace()));
                        } else if (remainingCount > 0) {
                            sendChainedRequest(chain, remainingCount - 1, completion);
                        } else {
                            completion.complete(null);
                            throw new IllegalStateException();
                        }
                    }

                    @Override
                    public void handleError(DomicileException error) {
                        completion.completeExceptionally(error);
                    }
                });
    }

    @Test
    void startsAndServesWithOnlyOneNodeUp() throws Exception {
        cluster.stopNode(0);
        cluster.stopNode(1);

        try (DomicileClient second = cluster.createBuilder().build()) {
            assertThat(second.asBlocking().get("eu:1", "key").trace().servedRegion())
                    .isEqualTo("eu-3");
        }
    }

    @Test
    void explainsWhyNoEndpointAccepted() throws Exception {
        ClientBuilder builder = cluster.createBuilder();
        cluster.close();

        assertThat(catchFailure(builder::build)).hasMessageContainingAll("unavailable", "127.0.0.1:", "refused");
    }

    @Test
    void reportsTypedErrors() {
        assertThat(catchFailure(() -> blocking.get("eu:1", "missing")).getCode())
                .isEqualTo(ErrorCode.RECORD_NOT_FOUND);

        cluster.script = request -> {
            Response.Builder response = Response.newBuilder();
            response.getFailureBuilder()
                    .setCode(FailureCode.FAILURE_CODE_CONDITION_FAILED)
                    .setOperationIndex(1);
            return response;
        };
        DomicileException error = catchFailure(
                () -> blocking.transact("eu:1", List.of(Operation.get("card"), Operation.add("balance", -500, 0))));

        assertThat(error.getCode().getCodeName()).isEqualTo("condition_failed");
        assertThat(error.isRetryable()).isFalse();
        assertThat(error.getOperationIndex()).hasValue(1);
        assertThat(error.getTrace().servedRegion()).isEqualTo("eu-1");
        assertThat(error.getStackTrace()).isNotEmpty();
    }

    @Test
    void refusesBadArgumentsWithoutQuotingContents() throws Exception {
        ClientBuilder builder = cluster.createBuilder();
        List<ThrowingCallable> invalidCalls = List.of(
                () -> blocking.get("secret", "key"),
                () -> blocking.get("secret:1", "key"),
                () -> blocking.get("eu:secret", ""),
                () -> blocking.get("eu:secret", "secret\ud800"),
                () -> blocking.createCustomer("eu:secret", "eu-9"),
                () -> blocking.rehome("eu:secret", "us-1"),
                () -> blocking.startMove("eu:secret", "eu-2"),
                () -> blocking.getMove("secret"),
                () -> blocking.scan("eu:secret", ScanQuery.ofPrefix("secret").withLimit(0)),
                () -> builder.setEndpoints(List.of("no-port")).build());
        for (ThrowingCallable call : invalidCalls) {
            assertThat(catchFailure(call))
                    .hasMessageStartingWith("invalid_argument")
                    .hasMessageNotContaining("secret");
        }
        Contents oversized = Contents.copyOf(new byte[Limits.MAX_VALUE_BYTES + 1]);
        assertThat(catchFailure(() -> blocking.put("eu:1", "key", oversized)).getCode())
                .isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(catchFailure(() -> blocking.createCustomer("us:1", "us-1")).getHintJurisdiction())
                .hasValue("us");
    }

    @Test
    void printsNoContents() {
        assertThat(List.of(
                                blocking.get("eu:1", "secret"),
                                Operation.put("secret", Contents.ofUtf8("secret")),
                                ScanQuery.ofPrefix("secret"),
                                RequestOptions.withIdempotencyKey("secret"))
                        .toString())
                .contains("<6 bytes>")
                .doesNotContain("secret");
        assertThatThrownBy(() -> Contents.ofUtf8("secret").parseLong()).hasMessageNotContaining("secret");
    }

    @Test
    void continuesAScanAfterTheLastKey() {
        cluster.script = request -> {
            ByteString afterKey = request.getScan().getAfterKey();
            Response.Builder response = Response.newBuilder();
            response.getScanBuilder()
                    .setHasMore(afterKey.isEmpty())
                    .addRecordsBuilder()
                    .setKey(afterKey.concat(ByteString.copyFromUtf8("a")));
            return response;
        };

        ScanPage first = blocking.scan("eu:1", ScanQuery.ofPrefix(""));
        ScanPage second = blocking.scan("eu:1", first.nextQuery().orElseThrow());

        assertThat(second.records().get(0).key().decodeUtf8()).isEqualTo("aa");
        assertThat(second.nextQuery()).isEmpty();
    }

    @Test
    void translatesTheRegionOfAMoveBothWays() {
        cluster.script = request -> {
            Response.Builder response = Response.newBuilder();
            response.getMoveBuilder()
                    .setDestinationJurisdiction(request.getStartMove().getDestinationJurisdiction())
                    .setDestinationHome(request.getStartMove().getDestinationHome())
                    .setStartedAtMillis(1);
            return response;
        };

        assertThat(blocking.startMove("eu:1", "us-2").destinationHome()).hasValue("us-2");
        assertThat(blocking.eraseCustomer("eu:1").destinationHome()).isEmpty();
    }

    @Test
    void reportsEveryShardEvenIfItsNodeIsDown() {
        cluster.script = request -> Response.newBuilder().setShardStatus(ShardStatus.getDefaultInstance());
        cluster.stopNode(2);

        assertThat(blocking.getShardReports())
                .hasSize(6)
                .allMatch(
                        report -> report.error().isPresent() == report.region().equals("eu-3"))
                .allMatch(
                        report -> report.error().isPresent() != report.status().isPresent());
    }

    @Test
    void refusesABlockingCallOnAnIoThread() {
        CompletableFuture<Void> isRegistered = new CompletableFuture<>();
        cluster.script = request -> {
            isRegistered.join();
            return echoKeys(request);
        };

        CompletableFuture<GetResult> nested =
                client.get("eu:1", "key").thenApply(result -> blocking.get("eu:1", "key"));
        isRegistered.complete(null);

        assertThatThrownBy(nested::join).hasCauseInstanceOf(IllegalStateException.class);
    }

    @Test
    void refusesToWaitForAFutureOnAnIoThread() throws Exception {
        CompletableFuture<GetResult> completed = client.get("eu:1", "key");
        completed.join();
        assertThat(catchInCallback(completed::join)).isNull();

        // The reports come last: their handshakes with all nodes can delay a later call until it fails as unavailable.
        List<ThrowingCallable> waits = List.of(
                () -> client.get("eu:1", "key").join(),
                () -> client.get("eu:1", "key").get(),
                () -> client.get("eu:1", "key").get(1, TimeUnit.HOURS),
                () -> client.get("eu:1", "key").thenApply(GetResult::value).join(),
                () -> client.getShardReports().join());
        for (ThrowingCallable wait : waits) {
            assertThat(catchInCallback(wait))
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContaining("I/O thread");
        }
    }

    private Throwable catchInCallback(ThrowingCallable callback) throws Exception {
        CompletableFuture<Void> isRegistered = new CompletableFuture<>();
        cluster.script = request -> {
            isRegistered.join();
            return echoKeys(request);
        };
        CompletableFuture<Throwable> thrown = client.get("eu:1", "key").thenApply(result -> catchThrowable(callback));
        isRegistered.complete(null);
        return thrown.get(15, TimeUnit.SECONDS);
    }

    @Test
    void failsCallsAfterClose() {
        client.close();

        assertThat(catchFailure(() -> blocking.get("eu:1", "key"))).hasMessage("unavailable: the client is closed");
    }

    private static DomicileException catchFailure(ThrowingCallable call) {
        return catchThrowableOfType(DomicileException.class, call);
    }

    /** Every record except {@code missing} exists, and its value is its key. */
    private static Response.Builder echoKeys(Request request) {
        Response.Builder response = Response.newBuilder();
        request.getTransaction()
                .getOperationsList()
                .forEach(operation -> response.getTransactionBuilder()
                        .addResultsBuilder()
                        .setVersion(operation.getKey().toStringUtf8().equals("missing") ? 0 : 1)
                        .setValue(operation.getKey()));
        return response;
    }
}
