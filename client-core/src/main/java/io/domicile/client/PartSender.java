package io.domicile.client;

import io.domicile.client.internal.ClientSettings;
import io.domicile.client.internal.TransactionCoordinator;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.transport.TimerThread;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Connects the API's types to a {@link TransactionCoordinator}. Thread-safe. */
final class PartSender {
    private final RequestEncoder encoder;
    private final CallDispatcher dispatcher;
    private final TransactionCoordinator<TransactionResult> coordinator;

    PartSender(
            Topology topology,
            RequestEncoder encoder,
            ResultDecoder decoder,
            CallDispatcher dispatcher,
            long timeoutMillis) {
        this.encoder = encoder;
        this.dispatcher = dispatcher;
        coordinator = new TransactionCoordinator<>(
                decoder.getJurisdiction(),
                new ClientSettings(
                        timeoutMillis,
                        dispatcher.getMaxOutstandingCount(),
                        ClientSettings.DEFAULT.maxOutstandingBytes(),
                        ClientSettings.DEFAULT.maxCachedCustomers()),
                Clock.SYSTEM,
                TimerThread::scheduleTask,
                new SecureRandom().nextLong(),
                digest -> topology.getPartition(digest.high(), digest.low()),
                call -> dispatcher.dispatchCall(call.getPartition(topology), call),
                (call, response) -> decoder.decodeTransaction(response, decoder.decodeTrace(call, response)));
    }

    CompletableFuture<PartResults> sendParts(List<Part> parts, RequestOptions options) {
        CompletableFuture<PartResults> future = new ClientFuture<>(dispatcher);
        int partCount = parts.size();
        try {
            coordinator.startTransaction(encoder.encodeParts(parts, options), outcome -> {
                List<TransactionResult> results = List.copyOf(outcome.results());
                Failure failure = outcome.failure();
                if (failure == null) {
                    future.complete(new PartResults(results, results.size() < partCount));
                } else {
                    future.completeExceptionally(new DomicileException(
                            failure,
                            results.isEmpty()
                                    ? RequestTrace.NOT_SENT
                                    : results.get(0).trace()));
                }
            });
        } catch (DomicileException e) {
            future.completeExceptionally(e);
        }
        return future;
    }

    /** Gives finished transactions the time to release their locks that the nodes would give them. */
    void awaitCleanup() {
        try {
            coordinator.awaitCleanup(dispatcher.isIoThread() ? 0 : Limits.MIN_INTENT_TIMEOUT_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
