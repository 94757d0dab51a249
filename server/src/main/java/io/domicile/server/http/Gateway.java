package io.domicile.server.http;

import static io.domicile.server.http.Responses.createEmptyResponse;
import static io.domicile.server.http.Responses.createJsonResponse;
import static io.domicile.server.http.Responses.createResponse;
import static io.netty.handler.codec.http.HttpResponseStatus.ACCEPTED;
import static io.netty.handler.codec.http.HttpResponseStatus.CREATED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.google.protobuf.UnsafeByteOperations;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.GetResult;
import io.domicile.client.Hold;
import io.domicile.client.Move;
import io.domicile.client.Operation;
import io.domicile.client.OperatorCalls;
import io.domicile.client.Placement;
import io.domicile.client.PlacementOptions;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Permission;
import io.domicile.protocol.Role;
import io.domicile.server.admin.AdminService;
import io.domicile.server.audit.AuditLog;
import io.domicile.server.audit.Order;
import io.domicile.server.console.ConsoleSite;
import io.domicile.server.json.CustomerPageJson;
import io.domicile.server.json.HoldJson;
import io.domicile.server.json.PartsJson;
import io.domicile.server.json.PlacementJson;
import io.domicile.server.json.RefusesNull;
import io.domicile.server.json.ScanPageJson;
import io.domicile.server.json.StrictJson;
import io.domicile.server.json.TransactionJson;
import io.domicile.server.json.TransactionResultJson;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.server.metrics.NodeMonitor;
import io.domicile.server.pki.MoveJson;
import io.domicile.transport.Identity;
import io.netty.handler.codec.http.FullHttpResponse;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps each endpoint to a call of the Java client, which does the routing, retries and residence checks. */
final class Gateway implements RequestExecutor {
    /** With {@link HttpApi#REQUEST_TIMEOUT}, it stays below 5 s. */
    private static final long AUDIT_TIMEOUT_MILLIS = 600;

    /** The endpoints whose response can have records of the customer in their path. */
    private static final Set<Endpoint> CUSTOMER_READS =
            EnumSet.of(Endpoint.GET_RECORD, Endpoint.SCAN, Endpoint.TRANSACT, Endpoint.READ_CUSTOMER_CHANGES);

    private final DomicileClient client;
    private final byte[] clusterSecret;
    private final AuditLog auditLog;
    private final NodeMonitor monitor;
    private final NodeMetrics metrics;
    private final ConsoleSite console;
    private final AdminService admin;
    private final FeedEndpoints feed;
    private final BatchEndpoint batches;

    @RefusesNull
    record HomeJson(String home) {}

    @RefusesNull
    record RehomeJson(String home, @Nullable Boolean pinned) {}

    Gateway(
            DomicileClient client,
            ConsoleSite console,
            AdminService admin,
            byte[] clusterSecret,
            AuditLog auditLog,
            NodeMonitor monitor,
            NodeMetrics metrics) {
        this.client = client;
        // FairExecutor must reserve memory for a large replay too.
        OperatorCalls.limitReplays(client);
        OperatorCalls.restrictTransactionHints(client);
        this.clusterSecret = clusterSecret;
        this.auditLog = auditLog;
        this.monitor = monitor;
        this.metrics = metrics;
        this.console = console;
        this.admin = admin;
        feed = new FeedEndpoints(client);
        batches = new BatchEndpoint(client);
    }

    @Override
    public CompletableFuture<FullHttpResponse> executeRequest(Identity caller, RequestHead head, byte[] body) {
        String customerId = head.getCustomerId();
        if (CUSTOMER_READS.contains(head.getEndpoint())) {
            head.setServedCustomerIds(List.of(customerId));
        }
        return switch (head.getEndpoint()) {
            case LIST_CUSTOMERS -> listCustomers(head);
            case OPEN_FEED -> feed.openFeed(body);
            case READ_CHANGES -> feed.readChanges(head);
            case READ_CUSTOMER_CHANGES -> feed.readCustomerChanges(head);
            case CREATE_CUSTOMER ->
                client.createCustomer(customerId, parseHome(body), head.getOptions())
                        .thenApply(placement -> createJsonResponse(CREATED, PlacementJson.of(placement)));
            case GET_CUSTOMER ->
                client.locate(customerId, head.getOptions())
                        .thenApply(placement -> createJsonResponse(OK, PlacementJson.of(placement)));
            case ERASE_CUSTOMER ->
                runMove(
                        caller,
                        head,
                        Order.describeErasure(computeDigest(head)),
                        options -> client.eraseCustomer(customerId, options));
            case PUT_RECORD -> putRecord(head, body);
            case GET_RECORD ->
                client.get(customerId, head.getResourceName(), head.getOptions())
                        .thenApply(result -> createRecordResponse(head, result));
            case DELETE_RECORD ->
                client.delete(customerId, head.getResourceName(), head.getCondition(), head.getOptions())
                        .thenApply(result -> createEmptyResponse(NO_CONTENT));
            case SCAN -> scanRecords(head);
            case TRANSACT -> runTransaction(caller.role(), head, body);
            case TRANSACT_ACROSS -> transactAcross(head, StrictJson.parse(body, PartsJson.class));
            case RUN_BATCH -> batches.runBatch(caller.role(), head, body);
            case REHOME -> rehomeCustomer(head, body);
            case START_MOVE -> startMove(caller, head, parseHome(body));
            case GET_MOVE ->
                client.getMove(getMoveId(head).toString(), head.getOptions())
                        .thenApply(move -> createJsonResponse(OK, MoveJson.of(move)));
            case ABORT_MOVE ->
                runOrder(caller, Order.describeAbort(getMoveId(head)), () -> client.abortMove(head.getResourceName()));
            case RELEASE_CUSTOMER ->
                auditOrder(caller, Order.describeRelease(computeDigest(head)), () -> client.releaseCustomer(customerId))
                        .thenApply(placement -> createJsonResponse(OK, PlacementJson.of(placement)));
            case ERASE_DUPLICATE ->
                auditOrder(
                                caller,
                                Order.describeDuplicateErasure(computeDigest(head)),
                                () -> client.eraseDuplicate(customerId))
                        .thenApply(_ -> createEmptyResponse(NO_CONTENT));
            case PURGE_CUSTOMER ->
                runOrder(
                        caller,
                        Order.describePurge(computeDigest(head)),
                        () -> client.purgeCustomer(customerId, head.getPlacementOptions()));
            case LIST_HOLDS ->
                client.listHolds(customerId).thenApply(holds -> createJsonResponse(OK, HoldJson.ListJson.of(holds)));
            case PUT_HOLD -> putHold(caller, head, body);
            case REMOVE_HOLD ->
                auditOrder(
                                caller,
                                Order.describeHoldEdit(computeDigest(head), /* isPut= */ false),
                                () -> client.removeHold(customerId, head.getResourceName(), head.getOptions()))
                        .thenApply(_ -> createEmptyResponse(NO_CONTENT));
            case GET_CONSOLE ->
                console.findResource(head.getResourceName())
                        .orElseThrow(() -> new RouteException(List.of()))
                        .thenApply(Gateway::createConsoleResponse);
            case GET_STATUS ->
                admin.getSurveyor().surveyShards().thenApply(survey -> createJsonResponse(OK, survey.status()));
            case ADMINISTER -> admin.executeRequest(caller, body).thenApply(result -> createJsonResponse(OK, result));
            case GET_HEALTH -> monitor.checkHealth().thenApply(Gateway::createProbeResponse);
            case GET_READINESS -> monitor.checkReadiness().thenApply(Gateway::createProbeResponse);
            case GET_METRICS ->
                monitor.collectStatuses()
                        .thenApply(statuses -> createResponse(
                                OK, NodeMetrics.CONTENT_TYPE, ByteBuffer.wrap(metrics.renderText(statuses))));
        };
    }

    private CompletableFuture<FullHttpResponse> listCustomers(RequestHead head) {
        return client.listCustomers(head.parseCustomerQuery())
                .thenCompose(page -> PageEncoder.encodePage(head, PageEncoder.estimateBytes(page), () -> {
                    // A duplicate is listed although every probe is denied.
                    head.setServedCustomerIds(page.customers().stream()
                            .filter(entry -> !entry.quarantineReasons().contains("duplicate_id"))
                            .flatMap(entry -> entry.id().stream())
                            .toList());
                    return CustomerPageJson.of(page);
                }));
    }

    private CompletableFuture<FullHttpResponse> putRecord(RequestHead head, byte[] body) {
        Contents value = Contents.wrap(UnsafeByteOperations.unsafeWrap(body));
        Operation put = Operation.put(head.getResourceName(), value).withCondition(head.getCondition());
        return client.transact(
                        head.getCustomerId(),
                        List.of(head.parseTimeToLive().map(put::withTimeToLive).orElse(put)),
                        head.getOptions())
                .thenApply(result ->
                        addEntityTag(createJsonResponse(OK, Map.of("version", result.version())), result.version()));
    }

    private CompletableFuture<FullHttpResponse> putHold(Identity caller, RequestHead head, byte[] body) {
        Hold hold = new Hold(
                head.getResourceName(),
                body.length > 0
                        && Boolean.TRUE.equals(StrictJson.parse(body, HoldJson.OptionsJson.class)
                                .blocksMove()));
        return auditOrder(
                        caller,
                        Order.describeHoldEdit(computeDigest(head), /* isPut= */ true),
                        () -> client.putHold(head.getCustomerId(), hold, head.getOptions()))
                .thenApply(_ -> createJsonResponse(OK, HoldJson.of(hold)));
    }

    private CompletableFuture<FullHttpResponse> scanRecords(RequestHead head) {
        ScanQuery query = head.parseScanQuery();
        return client.scan(head.getCustomerId(), query, head.getOptions())
                .thenApply(page -> createJsonResponse(OK, ScanPageJson.of(page, query.keysOnly())));
    }

    private CompletableFuture<FullHttpResponse> runTransaction(Role role, RequestHead head, byte[] body) {
        TransactionJson transaction = StrictJson.parse(body, TransactionJson.class);
        return client.transact(head.getCustomerId(), authorizeOperations(role, transaction), head.getOptions())
                .thenApply(result -> createJsonResponse(OK, TransactionResultJson.of(transaction, result)));
    }

    /** Returns the operations of {@code transaction}, or throws if one is malformed or {@code role} does not allow it. */
    static List<Operation> authorizeOperations(Role role, TransactionJson transaction) {
        List<Operation> operations = transaction.convertToOperations();
        for (Operation operation : operations) {
            if (operation.isMutation()) {
                requireWritePermission(role, "a write");
            }
        }
        return operations;
    }

    static void requireWritePermission(Role role, String requestName) {
        if (!role.hasPermission(Permission.ACCESS_DATA)) {
            throw new DomicileException(
                    ErrorCode.PERMISSION_DENIED, role.describeRefusal(requestName, Permission.ACCESS_DATA));
        }
    }

    private CompletableFuture<FullHttpResponse> transactAcross(RequestHead head, PartsJson parts) {
        // The client holds the results of all parts until the decision.
        RequestOptions options = head.getOptions();
        int partReadBytes =
                Math.ceilDiv(options.maxReadBytes(), Math.max(1, parts.parts().size()));
        return client.transactAcross(parts.convertToParts(), options.withMaxReadBytes(partReadBytes))
                .thenApply(results -> {
                    head.setServedCustomerIds(parts.listCustomers(results));
                    return createJsonResponse(OK, parts.convertResults(results));
                });
    }

    private CompletableFuture<FullHttpResponse> rehomeCustomer(RequestHead head, byte[] body) {
        RehomeJson rehome = StrictJson.parse(body, RehomeJson.class);
        PlacementOptions options = head.getPlacementOptions();
        Function<PlacementOptions, CompletableFuture<Placement>> command =
                each -> client.rehome(head.getCustomerId(), rehome.home(), rehome.pinned(), each);
        return (options.expectedEpoch().isEmpty() ? refuseWithCurrentEpoch(command, options) : command.apply(options))
                .thenApply(placement -> createJsonResponse(OK, PlacementJson.of(placement)));
    }

    private CompletableFuture<FullHttpResponse> startMove(Identity caller, RequestHead head, String home) {
        Order order =
                Order.describeMove(computeDigest(head), client.getTopology().findRegion(home));
        return runMove(caller, head, order, options -> client.startMove(head.getCustomerId(), home, options));
    }

    private CompletableFuture<FullHttpResponse> runMove(
            Identity caller,
            RequestHead head,
            Order order,
            Function<PlacementOptions, CompletableFuture<Move>> command) {
        PlacementOptions options = head.getPlacementOptions();
        return options.expectedEpoch().isEmpty()
                ? refuseWithCurrentEpoch(command, options).thenApply(Gateway::createMoveResponse)
                : runOrder(caller, order, () -> command.apply(options));
    }

    /**
     * Answers a command without an epoch, which the network may have delayed past a later one. The command is sent with
     * an epoch that no customer has, so it changes nothing, and the refusal names the current epoch. It succeeds only if
     * it repeats the move or erasure that took the customer away, or a keyed command that had no epoch either.
     */
    private static <T> CompletableFuture<T> refuseWithCurrentEpoch(
            Function<PlacementOptions, CompletableFuture<T>> command, PlacementOptions options) {
        return command.apply(options.withExpectedEpoch(Limits.QUERY_EPOCH)).exceptionally(error -> {
            throw switch (error) {
                case DomicileException refusal
                when refusal.getCode() == ErrorCode.CONDITION_FAILED ->
                    new EpochRequiredException(refusal.getHintEpoch());
                case DomicileException timeout
                when timeout.getCode() == ErrorCode.OUTCOME_UNKNOWN ->
                    new DomicileException(
                            ErrorCode.UNAVAILABLE,
                            "the customer's epoch could not be read"
                                    + timeout.getHintJurisdiction()
                                            .map(name -> " from jurisdiction " + name)
                                            .orElse(""));
                default -> new CompletionException(error);
            };
        });
    }

    private CompletableFuture<FullHttpResponse> runOrder(
            Identity caller, Order order, Supplier<CompletableFuture<Move>> action) {
        return auditOrder(caller, order, action).thenApply(Gateway::createMoveResponse);
    }

    /** The shard sees only this node's certificate, so the caller is recorded here. */
    private <T> CompletableFuture<T> auditOrder(Identity caller, Order order, Supplier<CompletableFuture<T>> action) {
        return auditLog.recordOrder(caller, AuditLog.Protocol.HTTP, order)
                .orTimeout(AUDIT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(error -> {
                    throw new DomicileException(ErrorCode.UNAVAILABLE, AuditLog.FAILURE_DETAIL);
                })
                .thenCompose(recorded -> action.get().whenComplete((result, error) -> {
                    if (error == null) {
                        recorded.recordResult("accepted", result instanceof Move move ? move.moveId() : null);
                    } else {
                        recorded.recordResult(getErrorCode(error).getCodeName(), null);
                    }
                }));
    }

    private static FullHttpResponse createMoveResponse(Move move) {
        return createJsonResponse(ACCEPTED, MoveJson.of(move));
    }

    private static ErrorCode getErrorCode(Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        return cause instanceof DomicileException failure ? failure.getCode() : ErrorCode.OUTCOME_UNKNOWN;
    }

    private Digest computeDigest(RequestHead head) {
        return new Digester(clusterSecret).resolveDigest(head.getCustomerId());
    }

    /** The client addresses a move by its id alone, so a mismatched path would act on another customer. */
    private MoveId getMoveId(RequestHead head) {
        if (!head.getResourceName().startsWith(computeDigest(head) + "-")) {
            throw new DomicileException(ErrorCode.INVALID_ARGUMENT, "the move id does not belong to this customer");
        }
        try {
            return MoveId.parse(head.getResourceName());
        } catch (IllegalArgumentException e) {
            throw new DomicileException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }

    private static String parseHome(byte[] body) {
        return StrictJson.parse(body, HomeJson.class).home();
    }

    private static FullHttpResponse createRecordResponse(RequestHead head, GetResult result) {
        FullHttpResponse response = head.getPreconditions().checkNotModified(result.version())
                ? createEmptyResponse(NOT_MODIFIED)
                : createResponse(OK, "application/octet-stream", result.value().asReadOnlyByteBuffer());
        response.headers().set("Domicile-Jurisdiction", result.jurisdiction());
        return addEntityTag(response, result.version());
    }

    private static FullHttpResponse createConsoleResponse(ConsoleSite.Resource resource) {
        FullHttpResponse response = createResponse(OK, resource.contentType(), ByteBuffer.wrap(resource.body()));
        ConsoleSite.HEADERS.forEach(response.headers()::set);
        return response;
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
