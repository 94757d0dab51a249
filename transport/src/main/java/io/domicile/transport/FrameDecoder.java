package io.domicile.transport;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Splits a connection's input into frames. It buffers a frame only after its length has been admitted. */
final class FrameDecoder extends ByteToMessageDecoder {
    /** Holds zeros between two frames. The connections of a thread share it, so it stays in the CPU cache. */
    private static final FastThreadLocal<byte[]> SHARED_ARRAY = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[ConnectionListener.MAX_SHARED_FRAME_BYTES];
        }
    };

    private final Slice frame = new Slice();
    private IntPredicate admission = byteCount -> true;
    /** Null during the handshake, whose frames go to the next handler. */
    private @Nullable Consumer<Slice> receiver;

    /** The frame that takes the next input bytes, up to its limit. */
    private @Nullable ByteBuffer openFrame;

    /** The frame whose fragments are arriving. */
    private @Nullable ByteBuffer fragmentedFrame;

    private boolean isFrameAdmitted;
    private boolean isPaused;
    private boolean hasCompletedFrame;
    private boolean hasFailed;
    private long receivedBytes;

    /** Sets the check of each frame's length, which is also asked about a frame that has partly arrived. */
    void setAdmission(IntPredicate admission) {
        this.admission = admission;
        isFrameAdmitted = false;
    }

    /** {@code receiver} must not throw, and must not call {@link #retryAdmission} of any decoder. */
    void setReceiver(Consumer<Slice> receiver) {
        this.receiver = receiver;
    }

    /** Returns the size of all input except the frames of the handshake. */
    long getReceivedBytes() {
        return receivedBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        receivedBytes += ((ByteBuf) message).readableBytes();
        super.channelRead(context, message);
    }

    /**
     * The listener releases the frames' charge now, and may keep the connection for longer. The superclass would decode once more,
     * and so admit and allocate a frame that can no longer arrive.
     */
    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        hasFailed = true;
        openFrame = null;
        fragmentedFrame = null;
        super.channelInactive(context);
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
        } else if (openFrame != null && receiver != null) {
            continueFrame(receiver, openFrame, input);
        } else if (input.readableBytes() >= Frames.HEADER_BYTES) {
            beginFrame(context, input, output);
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

    private void beginFrame(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        int header = input.getInt(input.readerIndex());
        boolean isFragment = (header & Frames.FRAGMENT_FLAG) != 0 && receiver != null;
        int byteCount = isFragment ? header & ~(Frames.FRAGMENT_FLAG | Frames.SHORT_FRAGMENT_FLAG) : header;
        if (byteCount < 0 || byteCount > Limits.MAX_FRAME_BYTES) {
            hasFailed = true;
            throw new TooLongFrameException(Frames.describeOversizedFrame(byteCount));
        }
        isFrameAdmitted = isFrameAdmitted || (isFragment && fragmentedFrame != null) || admission.test(byteCount);
        isPaused = !isFrameAdmitted;
        if (isPaused) {
            context.channel().config().setAutoRead(false);
        } else if (isFragment) {
            consumeHeader(input);
            beginFragment(
                    byteCount,
                    (header & Frames.SHORT_FRAGMENT_FLAG) == 0 ? Frames.FRAGMENT_BYTES : Frames.SHORT_FRAGMENT_BYTES);
        } else if (byteCount > ConnectionListener.MAX_SHARED_FRAME_BYTES && receiver != null) {
            consumeHeader(input);
            openFrame = ByteBuffer.allocate(byteCount);
        } else if (input.readableBytes() >= Frames.HEADER_BYTES + byteCount) {
            consumeHeader(input);
            hasCompletedFrame = true;
            if (receiver == null) {
                receivedBytes -= Frames.HEADER_BYTES + byteCount;
                output.add(input.readRetainedSlice(byteCount));
            } else {
                byte[] array = SHARED_ARRAY.get();
                input.readBytes(array, 0, byteCount);
                deliverFrame(receiver, array, byteCount);
                Arrays.fill(array, 0, byteCount, (byte) 0);
            }
        }
    }

    private void consumeHeader(ByteBuf input) {
        isFrameAdmitted = false;
        input.skipBytes(Frames.HEADER_BYTES);
    }

    private void beginFragment(int frameBytes, int fragmentBytes) {
        ByteBuffer target = fragmentedFrame != null ? fragmentedFrame : ByteBuffer.allocate(frameBytes);
        if (target.capacity() != frameBytes || frameBytes <= fragmentBytes) {
            hasFailed = true;
            throw new CorruptedFrameException("a fragment states an invalid frame length of " + frameBytes + " bytes");
        }
        target.limit(Math.min(frameBytes, target.position() + fragmentBytes));
        openFrame = target;
        fragmentedFrame = target.limit() < frameBytes ? target : null;
    }

    private void continueFrame(Consumer<Slice> target, ByteBuffer buffer, ByteBuf input) {
        int byteCount = Math.min(buffer.remaining(), input.readableBytes());
        input.readBytes(buffer.array(), buffer.position(), byteCount);
        buffer.position(buffer.position() + byteCount);
        openFrame = buffer.hasRemaining() ? buffer : null;
        if (buffer.position() == buffer.capacity()) {
            hasCompletedFrame = true;
            deliverFrame(target, buffer.array(), buffer.capacity());
        }
    }

    private void deliverFrame(Consumer<Slice> target, byte[] array, int byteCount) {
        target.accept(frame.wrap(array, 0, byteCount));
        frame.clear();
    }
}
