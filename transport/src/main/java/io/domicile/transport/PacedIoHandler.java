package io.domicile.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a minimum interval between the polls of a busy loop, like interrupt coalescing in a network card. The loop then
 * handles larger batches, and senders need not wake it.
 */
final class PacedIoHandler implements IoHandler {
    private static final double SMOOTHING_FACTOR = 1.0 / 32;

    private final IoHandler delegate;
    private final long intervalNanos;
    private final double minMeanReadyCount;

    /** The exponential moving average of ready sockets, over the polls that found any. */
    private double meanReadyCount = 1;

    private long nextPollNanos = System.nanoTime();

    PacedIoHandler(IoHandler delegate, long intervalNanos, double minMeanReadyCount) {
        this.minMeanReadyCount = minMeanReadyCount;
        this.delegate = delegate;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        if (meanReadyCount >= minMeanReadyCount && nextPollNanos - nowNanos > 0) {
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
