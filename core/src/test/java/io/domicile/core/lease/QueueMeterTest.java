package io.domicile.core.lease;

import static io.domicile.core.lease.LeaderPolicy.LASTING_QUEUE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueMeterTest {
    private final QueueMeter meter = new QueueMeter();
    private long nowMillis;

    @Test
    void queueLastsUntilTheDelayEnds() {
        runTicks(30, 10, 50);
        assertThat(meter.getQueuedMillis()).isBetween(1L, LASTING_QUEUE_MILLIS - 1);
        runTicks(15, 10, 50);
        assertThat(meter.getQueuedMillis()).isGreaterThanOrEqualTo(LASTING_QUEUE_MILLIS);
        runTicks(20, 10, 0);
        assertThat(meter.getQueuedMillis()).isZero();
    }

    @Test
    void lateTicksAreAQueue() {
        runTicks(12, 50, 0);

        assertThat(meter.getQueuedMillis()).isGreaterThanOrEqualTo(LASTING_QUEUE_MILLIS);
    }

    @Test
    void pausesAreNoLastingQueue() {
        for (int count = 0; count < 10; count++) {
            runTicks(1, 3_000, 0);
            assertThat(meter.getQueuedMillis()).isLessThan(LASTING_QUEUE_MILLIS);
            runTicks(10, 10, 0);
        }
    }

    private void runTicks(int count, long gapMillis, long queueDelayMillis) {
        for (int index = 0; index < count; index++) {
            nowMillis += gapMillis;
            meter.recordTick(nowMillis, queueDelayMillis);
        }
    }
}
