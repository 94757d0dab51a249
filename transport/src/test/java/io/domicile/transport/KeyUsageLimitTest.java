package io.domicile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class KeyUsageLimitTest {
    @Test
    void closesChannelAtLimit() {
        EmbeddedChannel channel = new EmbeddedChannel(new KeyUsageLimit(100));
        channel.writeOutbound(Unpooled.wrappedBuffer(new byte[99]));
        assertThat(channel.isOpen()).isTrue();

        channel.pipeline().writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
        channel.runPendingTasks();

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void countsCiphertextOfEveryLink() throws SSLException {
        EmbeddedChannel channel = new EmbeddedChannel();

        Connection.initChannel(channel, SslContextBuilder.forClient().build(), new SimpleChannelInboundHandler<>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {}
        });

        assertThat(channel.pipeline().first()).isInstanceOf(KeyUsageLimit.class);
        channel.close();
    }
}
