package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.internal.FeedCollector;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Role;
import io.domicile.server.limits.MemoryBudget;
import io.domicile.server.limits.ResultSizeEstimate;
import io.domicile.server.limits.TransferQueue;
import io.domicile.transport.Identity;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Charges the large requests of one connection to its user before they run. The size of a result is not known in advance, so
 * a request first runs with a limit on it. If the shard refuses that, the request is large, and runs again in its turn.
 * Below that limit, a request is charged its body and the connection's previous result, or at first its user's average.
 */
final class FairExecutor implements RequestExecutor {
    static final int MAX_SMALL_BYTES = 256 << 10;

    /** A request up to this size costs little more than an empty one, and never waits. */
    static final int MAX_UNCHARGED_BYTES = 16 << 10;

    /** Leaves a large request time to run within {@link HttpApi#REQUEST_TIMEOUT}. */
    static final long MAX_WAIT_MILLIS = 3_000;

    /** Lets a request that has not waited end with its own timeout, whose outcome can be definite. */
    private static final long TIMEOUT_MARGIN_MILLIS = 200;

    private static final Set<Endpoint> READING_ENDPOINTS =
            EnumSet.of(Endpoint.GET_RECORD, Endpoint.SCAN, Endpoint.TRANSACT, Endpoint.TRANSACT_ACROSS);

    private final RequestExecutor delegate;
    private final TransferQueue transfers;
    private final Channel channel;
    private final MemoryBudget.Account account;
    private final ResultSizeEstimate userEstimate;
    private volatile int previousResultBytes = -1;

    FairExecutor(RequestExecutor delegate, TransferQueue transfers, Channel channel, MemoryBudget.Account account) {
        this.delegate = delegate;
        this.transfers = transfers;
        this.channel = channel;
        this.account = account;
        this.userEstimate = transfers.getResultSizeEstimate(account);
    }

    @Override
    public CompletableFuture<FullHttpResponse> executeRequest(Identity caller, RequestHead head, byte[] body) {
        long startNanos = System.nanoTime();
        head.setMemoryReserver(byteCount -> reserveMemory(caller, byteCount));
        if (head.getEndpoint() == Endpoint.READ_CHANGES) {
            // The client collects a page for up to a second. A queue would limit the ranges that a reader can poll.
            reserveMemory(caller, FeedCollector.PAGE_BYTES);
        }
        if (!Role.APP.hasPermission(head.getEndpoint().getRequiredPermission())
                || head.getEndpoint().isDiagnostic()) {
            return delegate.executeRequest(caller, head, body);
        }
        if (head.getEndpoint() == Endpoint.RUN_BATCH) {
            return executeBatch(caller, head, body, startNanos);
        }
        if (body.length > MAX_SMALL_BYTES) {
            return executeLargeRequest(caller, head, body, startNanos);
        }
        if (!READING_ENDPOINTS.contains(head.getEndpoint())) {
            return executeSmallRequest(caller, head, body, startNanos, body.length);
        }
        head.setMaxReadBytes(MAX_SMALL_BYTES);
        return executeWithEstimate(caller, head, body, startNanos)
                .exceptionallyCompose(error -> getCause(error) instanceof DomicileException failure
                                && failure.getCode() == ErrorCode.TOO_LARGE
                        ? CompletableFuture.completedFuture(head)
                                .thenComposeAsync(
                                        _ -> executeLargeRequest(caller, head, body, startNanos), channel.eventLoop())
                        : CompletableFuture.failedFuture(error));
    }

    /** A batch cannot run again as a large request, because some of its calls have taken effect. So it reserves all that it may read. */
    private CompletableFuture<FullHttpResponse> executeBatch(
            Identity caller, RequestHead head, byte[] body, long startNanos) {
        reserveMemory(caller, RequestBody.CHARGE_PER_BYTE * (long) body.length + BatchEndpoint.MAX_READ_BYTES);
        return executeWithEstimate(caller, head, body, startNanos);
    }

    private void reserveMemory(Identity caller, long byteCount) {
        if (!account.tryResize(byteCount)) {
            throw new DomicileException(
                    ErrorCode.OVERLOADED, "user " + caller.name() + " has too many unfinished batches or pages");
        }
    }

    private CompletableFuture<FullHttpResponse> executeWithEstimate(
            Identity caller, RequestHead head, byte[] body, long startNanos) {
        int resultBytes = previousResultBytes < 0 ? userEstimate.getBytes() : previousResultBytes;
        return executeSmallRequest(caller, head, body, startNanos, body.length + resultBytes)
                .thenApply(response -> {
                    previousResultBytes = response.content().readableBytes();
                    userEstimate.recordResult(previousResultBytes);
                    return response;
                });
    }

    private CompletableFuture<FullHttpResponse> executeSmallRequest(
            Identity caller, RequestHead head, byte[] body, long startNanos, int estimatedBytes) {
        if (estimatedBytes <= MAX_UNCHARGED_BYTES) {
            return delegate.executeRequest(caller, head, body);
        }
        return refuseAfterWait(
                transfers.runMediumTransfer(
                        channel,
                        account,
                        estimatedBytes,
                        MAX_WAIT_MILLIS,
                        () -> executeAfterWait(caller, head, body, startNanos)),
                caller,
                MAX_UNCHARGED_BYTES);
    }

    private CompletableFuture<FullHttpResponse> executeLargeRequest(
            Identity caller, RequestHead head, byte[] body, long startNanos) {
        head.setMaxReadBytes(0);
        CompletableFuture<FullHttpResponse> response = transfers.runTransfer(
                channel,
                account,
                // A large body has been charged while it arrived.
                body.length > MAX_SMALL_BYTES ? 0 : Limits.MAX_VALUE_BYTES,
                MAX_WAIT_MILLIS - getMillisSince(startNanos),
                () -> executeAfterWait(caller, head, body, startNanos));
        return refuseAfterWait(response, caller, MAX_SMALL_BYTES);
    }

    private CompletableFuture<FullHttpResponse> executeAfterWait(
            Identity caller, RequestHead head, byte[] body, long startNanos) {
        return replaceTimeout(
                delegate.executeRequest(caller, head, body)
                        .orTimeout(
                                HttpApi.REQUEST_TIMEOUT.toMillis() + TIMEOUT_MARGIN_MILLIS - getMillisSince(startNanos),
                                TimeUnit.MILLISECONDS),
                head.getEndpoint().isRead() ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
                "no replica served the request within " + HttpApi.REQUEST_TIMEOUT.toMillis() + " ms");
    }

    private static <T> CompletableFuture<T> refuseAfterWait(
            CompletableFuture<T> transfer, Identity caller, int thresholdBytes) {
        return replaceTimeout(
                transfer,
                ErrorCode.OVERLOADED,
                "user " + caller.name() + " has too many unfinished requests or unread responses of more than "
                        + thresholdBytes + " bytes");
    }

    private static <T> CompletableFuture<T> replaceTimeout(CompletableFuture<T> future, ErrorCode code, String detail) {
        return future.exceptionallyCompose(error -> CompletableFuture.failedFuture(
                getCause(error) instanceof TimeoutException ? new DomicileException(code, detail) : error));
    }

    private static Throwable getCause(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }

    private static long getMillisSince(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
