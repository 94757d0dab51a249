package io.domicile.client.internal;

import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/** A contents-free residence check that concurrent calls for one customer share. It lasts while any of them waits. */
final class Probe extends Call {
    final ArrayDeque<Call> waiters = new ArrayDeque<>(1);
    private final BiConsumer<Probe, Response> listener;

    Probe(Call firstWaiter, long nowNanos, BiConsumer<Probe, Response> listener) {
        super(Request.newBuilder()
                .setDigestHigh(firstWaiter.digestHigh)
                .setDigestLow(firstWaiter.digestLow)
                .setIssuer(firstWaiter.issuer)
                .setQuorumRead(firstWaiter.isQuorumRead)
                .setProbe(Empty.getDefaultInstance())
                .build());
        this.listener = listener;
        partition = firstWaiter.partition;
        minSequence = firstWaiter.minSequence;
        startNanos = nowNanos;
    }

    @Override
    protected void complete(Response response) {
        listener.accept(this, response);
    }

    @Override
    boolean isAbandoned() {
        while (!waiters.isEmpty() && waiters.element().isDone) {
            waiters.remove();
        }
        return waiters.isEmpty();
    }
}
