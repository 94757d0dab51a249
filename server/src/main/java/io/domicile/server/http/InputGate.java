package io.domicile.server.http;

import io.domicile.server.limits.MemoryBudget;
import io.domicile.transport.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a connection's input, and its end, while a request executes. It precedes the TLS handler and passes one
 * record at a time, because BoringSSL's engine closes its output as soon as it reads the caller's {@code close_notify}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
final class InputGate extends ByteToMessageDecoder {
    private static final int RECORD_HEADER_BYTES = 5;
    private static final int RECORD_LENGTH_OFFSET = 3;
    private static final int MIN_RECORD_TYPE = 20;
    private static final int MAX_RECORD_TYPE = 23;

    /** The connection limit bounds input up to this size, which is more than one read can add. */
    private static final int MAX_UNCHARGED_BYTES = 256 << 10;

    private final boolean hasTls;
    private MemoryBudget.@Nullable Account account;
    private boolean isBufferCharged;
    private boolean isPaused;
    private boolean hasInputEnded;

    InputGate(boolean hasTls) {
        this.hasTls = hasTls;
    }

    /** Charges the held input to {@code newAccount}. After the caller's FIN, the transport reads all of it, even without auto-read. */
    void setAccount(MemoryBudget.Account newAccount) {
        account = newAccount;
    }

    void pauseInput() {
        isPaused = true;
    }

    /** Passes the held input on, until the next pause. {@code context} is this handler's. */
    void resumeInput(ChannelHandlerContext context) {
        isPaused = false;
        try {
            if (hasHeldInput()) {
                channelRead(context, Unpooled.EMPTY_BUFFER);
                channelReadComplete(context);
            }
        } catch (Exception e) {
            context.fireExceptionCaught(e);
        }
        closeIfInputEnded(context);
    }

    /** The end of the input counts too, since the channel must not be read after it. */
    boolean hasHeldInput() {
        return actualReadableBytes() > 0 || hasInputEnded;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        int initialBytes = actualReadableBytes();
        super.channelRead(context, message);
        if (account != null) {
            // The buffer does not shrink until it is empty.
            isBufferCharged = actualReadableBytes() > (isBufferCharged ? 0 : MAX_UNCHARGED_BYTES);
            account.recordTransfer(Math.max(0, initialBytes - actualReadableBytes()));
            if (!account.tryResize(isBufferCharged ? internalBuffer().capacity() : 0)) {
                Connection.resetChannel(context.channel());
            }
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (account != null) {
            account.close();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        int type = input.getByte(input.readerIndex());
        if (isPaused) {
            context.channel().config().setAutoRead(false);
        } else if (!hasTls || type < MIN_RECORD_TYPE || type > MAX_RECORD_TYPE) {
            output.add(input.readRetainedSlice(input.readableBytes()));
        } else if (input.isReadable(RECORD_HEADER_BYTES)) {
            int recordBytes = RECORD_HEADER_BYTES + input.getUnsignedShort(input.readerIndex() + RECORD_LENGTH_OFFSET);
            if (input.isReadable(recordBytes)) {
                output.add(input.readRetainedSlice(recordBytes));
            }
        }
    }

    /** The superclass and the TLS handler would request more input whenever a read has yielded no message. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        if (!isPaused || !hasHeldInput()) {
            context.fireChannelReadComplete();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            hasInputEnded = true;
            closeIfInputEnded(context);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    private void closeIfInputEnded(ChannelHandlerContext context) {
        if (hasInputEnded && !isPaused) {
            context.channel().close();
        }
    }
}
