package io.domicile.storage.schedule;

import static io.domicile.storage.schedule.BackgroundWork.CHECKPOINT;
import static io.domicile.storage.schedule.BackgroundWork.CLEANING;
import static io.domicile.storage.schedule.BackgroundWork.PURGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchedulerTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private long nowNanos = -5 * MILLISECOND_NANOS;
    private long requestCount;
    private final DeviceSchedule device = new DeviceSchedule(() -> nowNanos);
    private final Scheduler scheduler = new Scheduler(device);
    private final Scheduler otherShardScheduler = new Scheduler(device);

    @ParameterizedTest
    @CsvSource({"-1, 256, 32", "0, 256, 32", "0.5, 256, 4", "1, 256, 0", "7, 256, 0", "0, 100000, 100"})
    void pausesByBytesAndDebt(double debt, int stepKib, int expectedPauseMillis) {
        scheduler.setDebt(CLEANING, debt);
        runStep(stepKib);
        assertThat(measurePauseMillis(1)).isEqualTo(expectedPauseMillis);
    }

    @ParameterizedTest
    @CsvSource({"999, false", "1000, true"})
    void deletionOfLogSegmentsPausesLongerThanOtherWork(int pauseMillis, boolean expectedDue) {
        scheduler.recordStep(BackgroundWork.LOG_SHRINKING, 2 << 20);
        nowNanos += pauseMillis * MILLISECOND_NANOS;
        scheduler.poll(++requestCount);
        assertThat(scheduler.mayStartStep(BackgroundWork.LOG_SHRINKING)).isEqualTo(expectedDue);
    }

    @Test
    void deferredActionsWaitOnlyOnceDeferralIsEnabled() {
        List<String> events = new ArrayList<>();
        scheduler.deferAction(() -> events.add("immediate"));
        scheduler.enableDeferral(() -> events.add("notified"));
        scheduler.deferAction(() -> events.add("deferred"));
        scheduler.runWhenDue(PURGE, () -> events.add("due"));
        scheduler.poll(++requestCount);

        assertThat(scheduler.runDeferredAction()).isTrue();
        assertThat(scheduler.runDeferredAction()).isFalse();
        assertThat(events).containsExactly("immediate", "notified", "notified", "deferred", "due");
    }

    @Test
    void endsPauseOnceShardIsIdle() {
        runStep(100_000);
        assertThat(measurePauseMillis(0) * MILLISECOND_NANOS).isEqualTo(Scheduler.IDLE_AFTER_NANOS);
    }

    @Test
    void pausesOtherKindsOnlyForTheTransferTime() {
        runStep(256);
        assertThat(scheduler.mayStartStep(CHECKPOINT)).isFalse();
        assertThat(scheduler.mayStartStep(PURGE)).isTrue();
        nowNanos += MILLISECOND_NANOS;
        assertThat(scheduler.mayStartStep(CHECKPOINT)).isTrue();
        assertThat(scheduler.mayStartStep(CLEANING)).isFalse();
    }

    @Test
    void purgeOfAnotherShardDelaysPacedWorkByAtMostTheLongestPause() {
        runStep(0);
        long startNanos = nowNanos;
        do {
            nowNanos += MILLISECOND_NANOS;
            otherShardScheduler.recordStep(PURGE, 1 << 20);
            scheduler.poll(++requestCount);
        } while (!scheduler.mayStartStep(CLEANING) && nowNanos - startNanos < 2 * Scheduler.MAX_PAUSE_NANOS);
        assertThat(nowNanos - startNanos).isEqualTo(Scheduler.MAX_PAUSE_NANOS);
    }

    @Test
    void resumesWaitingWorkOnce() {
        AtomicInteger resumeCount = new AtomicInteger();
        runStep(256);
        scheduler.runWhenDue(CLEANING, resumeCount::incrementAndGet);
        scheduler.poll(++requestCount);
        assertThat(resumeCount).hasValue(0);
        measurePauseMillis(1);
        scheduler.poll(++requestCount);
        assertThat(resumeCount).hasValue(1);
    }

    private void runStep(int kib) {
        scheduler.recordStep(CLEANING, kib << 10);
        scheduler.poll(++requestCount);
    }

    private int measurePauseMillis(int requestsPerMillisecond) {
        int millis = 0;
        for (; !scheduler.mayStartStep(CLEANING); millis++) {
            nowNanos += MILLISECOND_NANOS;
            requestCount += requestsPerMillisecond;
            scheduler.poll(requestCount);
        }
        return millis;
    }
}
