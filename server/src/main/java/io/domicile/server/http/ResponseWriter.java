package io.domicile.server.http;

import io.domicile.server.limits.ConnectionLimit;
import io.domicile.server.limits.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Writes the responses of one connection in slices, each after the socket has taken the previous one. TLS then copies
 * only one slice to direct memory, and each slice shows that the caller reads.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the write that follows it.
final class ResponseWriter {
    static final int SLICE_TIMEOUT_SECONDS = 30;
    private static final int SLICE_BYTES = 64 << 10;

    private final ChannelHandlerContext context;
    private final MemoryBudget.Account account;

    ResponseWriter(ChannelHandlerContext context, MemoryBudget.Account account) {
        this.context = context;
        this.account = account;
    }

    /** Returns a future that completes when the socket has taken the response, whose content must be on the heap. */
    ChannelFuture writeResponse(FullHttpResponse response) {
        if (response.content().readableBytes() <= SLICE_BYTES) {
            return writeWithTimeout(response);
        }
        ChannelPromise written = context.newPromise();
        context.write(new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()));
        writeSlice(response.content(), written);
        return written;
    }

    private void writeSlice(ByteBuf content, ChannelPromise written) {
        ByteBuf slice = content.readRetainedSlice(Math.min(SLICE_BYTES, content.readableBytes()));
        boolean isLast = !content.isReadable();
        writeWithTimeout(isLast ? new DefaultLastHttpContent(slice) : new DefaultHttpContent(slice))
                .addListener(write -> {
                    if (!write.isSuccess()) {
                        written.setFailure(write.cause());
                    } else if (isLast) {
                        written.setSuccess();
                    } else {
                        account.recordTransfer(SLICE_BYTES);
                        context.executor().execute(() -> writeSlice(content, written));
                    }
                });
    }

    private ChannelFuture writeWithTimeout(Object message) {
        ChannelFuture write = context.writeAndFlush(message);
        if (!write.isDone()) {
            Future<?> timeout = context.executor()
                    .schedule(
                            () -> ConnectionLimit.evictChannel(context.channel()),
                            SLICE_TIMEOUT_SECONDS,
                            TimeUnit.SECONDS);
            write.addListener(done -> timeout.cancel(false));
        }
        return write;
    }
}
