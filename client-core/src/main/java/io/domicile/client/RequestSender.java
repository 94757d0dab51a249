package io.domicile.client;

import io.domicile.client.internal.Call;
import io.domicile.client.internal.ShardAddress;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Addresses requests to customers and shards, and turns their responses into futures. Thread-safe. */
final class RequestSender {
    private final Topology topology;
    private final ResultDecoder decoder;
    private final CallDispatcher dispatcher;
    private final ThreadLocal<Digester> digester;

    RequestSender(Topology topology, byte[] clusterSecret, ResultDecoder decoder, CallDispatcher dispatcher) {
        this.topology = topology;
        this.decoder = decoder;
        this.dispatcher = dispatcher;
        this.digester = ThreadLocal.withInitial(() -> new Digester(clusterSecret));
    }

    /** Starts a request for a customer. It throws if {@code customerId} is malformed. */
    Request.Builder createRequest(String customerId, RequestOptions options) {
        Contents.requireWellFormed(customerId);
        Failure failure = Requests.validateCustomerId(customerId);
        if (failure != null) {
            throw new DomicileException(failure, RequestTrace.NOT_SENT);
        }
        return createRequest(digester.get().computeDigest(customerId))
                .setIssuer(getIssuer(customerId))
                .setIdempotencyKey(options.idempotencyKey().toByteString())
                .setQuorumRead(options.quorumRead());
    }

    /** Starts a re-home, a move or an erasure. The caller adds the command with the expected epoch. */
    Request.Builder createRequest(String customerId, PlacementOptions options) {
        return createRequest(customerId, new RequestOptions(options.idempotencyKey(), false));
    }

    Request.Builder createMoveRequest(String customerId, StartMove.Builder move, PlacementOptions options) {
        options.expectedEpoch().ifPresent(move::setExpectedEpoch);
        return addKeyDigest(customerId, createRequest(customerId, options).setStartMove(move));
    }

    /** Lets a jurisdiction recognize the request's idempotency key after the customer has left it. */
    Request.Builder addKeyDigest(String customerId, Request.Builder request) {
        if (!request.getIdempotencyKey().isEmpty()) {
            request.setIdempotencyKeyDigest(digester.get().computeKeyDigest(customerId, request.getIdempotencyKey()));
        }
        return request;
    }

    Request.Builder createRequest(Digest digest) {
        return Request.newBuilder().setDigestHigh(digest.high()).setDigestLow(digest.low());
    }

    /** Sends a customer request. If {@code requestFactory} refuses an argument, the future fails. */
    <T> CompletableFuture<T> sendRequest(
            Supplier<Request.Builder> requestFactory, BiFunction<Response, RequestTrace, T> resultFactory) {
        Request request;
        try {
            request = requestFactory.get().build();
        } catch (DomicileException e) {
            return CompletableFuture.failedFuture(e);
        }
        FutureCall<T> call = new FutureCall<>(request, null, resultFactory);
        dispatcher.dispatchCall(topology.getPartition(Requests.getDigest(request)), call);
        return call.future;
    }

    CompletableFuture<Response> sendToShard(ShardAddress target, Request request) {
        FutureCall<Response> call = new FutureCall<>(request, target, (response, trace) -> response);
        dispatcher.dispatchCall(target.shardIndex(), call);
        return call.future;
    }

    private String getIssuer(String customerId) {
        int length = customerId.indexOf(':');
        for (Topology.Jurisdiction jurisdiction : topology.jurisdictions()) {
            if (jurisdiction.name().length() == length && customerId.startsWith(jurisdiction.name())) {
                return jurisdiction.name();
            }
        }
        throw new DomicileException(
                ErrorCode.INVALID_ARGUMENT,
                "the customer id must start with one of the jurisdictions "
                        + topology.jurisdictions().stream()
                                .map(Topology.Jurisdiction::name)
                                .toList());
    }

    private final class FutureCall<T> extends Call {
        private final CompletableFuture<T> future = new CompletableFuture<>();
        private final BiFunction<Response, RequestTrace, T> resultFactory;

        FutureCall(
                Request request, @Nullable ShardAddress target, BiFunction<Response, RequestTrace, T> resultFactory) {
            super(request, target);
            this.resultFactory = resultFactory;
        }

        @Override
        protected int prefetchReceiver() {
            return future.getNumberOfDependents();
        }

        @Override
        protected void complete(Response response) {
            try {
                RequestTrace trace = decoder.decodeTrace(this, response);
                if (response.hasFailure()) {
                    future.completeExceptionally(new DomicileException(response.getFailure(), trace));
                } else {
                    future.complete(resultFactory.apply(response, trace));
                }
            } catch (RuntimeException e) {
                future.completeExceptionally(e);
            }
        }
    }
}
