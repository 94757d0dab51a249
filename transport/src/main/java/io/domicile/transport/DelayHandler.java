package io.domicile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Emulates a link's one-way delay by holding each outbound frame. Like a TCP window, {@link #MAX_HELD_BYTES} in flight
 * make the channel unwritable.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Writes report to their promise, and the timer task cannot fail.
final class DelayHandler extends ChannelOutboundHandlerAdapter {
    static final int MAX_HELD_BYTES = 8 << 20;
    private static final int WRITABILITY_INDEX = 1;

    private record HeldFrame(ByteBuf frame, ChannelPromise promise, long dueNanos) {}

    private final long delayNanos;
    private final ArrayDeque<HeldFrame> heldFrames = new ArrayDeque<>();
    private long heldBytes;
    private boolean isScheduled;

    DelayHandler(long delayNanos) {
        this.delayNanos = delayNanos;
    }

    long getHeldBytes() {
        return heldBytes;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ByteBuf frame = (ByteBuf) message;
        heldFrames.add(new HeldFrame(frame, promise, getNanos(context) + delayNanos));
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
            long waitNanos = heldFrames.element().dueNanos() - getNanos(context);
            context.executor().schedule(() -> releaseDueFrames(context), waitNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void releaseDueFrames(ChannelHandlerContext context) {
        long nowNanos = getNanos(context);
        while (!heldFrames.isEmpty() && heldFrames.element().dueNanos() - nowNanos <= 0) {
            HeldFrame held = heldFrames.remove();
            heldBytes -= held.frame().readableBytes();
            context.write(held.frame(), held.promise());
        }
        context.flush();
        isScheduled = false;
        scheduleRelease(context);
        updateWritability(context);
    }

    private void updateWritability(ChannelHandlerContext context) {
        ChannelOutboundBuffer buffer = context.channel().unsafe().outboundBuffer();
        boolean isWritable = heldBytes < MAX_HELD_BYTES;
        if (buffer != null && buffer.getUserDefinedWritability(WRITABILITY_INDEX) != isWritable) {
            buffer.setUserDefinedWritability(WRITABILITY_INDEX, isWritable);
        }
    }

    private static long getNanos(ChannelHandlerContext context) {
        return context.executor().ticker().nanoTime();
    }
}
