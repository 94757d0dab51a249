package io.domicile.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Role;
import io.domicile.server.limits.ConnectionLimit;
import io.domicile.server.limits.MemoryBudget;
import io.domicile.server.limits.PortLimits;
import io.domicile.server.limits.TransferQueue;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.transport.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpConnectionTest {
    private static final String PUT = "PUT /v1/customers/eu:1/records/k HTTP/1.1\r\nHost: node\r\n";
    private static final String GET = "GET /v1/customers/eu:1/records/k HTTP/1.1\r\nHost: node\r\n\r\n";
    private static final int BUDGET_BYTES = 14 << 20;

    private record Call(Endpoint endpoint, String body, CompletableFuture<FullHttpResponse> result) {}

    private final List<Call> calls = new ArrayList<>();
    private final List<Integer> deniedCallIndexes = new ArrayList<>();
    private final List<Integer> readLimits = new ArrayList<>();
    private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES, () -> 0);
    private final PortLimits limits = new PortLimits(
            new ConnectionLimit("handshakes", 1), new ConnectionLimit("clients", 301), budget, new TransferQueue());
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final CompletableFuture<OptionalLong> probeResult = new CompletableFuture<>();

    @BeforeEach
    void openConnection() {
        addConnection(channel);
    }

    private void addConnection(EmbeddedChannel channel) {
        channel.freezeTime();
        RequestExecutor executor = (caller, head, body) -> {
            deniedCallIndexes.addAll(head.getDeniedCalls().keySet());
            readLimits.add(head.getOptions().maxReadBytes());
            calls.add(new Call(head.getEndpoint(), new String(body, ISO_8859_1), new CompletableFuture<>()));
            return calls.getLast().result();
        };
        new HttpConnection(
                        channel,
                        new Identity("test", "eu", "eu-1", Role.APP, "app"),
                        executor,
                        new DepartureWatcher(
                                (customerId, _) -> customerId.equals("eu:resident")
                                        ? CompletableFuture.completedFuture(OptionalLong.empty())
                                        : probeResult,
                                new AtomicLong()),
                        limits,
                        new NodeMetrics(0))
                .addToPipeline(channel.pipeline());
    }

    @AfterEach
    void checkThatTheBudgetIsReturned() {
        channel.finishAndReleaseAll();
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void executesPipelinedRequestsOneAtATime() {
        sendText(PUT + "Content-Length: 2\r\n\r\nv1" + "GET /nothing HTTP/1.1\r\nHost: node\r\n\r\n" + GET);
        assertThat(calls).extracting(Call::body).containsExactly("v1");

        assertThat(completeLastCall()).containsSubsequence("HTTP/1.1 204", "HTTP/1.1 404", "path_not_found");
        assertThat(calls).extracting(Call::endpoint).containsExactly(Endpoint.PUT_RECORD, Endpoint.GET_RECORD);
        assertThat(completeLastCall()).startsWith("HTTP/1.1 204");
        assertThat(channel.isOpen()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersIncompleteUploadWithDenialOfProbe(boolean isPipelined) {
        sendText((isPipelined ? GET : "") + PUT + "Content-Length: 2\r\n\r\nv");
        if (isPipelined) {
            completeLastCall();
        }

        failProbes(ErrorCode.CUSTOMER_NOT_FOUND);

        assertThat(readOutput()).startsWith("HTTP/1.1 404").contains("customer_not_found");
        assertThat(budget.getUsedBytes()).isZero();
        sendText("1");
        assertThat(calls).extracting(Call::endpoint).doesNotContain(Endpoint.PUT_RECORD);
    }

    /** Many callers read the response only after they have sent the whole body. */
    @Test
    void discardsDeniedUploadUntilItPauses() {
        sendText(PUT + "Content-Length: 100\r\n\r\nv");
        failProbes(ErrorCode.CUSTOMER_NOT_FOUND);

        for (int second = 0; second < 20; second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runPendingTasks();
            assertThat(channel.isOpen()).as("open after %d s", second).isTrue();
            sendText("v");
        }

        for (int second = 0; second < 10; second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void continuesUploadWhileProbesAreUnavailable() {
        sendText(PUT + "Content-Length: 2\r\n\r\nv");

        failProbes(ErrorCode.UNAVAILABLE);

        assertThat(sendText("1")).isEmpty();
        assertThat(completeLastCall()).startsWith("HTTP/1.1 204");
    }

    /** Each offset splits the body once. The strings have the characters that could mislead a scanner. */
    @Test
    void blanksOnlyCallsOfDepartedCustomersInSlowBatch() {
        String resident = "{\"customer\": \"eu:\\u0072esident\", \"scan\": {\"prefix\": \"}\\\"customer\\\": \\\\\"}}";
        String departed =
                "{\"operations\": [{\"value\": \"secret{\"}], \"customer\": \"eu:1\", \"idempotency_key\": \"secret\"}";
        String transfer =
                "{\"parts\": [{\"customer\": \"eu:resident\"}, {\"customer\": \"eu:1\", \"operations\": [\"secret\"]}]}";
        String body = "{\"calls\": [%s, %s, %s, %s]}".formatted(resident, departed, transfer, resident);
        probeResult.completeExceptionally(new DomicileException(ErrorCode.CUSTOMER_NOT_FOUND, "erased"));

        for (int offset = 0; offset < body.length() - 1; offset++) {
            deniedCallIndexes.clear();
            sendText(formatPost("/v1/batch", body.length()) + body.substring(0, offset));
            runUploadChecks(1);
            sendText(body.substring(offset, body.length() - 1));
            runUploadChecks(5);
            sendText("}");

            assertThat(calls.getLast().body().replaceAll("\\{ +}", "{}"))
                    .as("with a pause at offset %d", offset)
                    .isEqualTo("{\"calls\": [%s, {}, {}, %s]}", resident, resident);
            assertThat(deniedCallIndexes).containsExactlyInAnyOrder(1, 2);
            completeLastCall();
        }
    }

    /** A denial would tell the caller of a committed transaction that nothing has changed. */
    @Test
    void refusesSlowTransactionOfDepartedCustomerAsUnavailable() {
        sendText(formatPost("/v1/transactions", 100) + "{\"parts\": [{\"customer\": \"eu:1\", ");

        failProbes(ErrorCode.WRONG_JURISDICTION);

        assertThat(readOutput()).startsWith("HTTP/1.1 503").contains("is not resident (wrong_jurisdiction)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/batch | {"calls": [{"operations": [ | send field 'customer' first
            /v1/batch | {"calls": [{"operations": []}, {"customer": "eu:resident", | send field 'customer' first
            /v1/transactions | {"parts": [{"customer": "eu:resident"}, {"operations": | send field 'customer' first
            /v1/customers/eu:1/rehome | {"home": | body is incomplete after 1500 ms
            """)
    void refusesBytesWithoutCustomerWithinResidenceWindow(String path, String bodyPrefix, String expectedDetail) {
        sendText(formatPost(path, 100) + bodyPrefix);
        runUploadChecks(2);
        assertThat(readOutput()).isEmpty();

        runUploadChecks(1);

        assertThat(readOutput()).startsWith("HTTP/1.1 503").contains(expectedDetail);
    }

    @Test
    void refusesPartialHeadButNotEmptyLine() {
        sendText("\r\n");
        runUploadChecks(4);
        sendText(PUT);
        runUploadChecks(2);
        sendText("Content-Length: 0\r\n\r\n" + PUT);
        runUploadChecks(4);
        assertThat(completeLastCall()).startsWith("HTTP/1.1 204").doesNotContain("503");

        runUploadChecks(3);

        assertThat(readOutput()).startsWith("HTTP/1.1 503").contains("head is incomplete");
    }

    private static String formatPost(String path, int contentLength) {
        return "POST %s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n".formatted(path, contentLength);
    }

    private void runUploadChecks(int checkCount) {
        for (int index = 0; index < checkCount; index++) {
            channel.advanceTimeBy(DepartureWatcher.PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
            channel.runPendingTasks();
        }
    }

    private void failProbes(ErrorCode code) {
        probeResult.completeExceptionally(new DomicileException(code, "the probe has failed"));
        channel.advanceTimeBy(DepartureWatcher.PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
        channel.runPendingTasks();
    }

    /** After the caller's FIN, the transport reads all input, even without auto-read. */
    @Test
    void chargesPipelinedInputAndClosesBeyondBudget() {
        String pipeline = GET.repeat((1 << 20) / GET.length());
        sendText(GET);

        sendText(pipeline);
        assertThat(budget.getUsedBytes()).isGreaterThanOrEqualTo(pipeline.length() / 2);
        for (long sentBytes = 0; sentBytes < BUDGET_BYTES && channel.isOpen(); sentBytes += pipeline.length()) {
            sendText(pipeline);
        }

        assertThat(channel.isOpen()).isFalse();
    }

    /** These connections have no TLS, like those of {@code health_port}. */
    @Test
    void closesConnectionWithoutTlsBeyondLimit() {
        new ConnectionLimit("probes", 0).addAnonymousChannel(channel);
        channel.runPendingTasks();

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void sendsDateAndCacheControlWithEveryStatus() {
        sendText(GET);
        calls.getLast().result().complete(Responses.createEmptyResponse(HttpResponseStatus.NOT_MODIFIED));
        String notModified = readOutput();
        sendText(GET);

        assertThat(List.of(notModified, completeLastCall(new byte[1]), sendText("not HTTP\r\n\r\n")))
                .allSatisfy(response -> assertThat(response)
                        .contains("\r\nCache-Control: no-store\r\n")
                        .containsPattern("\r\nDate: \\w{3}, \\d\\d \\w{3} \\d{4} \\d\\d:\\d\\d:\\d\\d GMT\r\n"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "Host: a b\r\n",
                "Host: user@node\r\n",
                "Host: node/x\r\n",
                "Host: node:x\r\n",
                "Host: a\r\nHost: a\r\n"
            })
    void refusesAMissingOrInvalidHost(String hostLines) {
        for (String target : List.of("/nothing", "/healthz", "https://node/healthz")) {
            assertThat(sendText("GET " + target + " HTTP/1.1\r\n" + hostLines + "\r\n"))
                    .startsWith("HTTP/1.1 400")
                    .contains("Host");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/healthz HTTP/1.0",
                "/healthz HTTP/1.1\r\nHost: [::1]:7101",
                "HTTPS://node:7101/healthz HTTP/1.1\r\nHost: proxy\r\nOrigin: https://node:7101"
            })
    void acceptsEachFormOfAuthority(String head) {
        assertThat(sendText("GET " + head + "\r\n\r\n")).isEmpty();

        assertThat(calls).extracting(Call::endpoint).containsExactly(Endpoint.GET_HEALTH);
    }

    @Test
    void finishesARunningRequestBeforeADrainClosesTheConnection() {
        sendText(GET);
        channel.pipeline().fireUserEventTriggered(HttpConnection.Drain.CLOSE_IF_IDLE);
        assertThat(channel.isOpen()).isTrue();

        assertThat(completeLastCall()).startsWith("HTTP/1.1 204").contains("Connection: close");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void keepsAnIdleConnectionUntilTheEndOfADrain() {
        channel.pipeline().fireUserEventTriggered(HttpConnection.Drain.CLOSE_AFTER_RESPONSE);
        assertThat(channel.isOpen()).isTrue();

        channel.pipeline().fireUserEventTriggered(HttpConnection.Drain.CLOSE_IF_IDLE);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void answersALongPipelineOfRefusals() {
        assertThat(sendText("GET /nothing HTTP/1.1\r\nHost: node\r\n\r\n".repeat(1000))
                        .split("HTTP/1.1 404"))
                .hasSize(1001);
    }

    @Test
    void joinsChunksAfterSendingContinue() {
        assertThat(sendText(PUT + "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n"))
                .startsWith("HTTP/1.1 100");
        sendText("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n");

        assertThat(calls.getLast().body()).isEqualTo("abc");
        assertThat(completeLastCall()).startsWith("HTTP/1.1 204");
    }

    @Test
    void refusesAnOversizedBodyBeforeItArrives() {
        String length = "Content-Length: " + (Limits.MAX_VALUE_BYTES + 1);

        assertThat(sendText(PUT + length + "\r\nExpect: 100-continue\r\n\r\n"))
                .startsWith("HTTP/1.1 413")
                .contains("too_large", "Connection: close");
        assertThat(sendText("x".repeat(Limits.MAX_VALUE_BYTES + 1) + GET)).isEmpty();
        assertThat(calls).isEmpty();
        advanceSeconds(5);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void refusesChunksOnceTheyPassTheLimit() {
        String chunk = "100000\r\n" + "x".repeat(1 << 20) + "\r\n";

        assertThat(sendText(PUT + "Transfer-Encoding: chunked\r\n\r\n" + chunk.repeat(4)))
                .isEmpty();
        assertThat(sendText("1\r\nx\r\n")).startsWith("HTTP/1.1 413");
    }

    @Test
    void shedsBodiesBeyondTheSharedBudget() {
        assertThat(sendText(
                        "POST /v1/customers/eu:1/transactions HTTP/1.1\r\nHost: node\r\nContent-Length: 6000000\r\n\r\n"
                                + " ".repeat(6_000_000)))
                .startsWith("HTTP/1.1 429");
    }

    @ParameterizedTest
    @CsvSource({"GET,/records/k,429", "POST,/transactions,504"})
    void replacesAResponseBeyondTheBudget(String method, String suffix, int expectedStatus) {
        sendText(method + " /v1/customers/eu:1" + suffix + " HTTP/1.1\r\nHost: node\r\n\r\n");

        assertThat(completeLastCall(new byte[BUDGET_BYTES])).startsWith("HTTP/1.1 " + expectedStatus);
        assertThat(channel.isOpen()).isTrue();
    }

    @Test
    void reservesMemoryBeforeItRepeatsARequestWithoutTheReadLimit() {
        sendText(GET);
        assertThat(budget.getUsedBytes()).isZero();

        calls.getLast().result().completeExceptionally(new DomicileException(ErrorCode.TOO_LARGE, "limit"));
        assertThat(readOutput()).isEmpty();
        assertThat(readLimits).containsExactly(FairExecutor.MAX_SMALL_BYTES, 0);
        assertThat(budget.getUsedBytes()).isEqualTo(Limits.MAX_VALUE_BYTES);
        assertThat(completeLastCall()).startsWith("HTTP/1.1 204");
    }

    @Test
    void refusesALargeRequestOfAUserWhoseShareStaysInUse() {
        MemoryBudget.Account account = budget.openAccount("app", () -> {});
        account.tryResize(BUDGET_BYTES / 2);
        sendText(GET);
        calls.getLast().result().completeExceptionally(new DomicileException(ErrorCode.TOO_LARGE, "limit"));
        assertThat(readOutput()).isEmpty();

        assertThat(advanceSeconds(3) + readOutput()).startsWith("HTTP/1.1 429").contains("user app has too many");
        assertThat(calls).hasSize(1);
        account.close();
    }

    @Test
    void writesALargeResponseWholeBeforeTheNextOne() {
        byte[] value = new byte[Limits.MAX_VALUE_BYTES - 1];
        new Random(1).nextBytes(value);
        sendText(GET + "GET /nothing HTTP/1.1\r\nHost: node\r\n\r\n");

        String output = completeLastCall(value);

        int bodyIndex = output.indexOf("\r\n\r\n") + 4;
        assertThat(output.startsWith(new String(value, ISO_8859_1) + "HTTP/1.1 404", bodyIndex))
                .isTrue();
    }

    @Test
    void readsNoMoreWhilePipelinedRequestsWait() {
        sendText(GET);
        assertThat(channel.config().isAutoRead()).isTrue();

        sendText(GET.repeat(2));
        assertThat(channel.config().isAutoRead()).isFalse();

        completeLastCall();
        assertThat(channel.config().isAutoRead()).isFalse();

        completeLastCall();
        assertThat(channel.config().isAutoRead()).isTrue();
    }

    @Test
    void refusesTooManyHeaders() {
        assertThat(sendText(PUT + "a:\r\n".repeat(RequestDecoder.MAX_HEADER_COUNT + 1) + "\r\n"))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void refusesAStalledPipelinedBody() {
        sendText(GET + PUT + "Content-Length: 5\r\n\r\nab");
        completeLastCall();

        assertThat(advanceSeconds(HttpConnection.BODY_TIMEOUT_SECONDS)).startsWith("HTTP/1.1 503");
    }

    @Test
    void refusesAStalledBody() {
        sendText(PUT + "Content-Length: 5\r\n\r\nab");

        assertThat(advanceSeconds(HttpConnection.BODY_TIMEOUT_SECONDS))
                .startsWith("HTTP/1.1 503")
                .contains("incomplete", "\"retryable\":true");
        assertThat(calls).isEmpty();
    }

    @Test
    void discardsATruncatedBody() {
        sendText(PUT + "Content-Length: 5\r\n\r\nab");
        channel.close();

        assertThat(calls).isEmpty();
    }

    @Test
    void closesAnIdleConnection() {
        advanceSeconds(HttpConnection.IDLE_TIMEOUT_SECONDS);

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void closesAfterTheResponseIfAsked() {
        sendText("GET /healthz HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n" + GET);

        assertThat(completeLastCall()).contains("Connection: close");
        assertThat(channel.isOpen()).isFalse();
        assertThat(calls).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"DELETE,''", "POST,/moves", "GET,/moves/m", "POST,/moves/m/abort"})
    void deniesAdminEndpointsToAnApp(String method, String suffix) {
        assertThat(sendText(method + " /v1/customers/eu:1" + suffix
                        + " HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n{}"))
                .startsWith("HTTP/1.1 403")
                .doesNotContain("Connection: close");
        assertThat(calls).isEmpty();
    }

    @Test
    void listsTheAllowedMethods() {
        assertThat(sendText("POST /v1/customers/eu:1 HTTP/1.1\r\nHost: node\r\n\r\n"))
                .startsWith("HTTP/1.1 405")
                .contains("Allow: PUT, GET, HEAD, DELETE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Transfer-Encoding: gzip, chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
                "Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
                "Transfer-Encoding: gzip\r\nContent-Length: 1\r\n\r\nx",
                "Transfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n1\r\nx\r\n0\r\n\r\n",
                "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nIf-Match: *\r\n\r\n",
                "Content-Length: 1\r\nContent-Length: 2\r\n\r\nxy"
            })
    void refusesABodyWhoseFramingItCannotHonor(String headersAndBody) {
        assertThat(sendText(PUT + headersAndBody + GET))
                .startsWith("HTTP/1.1 400")
                .contains("Connection: close");
        assertThat(calls).isEmpty();
    }

    @Test
    void omitsOnlyTheBodyOfTheResponseToHead() {
        sendText(PUT + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\nx"
                + "HEAD /nothing HTTP/1.1\r\nHost: node\r\n\r\n" + "GET /nothing HTTP/1.1\r\nHost: node\r\n\r\n");

        assertThat(completeLastCall().split("HTTP/1.1 404"))
                .satisfiesExactly(
                        put -> assertThat(put).startsWith("HTTP/1.1 204"),
                        head -> assertThat(head).contains("Content-Length").endsWith("\r\n\r\n"),
                        get -> assertThat(get).contains("path_not_found"));
    }

    @Test
    void refusesMalformedHttp() {
        assertThat(sendText(PUT + "Content-Length: SECRET\r\n\r\n"))
                .startsWith("HTTP/1.1 400")
                .doesNotContain("SECRET");
    }

    @Test
    void refusesAnOversizedRequestLine() {
        assertThat(sendText("GET /" + "x".repeat(10_000))).startsWith("HTTP/1.1 413");
    }

    @ParameterizedTest
    @CsvSource({
        "INVALID_ARGUMENT,400,false", "PERMISSION_DENIED,403,false", "TOO_LARGE,413,false",
        "RECORD_NOT_FOUND,404,false", "CUSTOMER_NOT_FOUND,404,false", "CUSTOMER_EXISTS,409,false",
        "MOVE_IN_PROGRESS,409,false", "CONDITION_FAILED,412,false", "IDEMPOTENCY_MISMATCH,422,false",
        "WRONG_JURISDICTION,421,false", "OVERLOADED,429,true", "MOVING,503,true",
        "UNAVAILABLE,503,true", "OUTCOME_UNKNOWN,504,true"
    })
    void mapsErrorsToProblems(ErrorCode code, int status, boolean retryable) {
        sendText(PUT + "Content-Length: 0\r\n\r\n");
        calls.getLast().result().completeExceptionally(new DomicileException(code, "cause"));

        assertThat(readOutput())
                .startsWith("HTTP/1.1 " + status)
                .contains("Content-Type: application/problem+json")
                .endsWith("{\"code\":\"%s\",\"detail\":\"cause\",\"retryable\":%s}"
                        .formatted(code.getCodeName(), retryable));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"/a/b.pdf\"", "\"C:\\\\b.pdf\"", "\"\\\\\\\\host\\\\b.pdf\""})
    void refusesAFilePathOnlyFromTheGeneratedClient(String body) {
        assertThat(sendValue("Java-http-client/25", body))
                .startsWith("HTTP/1.1 400")
                .contains("file's path");
        assertThat(calls).isEmpty();

        sendValue("curl/8", body);
        completeLastCall();
        sendValue("Java-http-client/25", "\"text\"");
        completeLastCall();
        sendText(PUT + "User-Agent: Java-http-client/25\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
        assertThat(calls).extracting(Call::body).containsExactly(body, "\"text\"", body);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Java-http-client/25", "Apache-HttpClient/5.2", "OpenAPI-Generator/1/java", "Jetty/12"})
    void refusesAnIdempotencyKeyWithAReplacedCharacter(String userAgent) {
        assertThat(sendKey(userAgent, "pay-?")).startsWith("HTTP/1.1 400").contains("non-ASCII");
        assertThat(sendKey(userAgent, "\"pay-?\"")).startsWith("HTTP/1.1 400");
        assertThat(calls).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"pay- -1", " pay", "pay ", "pay\t", " ", "\"pay \""})
    void refusesASpaceInAnIdempotencyKeyFromEveryUserAgent(String key) {
        assertThat(sendKey("payments/1", key)).startsWith("HTTP/1.1 400").contains("non-ASCII");
        assertThat(calls).isEmpty();
    }

    @Test
    void refusesAnIdempotencyKeyWhoseLastCharacterJettyHasReplaced() {
        assertThat(sendKey("Jetty/12.0.22", "pay- ")).startsWith("HTTP/1.1 400");
    }

    @Test
    void refusesAnIdempotencyKeyThatIsNotUtf8() {
        sendKey("curl/8", new String("überweisung-17".getBytes(UTF_8), ISO_8859_1));
        completeLastCall();

        assertThat(sendKey("Python-urllib/3.11", "überweisung-17"))
                .startsWith("HTTP/1.1 400")
                .contains("UTF-8");
        assertThat(calls).hasSize(1);
    }

    @Test
    void refusesAnIdempotencyKeyWhoseOtherEncodingIsAccepted() {
        assertThat(sendKey("curl/8", new String("Zuschuß§12".getBytes(UTF_8), ISO_8859_1)))
                .startsWith("HTTP/1.1 400")
                .contains("ISO-8859-1");
        assertThat(calls).isEmpty();
    }

    @Test
    void acceptsAnEncodedQuestionMarkInAnIdempotencyKey() {
        sendKey("curl/8", "pay-%3F");
        assertThat(calls).hasSize(1);
    }

    @Test
    void refusesAReplacedCharacterFromAJavaCallerWithACustomUserAgent() {
        String key = new String("pago-é".getBytes(US_ASCII), US_ASCII);

        assertThat(sendKey("payments/1", key)).startsWith("HTTP/1.1 400");
    }

    @Test
    void limitsTheSmallReadsThatOneUserQueuesAheadOfOtherUsers() {
        List<EmbeddedChannel> channels = openReadingConnections(300, 250_000);
        sendOnAll(channels, GET);
        assertThat(calls).hasSize(9);

        completeLastCall();
        channels.forEach(EmbeddedChannel::runPendingTasks);
        assertThat(calls).hasSize(10);

        sendText(PUT + "Content-Length: 2\r\n\r\nv1");
        assertThat(calls).as("a request without a charge does not wait").hasSize(11);
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 64", "1, 250000, 9", "1, 100, 299"})
    void chargesTheFirstReadOfAConnectionByTheResultsOfItsUser(int resultCount, int resultBytes, int expectedCount) {
        List<EmbeddedChannel> channels = openReadingConnections(resultCount, resultBytes);
        for (int index = 0; index < 299; index++) {
            channels.add(new EmbeddedChannel());
            addConnection(channels.getLast());
            sendOnAll(List.of(channels.getLast()), GET);
        }
        int runningCount = calls.size();
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);

        assertThat(runningCount).isEqualTo(expectedCount);
    }

    @Test
    void doesNotChargeAConnectionWithSmallResultsForTheOtherConnectionsOfItsUser() {
        List<EmbeddedChannel> smallChannels = openReadingConnections(1, 100);
        List<EmbeddedChannel> channels = openReadingConnections(20, 250_000);
        sendOnAll(channels, GET);
        sendOnAll(smallChannels, GET);
        int runningCount = calls.size();
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        smallChannels.forEach(EmbeddedChannel::finishAndReleaseAll);

        assertThat(runningCount).isEqualTo(10);
    }

    @Test
    void startsFurtherMediumReadsWhileEarlierOnesWaitForAnUnavailableShard() {
        List<EmbeddedChannel> channels = openReadingConnections(30, 250_000);
        sendOnAll(channels, GET);
        for (EmbeddedChannel connection : channels.subList(0, 9)) {
            connection.advanceTimeBy(100, TimeUnit.MILLISECONDS);
            connection.runScheduledPendingTasks();
        }
        channels.forEach(EmbeddedChannel::runPendingTasks);
        int countAfterWait = calls.size();
        calls.getFirst().result().complete(Responses.createEmptyResponse(HttpResponseStatus.NO_CONTENT));
        channels.forEach(EmbeddedChannel::runPendingTasks);
        int countAfterLateResult = calls.size();
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);

        assertThat(countAfterWait).isEqualTo(18);
        assertThat(countAfterLateResult).as("a charge is released once").isEqualTo(18);
    }

    @Test
    void limitsTheMediumWritesOfOneUserAndRefusesThoseThatWaitTooLong() {
        List<EmbeddedChannel> channels = openReadingConnections(10, 1);
        sendOnAll(channels, PUT + "Content-Length: 250000\r\n\r\n" + "x".repeat(250_000));
        assertThat(calls).hasSize(9);

        channels.getLast().advanceTimeBy(FairExecutor.MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS);
        channels.getLast().runScheduledPendingTasks();
        assertThat(readOutput(channels.getLast())).startsWith("HTTP/1.1 429");
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        calls.forEach(call -> call.result().complete(Responses.createEmptyResponse(HttpResponseStatus.NO_CONTENT)));
    }

    @Test
    void runsAllReadsOfSmallValuesAtOnce() {
        List<EmbeddedChannel> channels = openReadingConnections(300, FairExecutor.MAX_UNCHARGED_BYTES);
        sendOnAll(channels, GET);

        assertThat(calls).hasSameSizeAs(channels);
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    /** Opens connections, each of which has read a value of {@code valueBytes}. */
    private List<EmbeddedChannel> openReadingConnections(int connectionCount, int valueBytes) {
        List<EmbeddedChannel> channels = new ArrayList<>();
        for (int index = 0; index < connectionCount; index++) {
            EmbeddedChannel connection = new EmbeddedChannel();
            channels.add(connection);
            addConnection(connection);
            sendOnAll(List.of(connection), GET);
            completeLastCall(new byte[valueBytes]);
            assertThat(readOutput(connection)).startsWith("HTTP/1.1 200");
        }
        calls.clear();
        return channels;
    }

    private static void sendOnAll(List<EmbeddedChannel> channels, String request) {
        channels.forEach(connection -> connection.writeInbound(Unpooled.copiedBuffer(request, ISO_8859_1)));
    }

    private String sendValue(String userAgent, String body) {
        return sendText(PUT + "User-Agent: " + userAgent + "\r\nAccept: application/json, application/problem+json\r\n"
                + "Content-Type: application/octet-stream\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
    }

    private String sendKey(String userAgent, String key) {
        return sendText(
                PUT + "User-Agent: " + userAgent + "\r\nIdempotency-Key: " + key + "\r\nContent-Length: 0\r\n\r\n");
    }

    private String completeLastCall() {
        calls.getLast().result().complete(Responses.createEmptyResponse(HttpResponseStatus.NO_CONTENT));
        return readOutput();
    }

    private String completeLastCall(byte[] value) {
        calls.getLast()
                .result()
                .complete(Responses.createResponse(HttpResponseStatus.OK, "a/b", ByteBuffer.wrap(value)));
        return readOutput();
    }

    private String advanceSeconds(int seconds) {
        channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
        return readOutput();
    }

    private String sendText(String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
        return readOutput();
    }

    private String readOutput() {
        return readOutput(channel);
    }

    private static String readOutput(EmbeddedChannel channel) {
        channel.runPendingTasks();
        StringBuilder output = new StringBuilder();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            output.append(bytes.toString(ISO_8859_1));
            bytes.release();
        }
        return output.toString();
    }
}
