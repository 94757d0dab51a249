package io.domicile.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientClockTest {
    private static final long OFFSET_MILLIS = -70_000;

    private final ClientClock clock = new ClientClock();

    @BeforeEach
    void observeFirstFrame() {
        clock.observeFrame(100, OFFSET_MILLIS + 100);
    }

    @Test
    void countsTheTimeBeforeAFrameWasRead() {
        clock.observeFrame(200, OFFSET_MILLIS + 600);

        assertThat(computeRemainingMillis(700, OFFSET_MILLIS + 650)).isEqualTo(50);
        assertThat(computeRemainingMillis(500, OFFSET_MILLIS + 650)).isNegative();
    }

    @Test
    void leavesNoTimeAfterTheLongestQueueingDelay() {
        long nowMillis = OFFSET_MILLIS + 100 + Limits.MAX_QUEUE_DELAY_MILLIS;

        assertThat(computeRemainingMillis(9_000, nowMillis - 1)).isPositive();
        assertThat(computeRemainingMillis(9_000, nowMillis)).isZero();
        assertThat(computeRemainingMillis(0, nowMillis)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void takesAStoppedClientClockForNoDelay() {
        clock.markDrained(OFFSET_MILLIS + 60_000);
        clock.observeFrame(200, OFFSET_MILLIS + 60_010);

        assertThat(computeRemainingMillis(700, OFFSET_MILLIS + 60_010)).isEqualTo(490);
    }

    private long computeRemainingMillis(long deadlineMillis, long nowMillis) {
        RequestView request = RequestView.copyOf(Request.newBuilder()
                .setCallId(1)
                .setDeadlineMillis(deadlineMillis)
                .build());
        clock.applyDeadline(request, nowMillis);
        return request.getRemainingMillis();
    }
}
