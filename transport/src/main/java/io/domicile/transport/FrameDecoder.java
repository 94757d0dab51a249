package io.domicile.transport;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Splits a connection's input into frames. It buffers a frame only after its length has been admitted. */
final class FrameDecoder extends ByteToMessageDecoder {
    private static final int SHARED_ARRAY_BYTES = 64 << 10;
    /** Holds zeros between two frames. The connections of a thread share it, so it stays in the CPU cache. */
    private static final FastThreadLocal<byte[]> SHARED_ARRAY = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[SHARED_ARRAY_BYTES];
        }
    };

    private final Slice frame = new Slice();
    private IntPredicate admission = byteCount -> true;
    /** Null during the handshake, whose frames go to the next handler. */
    private @Nullable Consumer<Slice> receiver;

    private boolean isFrameAdmitted;
    private boolean isPaused;
    private boolean hasCompletedFrame;
    private boolean hasFailed;

    /** Sets the check of each frame's length, which is also asked about a frame that has partly arrived. */
    void setAdmission(IntPredicate admission) {
        this.admission = admission;
        isFrameAdmitted = false;
    }

    /** {@code receiver} must not throw, and must not call {@link #retryAdmission} of any decoder. */
    void setReceiver(Consumer<Slice> receiver) {
        this.receiver = receiver;
    }

    /** Repeats the admission of the frame that was refused, and decodes the buffered input. */
    void retryAdmission(ChannelHandlerContext context) {
        try {
            channelRead(context, Unpooled.EMPTY_BUFFER);
        } catch (Exception e) {
            context.fireExceptionCaught(e);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (hasFailed) {
            input.skipBytes(input.readableBytes());
        }
        if (input.readableBytes() < Frames.HEADER_BYTES) {
            return;
        }
        int byteCount = input.getInt(input.readerIndex());
        if (byteCount < 0 || byteCount > Limits.MAX_FRAME_BYTES) {
            hasFailed = true;
            throw new TooLongFrameException(Frames.describeOversizedFrame(byteCount));
        }
        isFrameAdmitted = isFrameAdmitted || admission.test(byteCount);
        isPaused = !isFrameAdmitted;
        if (isPaused) {
            context.channel().config().setAutoRead(false);
        } else if (input.readableBytes() >= Frames.HEADER_BYTES + byteCount) {
            isFrameAdmitted = false;
            hasCompletedFrame = true;
            input.skipBytes(Frames.HEADER_BYTES);
            if (receiver == null) {
                output.add(input.readRetainedSlice(byteCount));
            } else {
                deliverFrame(receiver, input, byteCount);
            }
        }
    }

    /** The superclass would request more input whenever a read has passed nothing to the next handler. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        if (!isPaused && !hasCompletedFrame && !context.channel().config().isAutoRead()) {
            context.read();
        }
        hasCompletedFrame = false;
        context.fireChannelReadComplete();
    }

    private void deliverFrame(Consumer<Slice> target, ByteBuf input, int byteCount) {
        boolean isShared = byteCount <= SHARED_ARRAY_BYTES;
        byte[] array = isShared ? SHARED_ARRAY.get() : new byte[byteCount];
        input.readBytes(array, 0, byteCount);
        target.accept(frame.wrap(array, 0, byteCount));
        frame.clear();
        if (isShared) {
            Arrays.fill(array, 0, byteCount, (byte) 0);
        }
    }
}
