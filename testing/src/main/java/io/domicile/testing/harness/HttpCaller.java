package io.domicile.testing.harness;

import com.google.protobuf.ByteString;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.server.json.OperationJson;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.ScanPageJson;
import io.domicile.server.json.StrictJson;
import io.domicile.server.json.TransactionJson;
import io.domicile.server.json.TransactionResultJson;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Sends transactions and first scan pages through the HTTP API, as a caller that checks no residence. Thread-safe. */
final class HttpCaller implements AutoCloseable {
    /** Longer than the gateway's own timeout, and shorter than the write stall limit. */
    private static final Duration TIMEOUT = Duration.ofMillis(4700);

    private final HttpClient client;

    HttpCaller(CredentialFiles files) throws SSLException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(files.cert().toFile(), files.key().toFile())
                .trustManager(files.ca().toFile())
                .build();
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(tls.context())
                .build();
    }

    static boolean supportsRequest(Request request) {
        return request.hasTransaction()
                || (request.hasScan() && request.getScan().getAfterKey().isEmpty());
    }

    /** Makes one attempt. Without an HTTP response, its outcome is unknown. */
    Response executeRequest(String nodeUrl, String customerId, Request request) {
        CompletableFuture<HttpResponse<byte[]>> exchange = client.sendAsync(
                createRequest(nodeUrl + "/v1/customers/" + customerId, request),
                HttpResponse.BodyHandlers.ofByteArray());
        HttpResponse<byte[]> response;
        try {
            response = exchange.copy()
                    .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            exchange.cancel(true);
            return Response.newBuilder()
                    .setFailure(Failure.newBuilder()
                            .setCode(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN)
                            .setDetail("no HTTP response: " + e.getCause()))
                    .build();
        }
        if (response.statusCode() != 200) {
            return convertProblem(StrictJson.parse(response.body(), ProblemJson.class));
        }
        return request.hasScan()
                ? convertPage(StrictJson.parse(response.body(), ScanPageJson.class))
                : convertResult(StrictJson.parse(response.body(), TransactionResultJson.class));
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private static HttpRequest createRequest(String customerUrl, Request request) {
        String consistency = request.getQuorumRead() ? "consistency=quorum" : "";
        if (request.hasScan()) {
            Scan scan = request.getScan();
            String query = "prefix=%s&limit=%d&reverse=%b&keys_only=%b"
                    .formatted(
                            URLEncoder.encode(scan.getPrefix().toStringUtf8(), StandardCharsets.UTF_8),
                            scan.getLimit(),
                            scan.getReverse(),
                            scan.getKeysOnly());
            return HttpRequest.newBuilder(URI.create(
                            customerUrl + "/records?" + query + (consistency.isEmpty() ? "" : "&" + consistency)))
                    .build();
        }
        TransactionJson transaction = new TransactionJson(request.getTransaction().getOperationsList().stream()
                .map(HttpCaller::convertOperation)
                .toList());
        HttpRequest.Builder builder = HttpRequest.newBuilder(
                        URI.create(customerUrl + "/transactions" + (consistency.isEmpty() ? "" : "?" + consistency)))
                .POST(HttpRequest.BodyPublishers.ofByteArray(StrictJson.encode(transaction)));
        if (!request.getIdempotencyKey().isEmpty()) {
            builder.header("Idempotency-Key", request.getIdempotencyKey().toStringUtf8());
        }
        return builder.build();
    }

    private static OperationJson convertOperation(Operation operation) {
        OperationType type = operation.getType();
        return new OperationJson(
                RunLog.toLowerCase(type).replace("operation_type_", ""),
                operation.getKey().toStringUtf8(),
                type == OperationType.OPERATION_TYPE_PUT ? operation.getValue().toStringUtf8() : null,
                null,
                type == OperationType.OPERATION_TYPE_ADD ? operation.getAmount() : null,
                operation.hasMin() ? operation.getMin() : null,
                operation.hasIfVersion() ? operation.getIfVersion() : null,
                operation.getIfAbsent() ? true : null,
                operation.getIfPresent() ? true : null,
                null,
                null);
    }

    private static Response convertProblem(ProblemJson problem) {
        Failure.Builder failure = Failure.newBuilder()
                .setCode(FailureCode.valueOf("FAILURE_CODE_" + problem.code().toUpperCase(Locale.ROOT)))
                .setDetail(problem.detail());
        Optional.ofNullable(problem.operationIndex()).ifPresent(failure::setOperationIndex);
        Optional.ofNullable(problem.jurisdiction()).ifPresent(failure::setHintJurisdiction);
        return Response.newBuilder().setFailure(failure).build();
    }

    private static Response convertResult(TransactionResultJson result) {
        Response.Builder response = Response.newBuilder();
        var transaction = response.getTransactionBuilder().setVersion(result.version());
        result.results()
                .forEach(each -> transaction.addResults(OperationResult.newBuilder()
                        .setVersion(each.version())
                        .setValue(decodeValue(each.valueBase64()))));
        return response.build();
    }

    private static Response convertPage(ScanPageJson page) {
        ScanResult.Builder result = ScanResult.newBuilder().setHasMore(page.cursor() != null);
        for (ScanPageJson.RecordJson entry : page.records()) {
            result.addRecords(StoredRecord.newBuilder()
                    .setKey(ByteString.copyFromUtf8(entry.key()))
                    .setVersion(entry.version())
                    .setValue(decodeValue(entry.valueBase64())));
        }
        return Response.newBuilder().setScan(result).build();
    }

    private static ByteString decodeValue(@Nullable String base64) {
        return base64 == null
                ? ByteString.EMPTY
                : ByteString.copyFrom(Base64.getDecoder().decode(base64));
    }
}
