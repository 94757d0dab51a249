package io.domicile.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private final ConcurrencyLimit limit = new ConcurrencyLimit();

    @Test
    void risesToMaximumWhileTasksAreFast() {
        runIntervals(12, 0);
        assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MAX_LIMIT);
    }

    @Test
    void oneSlowTaskPerIntervalOutweighsAllFastOnes() {
        runIntervals(12, 0);
        runIntervals(1, 1);
        assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MAX_LIMIT / 2);
        runIntervals(10, 1);
        assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MIN_LIMIT);
    }

    @Test
    void doesNotRiseWhileNoTaskFinishes() {
        limit.adjustLimit();
        assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MIN_LIMIT);
    }

    private void runIntervals(int intervalCount, int slowTaskCount) {
        for (int interval = 0; interval < intervalCount; interval++) {
            for (int task = 0; task < 5_000; task++) {
                limit.recordTask(TimeUnit.MILLISECONDS.toNanos(task < slowTaskCount ? 2_000 : 20));
            }
            limit.adjustLimit();
        }
    }
}
