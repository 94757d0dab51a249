package io.domicile.transport;

import io.domicile.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Splits a connection's input into frames. It buffers a frame only after its length has been admitted. */
final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    private IntPredicate admission = byteCount -> true;
    private boolean isFrameAdmitted;
    private boolean isPaused;

    /** Creates a decoder that refuses an oversized frame as soon as it has read the length. */
    FrameDecoder() {
        super(Limits.MAX_FRAME_BYTES + Frames.HEADER_BYTES, 0, Frames.HEADER_BYTES, 0, Frames.HEADER_BYTES, true);
    }

    /** Sets the check of each frame's length, which is also asked about a frame that has partly arrived. */
    void setAdmission(IntPredicate admission) {
        this.admission = admission;
        isFrameAdmitted = false;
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
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
        if (!isFrameAdmitted && input.readableBytes() >= Frames.HEADER_BYTES) {
            long byteCount = input.getUnsignedInt(input.readerIndex());
            isFrameAdmitted = byteCount > Limits.MAX_FRAME_BYTES || admission.test((int) byteCount);
            isPaused = !isFrameAdmitted;
            if (isPaused) {
                context.channel().config().setAutoRead(false);
                return null;
            }
        }
        Object frame = super.decode(context, input);
        isFrameAdmitted &= frame == null;
        return frame;
    }

    /** The superclass would request more input whenever a read has completed no frame. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (isPaused) {
            context.fireChannelReadComplete();
        } else {
            super.channelReadComplete(context);
        }
    }
}
