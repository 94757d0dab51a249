package io.domicile.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DelayHandlerTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new DelayHandler(MICROSECONDS.toNanos(2_000)));

    @BeforeEach
    void freezeTime() {
        channel.freezeTime();
    }

    @Test
    void releasesEachFrameExactlyAfterTheDelay() {
        ByteBuf first = Unpooled.copyInt(1);
        ByteBuf second = Unpooled.copyInt(2);
        channel.writeAndFlush(first);
        advanceMicros(500);
        channel.writeAndFlush(second);

        advanceMicros(1_499);
        assertThat(channel.outboundMessages()).isEmpty();
        advanceMicros(1);
        assertThat(channel.outboundMessages()).containsExactly(first);
        advanceMicros(500);
        assertThat(channel.outboundMessages()).containsExactly(first, second);
    }

    @Test
    void releasesADueFrameWithoutItsTimerButNeverEarly() {
        ByteBuf frame = Unpooled.copyInt(1);
        channel.writeAndFlush(frame);

        channel.advanceTimeBy(1_999, MICROSECONDS);
        DelayHandler.releaseDueFramesOfThread();
        assertThat(channel.outboundMessages()).isEmpty();
        channel.advanceTimeBy(1, MICROSECONDS);
        DelayHandler.releaseDueFramesOfThread();
        assertThat(channel.outboundMessages()).containsExactly(frame);
    }

    @Test
    void isUnwritableWhileItHoldsTheLimit() {
        channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[DelayHandler.MAX_HELD_BYTES]));
        assertThat(channel.isWritable()).isFalse();

        advanceMicros(2_000);
        assertThat(channel.isWritable()).isTrue();
    }

    @Test
    void freesHeldFramesOnClose() {
        ByteBuf frame = Unpooled.copyInt(1);
        channel.writeAndFlush(frame);

        channel.close();

        assertThat(frame.refCnt()).isZero();
    }

    private void advanceMicros(long micros) {
        channel.advanceTimeBy(micros, MICROSECONDS);
        channel.runPendingTasks();
    }
}
