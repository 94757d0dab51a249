package io.domicile.server.http;

import static io.domicile.server.http.Responses.createEmptyResponse;
import static io.domicile.server.http.Responses.createJsonResponse;
import static io.domicile.server.http.Responses.createResponse;
import static io.netty.handler.codec.http.HttpResponseStatus.ACCEPTED;
import static io.netty.handler.codec.http.HttpResponseStatus.CREATED;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.google.protobuf.UnsafeByteOperations;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.GetResult;
import io.domicile.client.Move;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Digester;
import io.domicile.server.json.MoveJson;
import io.domicile.server.json.PlacementJson;
import io.domicile.server.json.ScanPageJson;
import io.domicile.server.json.StrictJson;
import io.domicile.server.json.TransactionJson;
import io.domicile.server.json.TransactionResultJson;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.server.metrics.NodeMonitor;
import io.netty.handler.codec.http.FullHttpResponse;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Maps each endpoint to a call of the Java client, which does the routing, retries and residence checks. */
final class Gateway implements RequestExecutor {
    private final DomicileClient client;
    private final byte[] clusterSecret;
    private final NodeMonitor monitor;
    private final NodeMetrics metrics;

    record HomeJson(String home) {}

    record RehomeJson(String home, @Nullable Boolean pinned) {}

    Gateway(DomicileClient client, byte[] clusterSecret, NodeMonitor monitor, NodeMetrics metrics) {
        this.client = client;
        this.clusterSecret = clusterSecret;
        this.monitor = monitor;
        this.metrics = metrics;
    }

    @Override
    public CompletableFuture<FullHttpResponse> executeRequest(RequestHead head, byte[] body) {
        String customerId = head.getCustomerId();
        return switch (head.getEndpoint()) {
            case CREATE_CUSTOMER ->
                client.createCustomer(customerId, parseHome(body), head.getOptions())
                        .thenApply(placement -> createJsonResponse(CREATED, PlacementJson.of(placement)));
            case GET_CUSTOMER ->
                client.locate(customerId, head.getOptions())
                        .thenApply(placement -> createJsonResponse(OK, PlacementJson.of(placement)));
            case ERASE_CUSTOMER -> client.eraseCustomer(customerId).thenApply(Gateway::createAcceptedResponse);
            case PUT_RECORD -> putRecord(head, body);
            case GET_RECORD ->
                client.get(customerId, head.getResourceName(), head.getOptions())
                        .thenApply(Gateway::createRecordResponse);
            case DELETE_RECORD ->
                client.delete(customerId, head.getResourceName(), head.getCondition(), head.getOptions())
                        .thenApply(result -> createEmptyResponse(NO_CONTENT));
            case SCAN -> scanRecords(head);
            case TRANSACT -> runTransaction(head, body);
            case REHOME -> rehomeCustomer(head, body);
            case START_MOVE -> client.startMove(customerId, parseHome(body)).thenApply(Gateway::createAcceptedResponse);
            case GET_MOVE ->
                client.getMove(getMoveId(head)).thenApply(move -> createJsonResponse(OK, MoveJson.of(move)));
            case ABORT_MOVE -> client.abortMove(getMoveId(head)).thenApply(Gateway::createAcceptedResponse);
            case GET_HEALTH -> monitor.checkHealth().thenApply(Gateway::createProbeResponse);
            case GET_READINESS -> monitor.checkReadiness().thenApply(Gateway::createProbeResponse);
            case GET_METRICS ->
                monitor.collectStatuses()
                        .thenApply(statuses -> createResponse(
                                OK, NodeMetrics.CONTENT_TYPE, ByteBuffer.wrap(metrics.renderText(statuses))));
        };
    }

    private CompletableFuture<FullHttpResponse> putRecord(RequestHead head, byte[] body) {
        Contents value = Contents.wrap(UnsafeByteOperations.unsafeWrap(body));
        return client.put(head.getCustomerId(), head.getResourceName(), value, head.getCondition(), head.getOptions())
                .thenApply(result ->
                        addEntityTag(createJsonResponse(OK, Map.of("version", result.version())), result.version()));
    }

    private CompletableFuture<FullHttpResponse> scanRecords(RequestHead head) {
        ScanQuery query = head.parseScanQuery();
        return client.scan(head.getCustomerId(), query, head.getOptions())
                .thenApply(page -> createJsonResponse(OK, ScanPageJson.of(page, query.keysOnly())));
    }

    private CompletableFuture<FullHttpResponse> runTransaction(RequestHead head, byte[] body) {
        TransactionJson transaction = StrictJson.parse(body, TransactionJson.class);
        return client.transact(head.getCustomerId(), transaction.convertToOperations(), head.getOptions())
                .thenApply(result -> createJsonResponse(OK, TransactionResultJson.of(transaction, result)));
    }

    private CompletableFuture<FullHttpResponse> rehomeCustomer(RequestHead head, byte[] body) {
        RehomeJson rehome = StrictJson.parse(body, RehomeJson.class);
        return client.rehome(head.getCustomerId(), rehome.home(), rehome.pinned(), head.getOptions())
                .thenApply(placement -> createJsonResponse(OK, PlacementJson.of(placement)));
    }

    /** The client addresses a move by its id alone, so a mismatched path would act on another customer. */
    private String getMoveId(RequestHead head) {
        String prefix = new Digester(clusterSecret).computeDigest(head.getCustomerId()) + "-";
        if (!head.getResourceName().startsWith(prefix)) {
            throw new DomicileException(ErrorCode.INVALID_ARGUMENT, "the move id does not belong to this customer");
        }
        return head.getResourceName();
    }

    private static String parseHome(byte[] body) {
        return StrictJson.parse(body, HomeJson.class).home();
    }

    private static FullHttpResponse createAcceptedResponse(Move move) {
        return createJsonResponse(ACCEPTED, MoveJson.of(move));
    }

    private static FullHttpResponse createRecordResponse(GetResult result) {
        FullHttpResponse response =
                createResponse(OK, "application/octet-stream", result.value().asReadOnlyByteBuffer());
        response.headers().set("Domicile-Jurisdiction", result.jurisdiction());
        return addEntityTag(response, result.version());
    }

    private static FullHttpResponse addEntityTag(FullHttpResponse response, long version) {
        response.headers().set("ETag", "\"" + version + "\"");
        return response;
    }

    private static FullHttpResponse createProbeResponse(Optional<String> problem) {
        if (problem.isPresent()) {
            throw new DomicileException(ErrorCode.UNAVAILABLE, problem.get());
        }
        return createJsonResponse(OK, Map.of("status", "ok"));
    }
}
