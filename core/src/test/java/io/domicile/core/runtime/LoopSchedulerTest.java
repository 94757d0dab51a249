package io.domicile.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Clock;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LoopSchedulerTest implements Clock {
    private static final long STEP_NANOS = 100_000;
    private static final long CYCLE_NANOS = 500_000;

    private final LocalClock clock = new LocalClock(this, new SplittableRandom(1));
    private final LoopScheduler scheduler = new LoopScheduler(clock, new Counters());
    private final Map<WorkClass, Long> usedNanos = new EnumMap<>(WorkClass.class);
    private final List<String> stepNames = new ArrayList<>();
    private long nowNanos;

    @ParameterizedTest
    @EnumSource
    void givesAClassItsMinimumShareOfASaturatedLoop(WorkClass workClass) {
        startEndlessTask(workClass, STEP_NANOS);
        runCycles(10_000, CYCLE_NANOS, 0);
        assertThat(getShare(workClass)).isCloseTo(workClass.getMinShare(), withinPercentage(2));
    }

    @Test
    void raisesTheShareUpToTheDebtLimit() {
        startEndlessTask(WorkClass.MOVE, STEP_NANOS);
        scheduler.setDebt(WorkClass.MOVE, 3);
        runCycles(10_000, CYCLE_NANOS, 0);
        assertThat(getShare(WorkClass.MOVE)).isCloseTo(LoopScheduler.DEBT_LIMIT_SHARE, withinPercentage(2));
    }

    @Test
    void chargesAStepForTheWorkThatItCauses() {
        LoopScheduler.Step step = () -> {
            scheduler.multiplyStepCost(5);
            nowNanos += STEP_NANOS;
            return true;
        };
        scheduler.createTask(WorkClass.HOT_CUSTOMERS, step).wakeTask();
        scheduler.runSlice(10 * STEP_NANOS);
        assertThat(nowNanos).isEqualTo(2 * STEP_NANOS);
    }

    @Test
    void dividesAllSpareTimeByShares() {
        startEndlessTask(WorkClass.CATCH_UP, STEP_NANOS);
        startEndlessTask(WorkClass.MOVE, STEP_NANOS / 4);
        runCycles(1_000, 0, CYCLE_NANOS);
        assertThat(nowNanos).isBetween(1_000 * CYCLE_NANOS, 1_000 * (CYCLE_NANOS + STEP_NANOS));
        assertThat(getShare(WorkClass.CATCH_UP) / getShare(WorkClass.MOVE))
                .isCloseTo(WorkClass.CATCH_UP.getMinShare() / WorkClass.MOVE.getMinShare(), withinPercentage(2));
    }

    @Test
    void buildsUpNoBurstWhileAClassIsIdle() {
        nowNanos += 10_000_000_000L;
        startEndlessTask(WorkClass.CATCH_UP, STEP_NANOS);
        runCycles(1, CYCLE_NANOS, 0);
        assertThat(usedNanos).containsEntry(WorkClass.CATCH_UP, STEP_NANOS);
    }

    @Test
    void boundsTheWaitAfterAPauseDuringAStep() {
        long pauseNanos = 1_000_000_000;
        startEndlessTask(WorkClass.SCRUB, pauseNanos);
        runCycles((int) (LoopScheduler.MAX_WAIT_NANOS / CYCLE_NANOS) + 3, CYCLE_NANOS, 0);
        assertThat(usedNanos).containsEntry(WorkClass.SCRUB, 2 * pauseNanos);
    }

    @Test
    void endsASliceIfTheClockStandsStill() {
        scheduler.createTask(WorkClass.MOVE, () -> stepNames.add("step")).wakeTask();
        scheduler.runSlice(10 * LoopScheduler.MIN_STEP_NANOS);
        assertThat(stepNames).hasSize(10);
    }

    @Test
    void wakesDueTasksInOrderAndNoCancelledOne() {
        createNamedTask("late").wakeTaskAt(20);
        createNamedTask("future").wakeTaskAt(31);
        LoopScheduler.Task early = createNamedTask("early");
        early.wakeTaskAt(100);
        early.wakeTaskAt(10);
        LoopScheduler.Task cancelled = createNamedTask("cancelled");
        cancelled.wakeTask();
        cancelled.wakeTaskAt(5);
        cancelled.cancelTask();
        nowNanos = 30_000_000;
        scheduler.tick();
        scheduler.runSlice(CYCLE_NANOS);
        assertThat(stepNames).containsExactly("early", "late");
        assertThat(scheduler.hasReadyTasks()).isFalse();
    }

    @Test
    void cancelsTheTimerOfAQueuedTaskWhenItsStepStarts() {
        LoopScheduler.Task task = createNamedTask("step");
        task.wakeTask();
        task.wakeTaskAt(10);
        scheduler.runSlice(CYCLE_NANOS);
        nowNanos = 30_000_000;
        scheduler.tick();
        scheduler.runSlice(CYCLE_NANOS);
        assertThat(stepNames).containsExactly("step");
    }

    @Test
    void reachesEveryTaskWhenMoreAreReadyThanOneSliceRuns() {
        for (int index = 0; index < 100; index++) {
            String name = "task-" + index;
            scheduler.createTask(WorkClass.MOVE, () -> stepNames.add(name)).wakeTask();
        }
        runCycles(10, 0, 10 * LoopScheduler.MIN_STEP_NANOS);
        assertThat(stepNames).hasSize(100).doesNotHaveDuplicates();
    }

    @Test
    void movesAQueuedTaskToItsNewClass() {
        createNamedTask("move").wakeTask();
        LoopScheduler.Task cutover = createNamedTask("cutover");
        cutover.wakeTask();
        cutover.wakeTask();
        cutover.setWorkClass(WorkClass.REQUEST_BLOCKING);
        scheduler.runSlice(CYCLE_NANOS);
        assertThat(stepNames).containsExactly("cutover", "move");
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return 0;
    }

    private LoopScheduler.Task createNamedTask(String name) {
        return scheduler.createTask(WorkClass.MOVE, () -> {
            stepNames.add(name);
            return false;
        });
    }

    private void startEndlessTask(WorkClass workClass, long stepNanos) {
        LoopScheduler.Step step = () -> {
            nowNanos += stepNanos;
            usedNanos.merge(workClass, stepNanos, Long::sum);
            return true;
        };
        scheduler.createTask(workClass, step).wakeTask();
    }

    private void runCycles(int cycleCount, long requestNanos, long spareNanos) {
        for (int index = 0; index < cycleCount; index++) {
            nowNanos += requestNanos;
            scheduler.runSlice(spareNanos);
        }
    }

    private double getShare(WorkClass workClass) {
        return (double) usedNanos.get(workClass) / nowNanos;
    }
}
