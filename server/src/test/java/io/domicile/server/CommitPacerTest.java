package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitPacerTest {
    private final List<Long> wakeTimes = new ArrayList<>();
    private final List<Long> commitDurations = new ArrayList<>();
    private long nowNanos;
    private final CommitPacer pacer = new CommitPacer(
            () -> wakeTimes.add(nowNanos), commitDurations::add, () -> nowNanos, nanos -> nowNanos += nanos);

    @Test
    void neverDelaysSmallCommits() {
        assertThat(runCommit(100, CommitPacer.MIN_RECORD_COUNT - 1, true)).isTrue();
        assertThat(runCommit(100, CommitPacer.MIN_RECORD_COUNT - 1, false)).isFalse();

        assertThat(nowNanos).isEqualTo(200);
        assertThat(wakeTimes).containsExactly(100L);
    }

    @Test
    void defersCommitAfterLargeOneAndWakesTheLoopFirst() {
        for (int count = 1; count <= 2; count++) {
            assertThat(runCommit(100, CommitPacer.MIN_RECORD_COUNT, false)).isTrue();
            assertThat(nowNanos).isEqualTo(count * CommitPacer.INTERVAL_NANOS);
        }
        assertThat(wakeTimes).containsExactly(100L, CommitPacer.INTERVAL_NANOS + 100);
    }

    @Test
    void addsNoDelayAfterSlowCommit() {
        assertThat(runCommit(2 * CommitPacer.INTERVAL_NANOS, CommitPacer.MIN_RECORD_COUNT, true))
                .isTrue();

        assertThat(nowNanos).isEqualTo(2 * CommitPacer.INTERVAL_NANOS);
        assertThat(commitDurations).containsExactly(nowNanos);
    }

    private boolean runCommit(long durationNanos, int recordCount, boolean hasPendingRecords) {
        pacer.beginCommit();
        nowNanos += durationNanos;
        return pacer.finishCommit(recordCount, hasPendingRecords);
    }
}
