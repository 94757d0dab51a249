package io.domicile.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/** Delays the polls of another handler as a {@link PollPacer} decides. */
final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final PollPacer pacer;

    PacedIoHandler(IoHandler delegate, PollPacer pacer) {
        this.delegate = delegate;
        this.pacer = pacer;
    }

    @Override
    public int run(IoHandlerContext context) {
        DelayHandler.releaseDueFramesOfThread();
        long delayNanos = pacer.getDelayNanos(System.nanoTime());
        if (delayNanos > 0) {
            LockSupport.parkNanos(delayNanos);
            DelayHandler.releaseDueFramesOfThread();
        }
        long startNanos = System.nanoTime();
        int readyCount = delegate.run(context);
        pacer.recordPoll(startNanos, readyCount);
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
