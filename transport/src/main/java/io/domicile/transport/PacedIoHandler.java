package io.domicile.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a minimum interval between the polls of a loop that several connections keep busy, like interrupt coalescing
 * in a network card. The loop then handles larger batches, and senders need not wake it. A loop that finds one ready
 * socket per poll is never delayed, since it has nothing to batch.
 */
final class PacedIoHandler implements IoHandler {
    private static final double MIN_MEAN_READY_COUNT = 1.25;
    private static final double SMOOTHING_FACTOR = 1.0 / 32;

    private final IoHandler delegate;
    private final long intervalNanos;

    /** The exponential moving average of ready sockets, over the polls that found any. */
    private double meanReadyCount = 1;

    private long nextPollNanos = System.nanoTime();

    PacedIoHandler(IoHandler delegate, long intervalNanos) {
        this.delegate = delegate;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        if (meanReadyCount >= MIN_MEAN_READY_COUNT && nextPollNanos - nowNanos > 0) {
            LockSupport.parkNanos(nextPollNanos - nowNanos);
            nowNanos = System.nanoTime();
        }
        nextPollNanos = nowNanos + intervalNanos;
        int readyCount = delegate.run(context);
        if (readyCount > 0) {
            meanReadyCount += (readyCount - meanReadyCount) * SMOOTHING_FACTOR;
        }
        return readyCount;
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
