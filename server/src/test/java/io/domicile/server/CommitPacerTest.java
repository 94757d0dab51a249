package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitPacerTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final AtomicInteger flushCount = new AtomicInteger();
    private final CommitPacer pacer = new CommitPacer(channel.eventLoop(), flushCount::incrementAndGet);

    @BeforeEach
    void freezeTime() {
        channel.freezeTime();
    }

    @Test
    void neverDelaysSmallCommits() {
        for (int index = 0; index < 3; index++) {
            assertThat(pacer.test(CommitPacer.MIN_RECORD_COUNT - 1)).isTrue();
        }
    }

    @Test
    void defersCommitAfterLargeOneAndRequestsOneFlush() {
        assertThat(pacer.test(CommitPacer.MIN_RECORD_COUNT)).isTrue();
        assertThat(pacer.test(1)).isFalse();

        advanceTime(CommitPacer.INTERVAL_NANOS - 1);
        assertThat(pacer.test(1)).isFalse();
        assertThat(flushCount).hasValue(0);

        advanceTime(1);
        assertThat(flushCount).hasValue(1);
        assertThat(pacer.test(1)).isTrue();
        assertThat(pacer.test(1)).isTrue();
    }

    @Test
    void requestsFlushForEveryDeferral() {
        for (int count = 1; count <= 3; count++) {
            assertThat(pacer.test(CommitPacer.MIN_RECORD_COUNT)).isTrue();
            assertThat(pacer.test(CommitPacer.MIN_RECORD_COUNT)).isFalse();
            advanceTime(CommitPacer.INTERVAL_NANOS);
            assertThat(flushCount).hasValue(count);
        }
    }

    private void advanceTime(long nanos) {
        channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
        channel.runScheduledPendingTasks();
    }
}
