package io.domicile.client.internal;

import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/** A contents-free residence check that concurrent calls for one customer share. It lasts while any of them waits. */
final class Probe extends Call {
    private static final int REQUEST_CAPACITY_BYTES = 56;

    final ArrayDeque<Call> waiters = new ArrayDeque<>(1);
    final boolean acceptsLeaseDenial;
    private final BiConsumer<Probe, ResponseView> listener;
    private final long waiterTimeoutMillis;

    Probe(Call firstWaiter, long nowNanos, BiConsumer<Probe, ResponseView> listener) {
        super(encodeRequest(firstWaiter), null);
        this.listener = listener;
        acceptsLeaseDenial = isLeaseRead(firstWaiter);
        partition = firstWaiter.partition;
        minSequence = firstWaiter.minSequence;
        startNanos = nowNanos;
        waiterTimeoutMillis = firstWaiter.getNominalTimeoutMillis();
    }

    static Slice encodeRequest(Call waiter) {
        ProtoWriter writer = new ProtoWriter(REQUEST_CAPACITY_BYTES);
        writer.writeFixed64(Request.DIGEST_HIGH_FIELD_NUMBER, waiter.digestHigh);
        writer.writeFixed64(Request.DIGEST_LOW_FIELD_NUMBER, waiter.digestLow);
        writer.writeBytes(Request.ISSUER_FIELD_NUMBER, waiter.getIssuer());
        writer.writeBool(Request.QUORUM_READ_FIELD_NUMBER, waiter.isQuorumRead);
        writer.endMessage(writer.beginMessage(Request.PROBE_FIELD_NUMBER));
        writer.writeBool(Request.ACCEPTS_LEASE_DENIAL_FIELD_NUMBER, isLeaseRead(waiter));
        return writer.getSlice();
    }

    /** Returns whether the answer to {@code call} may rest on the leader's lease. A residence check precedes writes. */
    static boolean isLeaseRead(Call call) {
        return call.accessesRecords()
                && !call.canChangeState()
                && !call.isQuorumRead
                && !(call instanceof ResidenceCheck);
    }

    @Override
    protected void complete(ResponseView response) {
        listener.accept(this, response);
    }

    void addWaiter(Call call) {
        dropFinishedWaiters();
        waiters.add(call);
    }

    @Override
    long getNominalTimeoutMillis() {
        return waiterTimeoutMillis;
    }

    @Override
    boolean isAbandoned() {
        dropFinishedWaiters();
        return waiters.isEmpty();
    }

    private void dropFinishedWaiters() {
        while (!waiters.isEmpty() && waiters.element().isDone) {
            waiters.remove();
        }
    }
}
