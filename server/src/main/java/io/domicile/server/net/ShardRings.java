package io.domicile.server.net;

import static java.util.Objects.requireNonNull;

import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The two rings between one shard and the I/O thread. */
final class ShardRings {
    /** A busy shard's input during a stall of several hundred milliseconds. */
    static final int INBOUND_BYTES = 4 << 20;

    /** When this ring is full, the shard uses its own connections. */
    private static final int OUTBOUND_BYTES = 1 << 20;

    /** Bounds the work between two polls of the shard's sockets and timers. */
    private static final int MAX_BYTES_PER_POLL = 256 << 10;

    final SectionRing<SharedConnection> inbound = new SectionRing<>(INBOUND_BYTES);
    final SectionRing<SharedConnection> outbound = new SectionRing<>(OUTBOUND_BYTES);

    private record Receiver(
            EventLoop loop,
            SectionRing.Receiver<SharedConnection> sectionReceiver,
            ObjLongConsumer<SharedClientConnection> lossListener) {}

    private final AtomicBoolean isDrainRequested = new AtomicBoolean();
    private final Runnable drainTask = this::drainInbound;
    private volatile @Nullable Receiver receiver;
    private volatile long finishedCount;

    /** Is called before the node listens. Both callbacks run on {@code loop}, and must not throw. */
    void setReceiver(
            EventLoop loop,
            SectionRing.Receiver<SharedConnection> sectionReceiver,
            ObjLongConsumer<SharedClientConnection> lossListener) {
        receiver = new Receiver(loop, sectionReceiver, lossListener);
    }

    /** Is called by the shard, after it has added the output of a cycle to {@link #outbound}. */
    void finishCycle() {
        finishedCount = inbound.getConsumedCount();
    }

    /** Returns the number of inbound sections whose cycle has ended. */
    long getFinishedCount() {
        return finishedCount;
    }

    /** Is called by the I/O thread. */
    void notifyShard() {
        if (!inbound.isEmpty() && !isDrainRequested.getAndSet(true)) {
            requireNonNull(receiver).loop().execute(drainTask);
        }
    }

    /** Is called by the I/O thread, if {@link #inbound} has no room for a section of a client. */
    void reportLostSection(SharedClientConnection source, long header) {
        Receiver target = requireNonNull(receiver);
        target.loop().execute(() -> target.lossListener().accept(source, header));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task has no result.
    private void drainInbound() {
        Receiver target = requireNonNull(receiver);
        EventLoops.addReadyCount(inbound.drainSections(MAX_BYTES_PER_POLL, target.sectionReceiver()));
        isDrainRequested.set(false);
        if (!inbound.isEmpty() && !isDrainRequested.getAndSet(true)) {
            // Unlike execute, schedule puts the task after the loop's next poll.
            target.loop().schedule(drainTask, 0, TimeUnit.NANOSECONDS);
        }
    }
}
