package io.domicile.server.http;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Role;
import io.domicile.server.json.BatchJson;
import io.domicile.server.json.BatchJson.CallJson;
import io.domicile.server.json.BatchJson.OutcomeJson;
import io.domicile.server.json.PartsJson;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.ScanPageJson;
import io.domicile.server.json.StrictJson;
import io.domicile.server.json.TransactionJson;
import io.domicile.server.json.TransactionResultJson;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs the calls of {@code POST /v1/batch} concurrently. They share one request and one response, and nothing else. */
final class BatchEndpoint {
    /** Each part of a transaction across customers counts as a call. */
    static final int MAX_CALLS = 128;

    static final int MAX_BODY_BYTES = 1 << 20;

    /** Each call may read an equal share of this. */
    static final int MAX_READ_BYTES = 1 << 20;

    private final DomicileClient client;

    BatchEndpoint(DomicileClient client) {
        this.client = client;
    }

    CompletableFuture<FullHttpResponse> runBatch(Role role, RequestHead head, byte[] body) {
        if (!head.getOptions().idempotencyKey().equals(Contents.EMPTY)) {
            throw RequestHead.reportInvalid("a batch takes no Idempotency-Key; give each call an idempotency_key");
        }
        List<CallJson> calls = StrictJson.parse(body, BatchJson.class).calls();
        int callCount = calls.stream().mapToInt(CallJson::countCustomers).sum();
        if (callCount > MAX_CALLS) {
            throw new DomicileException(
                    ErrorCode.TOO_LARGE, "the batch has " + callCount + " calls and parts; the limit is " + MAX_CALLS);
        }
        RequestOptions options = head.getOptions().withMaxReadBytes(MAX_READ_BYTES / Math.max(1, callCount));
        List<String> servedIds = Collections.synchronizedList(new ArrayList<>());
        head.setServedCustomerIds(servedIds);
        List<CompletableFuture<OutcomeJson>> outcomes = IntStream.range(0, calls.size())
                .mapToObj(index -> {
                    DomicileException denial = head.getDeniedCalls().get(index);
                    return denial == null
                            ? runCall(role, calls.get(index), options, servedIds)
                            : CompletableFuture.completedFuture(convertError(calls.get(index), denial));
                })
                .toList();
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> Responses.createJsonResponse(
                        OK,
                        new BatchJson.OutcomesJson(
                                outcomes.stream().map(CompletableFuture::join).toList())));
    }

    /** The result never fails, because the other calls may have taken effect. */
    private CompletableFuture<OutcomeJson> runCall(
            Role role, CallJson call, RequestOptions options, List<String> servedIds) {
        try {
            return sendCall(role, call, addIdempotencyKey(options, call), servedIds)
                    .exceptionally(error -> convertError(call, error));
        } catch (RuntimeException e) {
            return CompletableFuture.completedFuture(convertError(call, e));
        }
    }

    /** Adds the customers whose records the outcome can have to {@code servedIds}. */
    private CompletableFuture<OutcomeJson> sendCall(
            Role role, CallJson call, RequestOptions options, List<String> servedIds) {
        String customerId = call.customer();
        if (customerId != null && call.operations() != null && call.scan() == null && call.parts() == null) {
            TransactionJson transaction = new TransactionJson(call.operations());
            return client.transact(customerId, Gateway.authorizeOperations(role, transaction), options)
                    .thenApply(result -> {
                        servedIds.add(customerId);
                        return new OutcomeJson(
                                OK.code(), TransactionResultJson.of(transaction, result), null, null, null);
                    });
        } else if (customerId != null && call.operations() == null && call.scan() != null && call.parts() == null) {
            ScanQuery query = call.scan().convertToQuery();
            return client.scan(customerId, query, options).thenApply(page -> {
                servedIds.add(customerId);
                return new OutcomeJson(OK.code(), null, ScanPageJson.of(page, query.keysOnly()), null, null);
            });
        } else if (customerId == null && call.operations() == null && call.scan() == null && call.parts() != null) {
            Gateway.requireWritePermission(role, "a transaction across customers");
            PartsJson parts = new PartsJson(call.parts());
            return client.transactAcross(parts.convertToParts(), options).thenApply(results -> {
                servedIds.addAll(parts.listCustomers(results));
                return new OutcomeJson(OK.code(), null, null, parts.convertResults(results), null);
            });
        }
        throw RequestHead.reportInvalid("a call needs customer and operations, customer and scan, or only parts");
    }

    private static RequestOptions addIdempotencyKey(RequestOptions options, CallJson call) {
        if (call.idempotencyKey() == null) {
            return options;
        } else if (call.idempotencyKey().isEmpty()) {
            throw RequestHead.reportInvalid("idempotency_key is empty");
        } else if (call.scan() == null) {
            ClientDefects.checkBatchKey(call.idempotencyKey());
        }
        return new RequestOptions.Values(
                Contents.ofUtf8(call.idempotencyKey()),
                options.quorumRead(),
                options.maxReadBytes(),
                options.keepHome());
    }

    private static OutcomeJson convertError(CallJson call, Throwable error) {
        DomicileException failure = Responses.convertToFailure(error);
        // The read limit also covers the stored result of the key, so an earlier call may have taken effect.
        if (failure.getCode() == ErrorCode.TOO_LARGE
                && call.idempotencyKey() != null
                && failure.getTrace().attemptCount() > 0) {
            failure = new DomicileException(
                    ErrorCode.OUTCOME_UNKNOWN, failure.getDetail() + "; repeat it with its key outside a batch");
        }
        return new OutcomeJson(
                Responses.getStatus(failure.getCode()).code(), null, null, null, ProblemJson.of(failure));
    }
}
