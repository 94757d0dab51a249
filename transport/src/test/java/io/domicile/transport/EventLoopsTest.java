package io.domicile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EventLoopsTest {
    @Test
    void spinningLoopReportsPollsWithoutEvents() throws InterruptedException {
        EventLoopGroup group = EventLoops.createPacedGroup("test", 1, Duration.ofNanos(300_000), 2);
        try {
            CountDownLatch polls = new CountDownLatch(100);
            group.execute(() -> {
                EventLoops.setPollListener(polls::countDown);
                EventLoops.setSpinning(true);
            });
            assertThat(polls.await(30, TimeUnit.SECONDS)).isTrue();
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }
}
