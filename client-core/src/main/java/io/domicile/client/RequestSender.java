package io.domicile.client;

import io.domicile.client.internal.Call;
import io.domicile.client.internal.ResponseView;
import io.domicile.client.internal.ShardAddress;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests to customers and shards, and turns their responses into futures. Thread-safe. */
final class RequestSender {
    private final Topology topology;
    private final ResultDecoder decoder;
    private final CallDispatcher dispatcher;

    RequestSender(Topology topology, ResultDecoder decoder, CallDispatcher dispatcher) {
        this.topology = topology;
        this.decoder = decoder;
        this.dispatcher = dispatcher;
    }

    /** Sends a customer request. If {@code requestEncoder} refuses an argument, the future fails. */
    <T> CompletableFuture<T> sendRequest(
            Supplier<Slice> requestEncoder, BiFunction<ResponseView, RequestTrace, T> resultFactory) {
        Slice request;
        try {
            request = requestEncoder.get();
        } catch (DomicileException e) {
            return CompletableFuture.failedFuture(e);
        }
        FutureCall<T> call = new FutureCall<>(request, null, resultFactory);
        dispatcher.dispatchCall(topology.getPartition(call.getDigest()), call);
        return call.future;
    }

    CompletableFuture<Response> sendToShard(ShardAddress target, Request request) {
        FutureCall<Response> call = new FutureCall<>(
                new Slice().wrap(request.toByteArray()), target, (response, trace) -> response.toMessage());
        dispatcher.dispatchCall(target.shardIndex(), call);
        return call.future;
    }

    private final class FutureCall<T> extends Call {
        private final CompletableFuture<T> future = new ClientFuture<>(dispatcher);
        private final BiFunction<ResponseView, RequestTrace, T> resultFactory;

        FutureCall(
                Slice request, @Nullable ShardAddress target, BiFunction<ResponseView, RequestTrace, T> resultFactory) {
            super(request, target);
            this.resultFactory = resultFactory;
        }

        @Override
        protected int prefetchReceiver() {
            return future.getNumberOfDependents();
        }

        @Override
        protected void complete(ResponseView response) {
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
