package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitPacerTest {
    private final List<Long> wakeTimes = new ArrayList<>();
    private final List<Long> commitDurations = new ArrayList<>();
    private long nowNanos;
    private long flushIntervalNanos = Integer.MAX_VALUE;
    private final CommitPacer pacer =
            new CommitPacer(() -> wakeTimes.add(nowNanos), commitDurations::add, () -> nowNanos, this::parkThread);

    @Test
    void neverDelaysSmallCommits() {
        assertThat(runCommit(100, CommitPacer.MIN_RECORD_COUNT - 1, true)).isTrue();
        assertThat(runCommit(100, CommitPacer.MIN_RECORD_COUNT - 1, false)).isFalse();

        assertThat(nowNanos).isEqualTo(200);
        assertThat(wakeTimes).containsExactly(100L);
    }

    @Test
    void wakesTheLoopAndThenAwaitsFlushForTwoIntervals() {
        assertThat(runCommit(100, 1000, false)).isTrue();

        assertThat(nowNanos).isEqualTo(2 * CommitPacer.MAX_INTERVAL_NANOS);
        assertThat(wakeTimes).containsExactly(100L);
    }

    @Test
    void intervalIsProportionalToFewRecords() {
        runCommit(100, CommitPacer.MIN_RECORD_COUNT, true);

        assertThat(nowNanos).isEqualTo(2 * CommitPacer.MIN_RECORD_COUNT * CommitPacer.INTERVAL_NANOS_PER_RECORD);
    }

    @Test
    void startsCommitsAtFlushesAndKeepsTheMeanInterval() {
        flushIntervalNanos = CommitPacer.MAX_INTERVAL_NANOS * 7 / 10;
        for (int count = 1; count <= 20; count++) {
            runCommit(100, 1000, false);

            long dueNanos = count * CommitPacer.MAX_INTERVAL_NANOS;
            assertThat(nowNanos).isEqualTo(Math.ceilDiv(dueNanos, flushIntervalNanos) * flushIntervalNanos);
        }
    }

    @Test
    void addsNoDelayAfterSlowCommit() {
        assertThat(runCommit(2 * CommitPacer.MAX_INTERVAL_NANOS, CommitPacer.MIN_RECORD_COUNT, true))
                .isTrue();

        assertThat(nowNanos).isEqualTo(2 * CommitPacer.MAX_INTERVAL_NANOS);
        assertThat(commitDurations).containsExactly(nowNanos);
    }

    private void parkThread(long timeoutNanos) {
        long deadlineNanos = nowNanos + timeoutNanos;
        while (nowNanos + flushIntervalNanos < deadlineNanos) {
            nowNanos += flushIntervalNanos - nowNanos % flushIntervalNanos;
            if (pacer.unparkIfDue()) {
                return;
            }
        }
        nowNanos = deadlineNanos;
    }

    private boolean runCommit(long durationNanos, int recordCount, boolean hasPendingRecords) {
        pacer.beginCommit();
        nowNanos += durationNanos;
        return pacer.finishCommit(recordCount, hasPendingRecords);
    }
}
