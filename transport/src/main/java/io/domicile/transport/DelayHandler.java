package io.domicile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Ticker;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Emulates a link's one-way delay by holding each outbound frame, after its encryption. Like a TCP window, {@link #MAX_HELD_BYTES} in flight
 * make the channel unwritable.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Writes report to their promise, and the timer task cannot fail.
final class DelayHandler extends ChannelOutboundHandlerAdapter {
    static final int MAX_HELD_BYTES = 8 << 20;
    private static final int WRITABILITY_INDEX = 1;

    /** The handlers of this thread that hold frames. */
    private static final FastThreadLocal<List<DelayHandler>> ACTIVE_HANDLERS = new FastThreadLocal<>() {
        @Override
        protected List<DelayHandler> initialValue() {
            return new ArrayList<>();
        }
    };

    private record HeldFrame(ChannelHandlerContext context, ByteBuf frame, ChannelPromise promise, long dueNanos) {}

    private final long delayNanos;
    private final ArrayDeque<HeldFrame> heldFrames = new ArrayDeque<>();
    private Ticker ticker = Ticker.systemTicker();

    /** A copy from the first held frame, so that checking a handler reads one object. */
    private long oldestDueNanos;

    private long heldBytes;
    private boolean isScheduled;

    DelayHandler(long delayNanos) {
        this.delayNanos = delayNanos;
    }

    /** A loop on a fixed cycle calls this before and after its pause, since its timers run only once per cycle. */
    static void releaseDueFramesOfThread() {
        List<DelayHandler> handlers = ACTIVE_HANDLERS.get();
        long nowNanos = handlers.isEmpty()
                ? 0
                : handlers.get(handlers.size() - 1).ticker.nanoTime();
        for (int index = 0; index < handlers.size(); index++) {
            DelayHandler handler = handlers.get(index);
            if (handler.oldestDueNanos - nowNanos <= 0 && !handler.heldFrames.isEmpty()) {
                handler.releaseDueFrames(handler.heldFrames.element().context());
            }
        }
    }

    long getHeldBytes() {
        return heldBytes;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ticker = context.executor().ticker();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ByteBuf frame = (ByteBuf) message;
        heldFrames.add(new HeldFrame(context, frame, promise, ticker.nanoTime() + delayNanos));
        oldestDueNanos = heldFrames.element().dueNanos();
        heldBytes += frame.readableBytes();
        scheduleRelease(context);
        updateWritability(context);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        // Each frame is flushed when it is due.
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        while (!heldFrames.isEmpty()) {
            HeldFrame held = heldFrames.remove();
            held.frame().release();
            if (!held.promise().isVoid()) {
                held.promise().tryFailure(new ClosedChannelException());
            }
        }
    }

    private void scheduleRelease(ChannelHandlerContext context) {
        if (!isScheduled && !heldFrames.isEmpty()) {
            isScheduled = true;
            ACTIVE_HANDLERS.get().add(this);
            long waitNanos = heldFrames.element().dueNanos() - ticker.nanoTime();
            context.executor().schedule(() -> handleTimer(context), waitNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void handleTimer(ChannelHandlerContext context) {
        releaseDueFrames(context);
        isScheduled = false;
        ACTIVE_HANDLERS.get().remove(this);
        scheduleRelease(context);
    }

    private void releaseDueFrames(ChannelHandlerContext context) {
        long nowNanos = ticker.nanoTime();
        boolean hasReleased = false;
        while (!heldFrames.isEmpty() && heldFrames.element().dueNanos() - nowNanos <= 0) {
            HeldFrame held = heldFrames.remove();
            heldBytes -= held.frame().readableBytes();
            context.write(held.frame(), held.promise());
            hasReleased = true;
        }
        if (hasReleased) {
            oldestDueNanos = heldFrames.isEmpty()
                    ? nowNanos + delayNanos
                    : heldFrames.element().dueNanos();
            context.flush();
            updateWritability(context);
        }
    }

    private void updateWritability(ChannelHandlerContext context) {
        ChannelOutboundBuffer buffer = context.channel().unsafe().outboundBuffer();
        boolean isWritable = heldBytes < MAX_HELD_BYTES;
        if (buffer != null && buffer.getUserDefinedWritability(WRITABILITY_INDEX) != isWritable) {
            buffer.setUserDefinedWritability(WRITABILITY_INDEX, isWritable);
        }
    }
}
