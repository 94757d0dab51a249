package io.domicile.storage.schedule;

import static io.domicile.storage.schedule.BackgroundWork.CHECKPOINT;
import static io.domicile.storage.schedule.BackgroundWork.PURGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchedulerTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private long nowNanos = -5 * MILLISECOND_NANOS;
    private long requestCount;
    private final Scheduler scheduler = new Scheduler(() -> nowNanos);

    @ParameterizedTest
    @CsvSource({"0, 2, 38", "0.5, 2, 2", "1, 2, 0", "7, 2, 0", "0, 1000, 100"})
    void pausesByDurationAndDebt(double debt, int sliceMillis, int expectedPauseMillis) {
        scheduler.setDebt(CHECKPOINT, debt);
        runSlice(sliceMillis);

        assertThat(measurePauseMillis(1)).isEqualTo(expectedPauseMillis);
    }

    @Test
    void endsPauseOnceShardIsIdle() {
        runSlice(1_000);

        assertThat(measurePauseMillis(0) * MILLISECOND_NANOS).isEqualTo(Scheduler.IDLE_AFTER_NANOS);
    }

    @Test
    void pausesOnlyTheKindThatRan() {
        runSlice(2);

        assertThat(scheduler.mayStartSlice(CHECKPOINT)).isFalse();
        assertThat(scheduler.mayStartSlice(PURGE)).isTrue();
    }

    @Test
    void resumesWaitingWorkOnce() {
        AtomicInteger resumeCount = new AtomicInteger();
        runSlice(2);
        scheduler.runWhenDue(CHECKPOINT, resumeCount::incrementAndGet);
        scheduler.poll(++requestCount);
        assertThat(resumeCount).hasValue(0);

        measurePauseMillis(1);
        scheduler.poll(++requestCount);

        assertThat(resumeCount).hasValue(1);
    }

    private void runSlice(int millis) {
        long startNanos = scheduler.startSlice();
        nowNanos += millis * MILLISECOND_NANOS;
        scheduler.finishSlice(CHECKPOINT, startNanos);
        scheduler.poll(++requestCount);
    }

    private int measurePauseMillis(int requestsPerMillisecond) {
        int millis = 0;
        for (; !scheduler.mayStartSlice(CHECKPOINT); millis++) {
            nowNanos += MILLISECOND_NANOS;
            requestCount += requestsPerMillisecond;
            scheduler.poll(requestCount);
        }
        return millis;
    }
}
