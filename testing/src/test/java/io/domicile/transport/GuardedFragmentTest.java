package io.domicile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.codec.Slice;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A client's confirmation of residence expires while a slow socket takes one fragment of a large value. */
class GuardedFragmentTest {
    /** The high-water mark of a client's connection, which also bounds its small frames. */
    private static final int MAX_LATE_BYTES = 32 << 10;

    /** A socket that takes one TLS record per call of {@link #transmitRecord}. */
    private static final class SlowChannel extends EmbeddedChannel {
        private boolean isReady;
        private int sentBytes;

        void transmitRecord() {
            advanceTimeBy(1, TimeUnit.SECONDS);
            runPendingTasks();
            isReady = true;
            flush();
        }

        @Override
        protected void doWrite(ChannelOutboundBuffer buffer) {
            if (isReady && buffer.current() instanceof ByteBuf record) {
                isReady = false;
                sentBytes += record.readableBytes();
                buffer.remove();
            }
        }
    }

    @Test
    void stopsFragmentOnceGuardIsFalse() {
        SlowChannel channel = new SlowChannel();
        channel.freezeTime();
        FrameWriter writer = new FrameWriter(record -> channel.write(Unpooled.copiedBuffer(record)));
        FragmentQueue queue = new FragmentQueue(channel, true, writer, writer::finishRecord);
        AtomicBoolean isConfirmed = new AtomicBoolean(true);
        queue.enableShortFragments();
        queue.setGuard(isConfirmed::get);
        queue.addFrame(new Slice(), new Slice().wrap(new byte[4 * Frames.FRAGMENT_BYTES]));
        channel.transmitRecord();
        int confirmedBytes = channel.sentBytes;

        isConfirmed.set(false);
        for (int count = 0; count < 100; count++) {
            channel.transmitRecord();
        }

        int lateBytes = channel.sentBytes - confirmedBytes;
        // The thread's scheduler must finish its turn on this channel's event loop.
        queue.discardFrames();
        channel.transmitRecord();
        channel.finishAndReleaseAll();
        assertThat(confirmedBytes).isPositive();
        assertThat(lateBytes).as("bytes after the confirmation").isLessThanOrEqualTo(MAX_LATE_BYTES);
    }
}
