package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.ShardCosts;
import io.domicile.server.metrics.WriteStage;
import io.domicile.server.metrics.WriteStageTimer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CommitPacerTest {
    private final List<Long> endTimes = new ArrayList<>();
    private final List<Long> commitDurations = new ArrayList<>();
    private long nowNanos;
    private long flushIntervalNanos = Integer.MAX_VALUE;
    private final WriteStageTimer stageTimer = new WriteStageTimer();
    private final CommitPacer pacer =
            new CommitPacer(() -> {}, commitDurations::add, stageTimer, () -> nowNanos, this::parkThread);

    /** The delay of the records that each flush publishes, or null if it publishes none. */
    private Integer flushedDelayMillis;

    @Test
    void neverDelaysSmallCommits() {
        runCommit(100, CommitPacer.MIN_RECORD_COUNT - 1);
        runCommit(100, CommitPacer.MIN_RECORD_COUNT - 1);

        assertThat(endTimes).containsExactly(100L, 200L);
    }

    @Test
    void awaitsFlushForTwoIntervals() {
        runCommit(100, 1000);
        runCommit(0, 1);

        assertThat(endTimes).containsExactly(100L, 2 * CommitPacer.MAX_INTERVAL_NANOS);
    }

    @Test
    void intervalIsProportionalToFewRecords() {
        runCommit(100, CommitPacer.MIN_RECORD_COUNT);
        runCommit(0, 1);

        assertThat(nowNanos).isEqualTo(2 * CommitPacer.MIN_RECORD_COUNT * CommitPacer.INTERVAL_NANOS_PER_RECORD);
    }

    @Test
    void startsCommitsAtFlushesAndKeepsTheMeanInterval() {
        flushIntervalNanos = CommitPacer.MAX_INTERVAL_NANOS * 7 / 10;
        for (int count = 0; count <= 20; count++) {
            runCommit(100, 1000);

            long dueNanos = count * CommitPacer.MAX_INTERVAL_NANOS;
            assertThat(nowNanos - 100).isEqualTo(Math.ceilDiv(dueNanos, flushIntervalNanos) * flushIntervalNanos);
        }
    }

    @Test
    void addsNoDelayAfterSlowCommit() {
        runCommit(2 * CommitPacer.MAX_INTERVAL_NANOS, CommitPacer.MIN_RECORD_COUNT);
        runCommit(0, 1);

        assertThat(nowNanos).isEqualTo(2 * CommitPacer.MAX_INTERVAL_NANOS);
        assertThat(commitDurations).containsExactly(nowNanos, 0L);
    }

    @Test
    void commitsAtTheEndOfTheFirstDelay() {
        flushIntervalNanos = 700_000;
        flushedDelayMillis = 3;
        pacer.requestCommit(3);
        pacer.awaitCommit();

        assertThat(nowNanos).isEqualTo(TimeUnit.MILLISECONDS.toNanos(3));
    }

    @Test
    void recordsWithShorterDelayShortenTheTimeout() {
        flushIntervalNanos = 1_500_000;
        flushedDelayMillis = 1;
        pacer.requestCommit(5);
        pacer.awaitCommit();

        assertThat(nowNanos).isEqualTo(2_500_000);
    }

    @Test
    void recordsWithoutDelayEndTheWait() {
        flushIntervalNanos = 700_000;
        flushedDelayMillis = 0;
        pacer.requestCommit(5);
        pacer.awaitCommit();
        assertThat(nowNanos).isEqualTo(flushIntervalNanos);

        pacer.awaitCommit();
        assertThat(nowNanos).isEqualTo(2 * flushIntervalNanos);
    }

    @Test
    void stopsWaitingIfNoRecordsArrive() {
        flushIntervalNanos = 700_000;
        pacer.awaitCommit();

        assertThat(nowNanos).isEqualTo(CommitPacer.IDLE_TIMEOUT_NANOS);
    }

    @Test
    void timesEachStageOfTheCommittedRecords() {
        pacer.requestCommit(2);
        nowNanos = 6_000_000;
        pacer.awaitCommit();
        pacer.beginCommit();
        nowNanos += 200_000;
        pacer.beginSync();
        nowNanos += 20_000_000;
        pacer.finishCommit(7);
        nowNanos += 400_000;
        pacer.notifyFlush();
        pacer.notifyFlush();

        WriteStageTimer expected = new WriteStageTimer();
        expected.recordStage(WriteStage.LOG_WAIT, 4_000_000, 7);
        expected.recordStage(WriteStage.LOG_WRITE, 200_000, 7);
        expected.recordStage(WriteStage.LOG_SYNC, 20_000_000, 7);
        expected.recordStage(WriteStage.LOG_NOTIFICATION, 400_000, 1);
        assertThat(getHistograms(stageTimer)).isEqualTo(getHistograms(expected));
        assertThat(getHistograms(stageTimer).getWriteStages(1).getCountsList()).containsOnlyOnce(7L);
    }

    private static ShardCosts getHistograms(WriteStageTimer timer) {
        ShardCosts.Builder costs = ShardCosts.newBuilder();
        timer.addHistograms(costs);
        return costs.build();
    }

    private void parkThread(long timeoutNanos) {
        long deadlineNanos = nowNanos + timeoutNanos;
        while (nowNanos + flushIntervalNanos - nowNanos % flushIntervalNanos < deadlineNanos) {
            nowNanos += flushIntervalNanos - nowNanos % flushIntervalNanos;
            if (flushedDelayMillis != null) {
                pacer.requestCommit(flushedDelayMillis);
            }
            if (pacer.unparkIfDue()) {
                return;
            }
        }
        nowNanos = deadlineNanos;
    }

    private void runCommit(long durationNanos, int recordCount) {
        pacer.requestCommit(0);
        pacer.awaitCommit();
        pacer.beginCommit();
        nowNanos += durationNanos;
        endTimes.add(nowNanos);
        assertThat(pacer.finishCommit(recordCount)).isTrue();
    }
}
