package io.domicile.client;

import io.domicile.client.internal.ResponseView;
import io.domicile.client.internal.ShardAddress;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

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
        return createFuture(
                resultFactory,
                listener -> sendCall(ListenerCall.acquireCall().prepareRequest(requestEncoder.get(), null), listener));
    }

    CompletableFuture<Response> sendMessage(Request request) {
        return sendRequest(() -> new Slice().wrap(request.toByteArray()), (response, trace) -> response.toMessage());
    }

    /** Returns the future of the request that {@code sender} sends. If that refuses an argument, the future fails. */
    <T> CompletableFuture<T> createFuture(
            BiFunction<ResponseView, RequestTrace, T> resultFactory, Consumer<ResultListener> sender) {
        ResultFuture<T> future = new ResultFuture<>(dispatcher, resultFactory);
        try {
            sender.accept(future);
        } catch (DomicileException e) {
            future.handleError(e);
        }
        return future;
    }

    /** Returns a future that fails like that of a request: with the exception itself, not a {@link CompletionException}. */
    <T> CompletableFuture<T> unwrapFailure(CompletableFuture<T> stage) {
        CompletableFuture<T> future = new ClientFuture<>(dispatcher);
        var unused = stage.handle((result, error) -> error == null
                ? future.complete(result)
                : future.completeExceptionally(
                        error instanceof CompletionException
                                ? Objects.requireNonNullElse(error.getCause(), error)
                                : error));
        return future;
    }

    void sendCall(ListenerCall call, ResultListener listener) {
        call.setListener(decoder, Objects.requireNonNull(listener, "listener"));
        dispatcher.dispatchCall(call.getPartition(topology), call);
    }

    CompletableFuture<Response> sendToShard(ShardAddress target, Request request) {
        return createFuture((response, trace) -> response.toMessage(), listener -> {
            ListenerCall call = ListenerCall.acquireCall();
            call.prepareRequest(new Slice().wrap(request.toByteArray()), target).setListener(decoder, listener);
            dispatcher.dispatchCall(target.shardIndex(), call);
        });
    }

    private static final class ResultFuture<T> extends ClientFuture<T> implements ResultListener {
        private final BiFunction<ResponseView, RequestTrace, T> resultFactory;

        ResultFuture(CallDispatcher dispatcher, BiFunction<ResponseView, RequestTrace, T> resultFactory) {
            super(dispatcher);
            this.resultFactory = resultFactory;
        }

        @Override
        public void handleResult(ResultView result) {
            try {
                complete(resultFactory.apply(((ReceivedResult) result).response(), result.getTrace()));
            } catch (RuntimeException e) {
                completeExceptionally(e);
            }
        }

        @Override
        public void handleError(DomicileException error) {
            completeExceptionally(error);
        }
    }
}
