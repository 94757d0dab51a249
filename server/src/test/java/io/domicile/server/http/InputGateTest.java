package io.domicile.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.server.limits.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class InputGateTest {
    private static final int RECORD_COUNT = 256;
    private static final int RECORD_BYTES = 16 << 10;
    private static final int READ_BYTES = 64 << 10;

    /** Each read ends within a TLS record, so the buffer grows although it holds less than one record. */
    @Test
    void passesFastUploadWhileBudgetIsExhausted() {
        InputGate gate = new InputGate(true);
        gate.setAccount(new MemoryBudget(0, () -> 0).openAccount("app", () -> {}));
        AtomicInteger recordCount = new AtomicInteger();
        EmbeddedChannel channel = new EmbeddedChannel(gate, new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf record) {
                recordCount.incrementAndGet();
            }
        });
        ByteBuf upload = Unpooled.buffer();
        for (int index = 0; index < RECORD_COUNT; index++) {
            upload.writeMedium(0x170303).writeShort(RECORD_BYTES).writeZero(RECORD_BYTES);
        }

        while (upload.isReadable() && channel.isOpen()) {
            channel.writeOneInbound(upload.readBytes(Math.min(READ_BYTES, upload.readableBytes())));
        }

        assertThat(channel.isOpen()).isTrue();
        assertThat(recordCount).hasValue(RECORD_COUNT);
        channel.finishAndReleaseAll();
    }
}
