package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.transport.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.TimeUnit;

/** Tells a revoked user why its connection ends, which would otherwise look like an outage. It decodes no input. */
final class RevocationResponder extends SimpleChannelInboundHandler<ByteBuf> {
    private final Identity user;
    private boolean hasResponded;

    RevocationResponder(Identity user) {
        this.user = user;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The listener closes the connection in any case.
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        if (!hasResponded) {
            hasResponded = true;
            FullHttpResponse response = Responses.createErrorResponse(new DomicileException(
                    ErrorCode.PERMISSION_DENIED,
                    user.describeRevocation() + "; use a new certificate from 'cert issue'"));
            response.headers().set("Connection", "close");
            context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
    public void handlerAdded(ChannelHandlerContext context) {
        context.executor().schedule(() -> context.close(), HttpConnection.BODY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
