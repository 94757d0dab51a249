package io.domicile.transport;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.locks.LockSupport;

/** Delays the polls of another handler as a {@link PollPacer} decides. */
final class PacedIoHandler extends ForwardingIoHandler {
    private static final FastThreadLocal<PacedIoHandler> HANDLER_OF_THREAD = new FastThreadLocal<>();

    /** A few microseconds, during which the core's other hardware thread runs at nearly full speed. */
    private static final int SPINS_PER_CLOCK_READING = 128;

    private final PollPacer pacer;
    private long spinNanos;
    private int addedReadyCount;
    private Runnable pollListener = () -> {};

    PacedIoHandler(IoHandler delegate, PollPacer pacer) {
        super(delegate);
        this.pacer = pacer;
    }

    /** Makes a poll return at once. */
    private enum NonBlockingContext implements IoHandlerContext {
        INSTANCE;

        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return 0;
        }
    }

    static void setSpinning(boolean spinning) {
        HANDLER_OF_THREAD.get().pacer.setSpinning(spinning);
    }

    static void setPollListener(Runnable listener) {
        HANDLER_OF_THREAD.get().pollListener = listener;
    }

    static void addReadyCount(int count) {
        PacedIoHandler handler = HANDLER_OF_THREAD.get();
        if (handler != null) {
            handler.addedReadyCount += count;
        }
    }

    static void setMinPollInterval(long intervalNanos) {
        HANDLER_OF_THREAD.get().pacer.setIntervalFloor(intervalNanos);
    }

    static long getSpinNanos() {
        return HANDLER_OF_THREAD.get().spinNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        DelayHandler.releaseDueFramesOfThread();
        long pauseStartNanos = System.nanoTime();
        long delayNanos = pacer.getDelayNanos(pauseStartNanos);
        if (pacer.isSpinning()) {
            spinUntil(pauseStartNanos + delayNanos);
            spinNanos += delayNanos;
        } else if (delayNanos > 0) {
            LockSupport.parkNanos(delayNanos);
            DelayHandler.releaseDueFramesOfThread();
        }
        pollListener.run();
        long startNanos = System.nanoTime();
        int readyCount = super.run(pacer.isSpinning() ? NonBlockingContext.INSTANCE : context);
        pacer.recordPoll(startNanos, readyCount + addedReadyCount);
        addedReadyCount = 0;
        return readyCount;
    }

    @Override
    public void initialize() {
        HANDLER_OF_THREAD.set(this);
        super.initialize();
    }

    private static void spinUntil(long endNanos) {
        while (System.nanoTime() - endNanos < 0) {
            for (int count = 0; count < SPINS_PER_CLOCK_READING; count++) {
                Thread.onSpinWait();
            }
            DelayHandler.releaseDueFramesOfThread();
        }
    }
}
