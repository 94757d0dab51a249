package io.domicile.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CycleBudgetTest {
    private static final int BYTES_PER_BATCH = 1_000;

    private final CycleBudget budget = new CycleBudget(1_000 * BYTES_PER_BATCH, 5_000);
    private long nowNanos;
    private long requestCount;

    @Test
    void limitsOnlyWhileTheShardIsUnderLoad() {
        runBatches(200, 50);
        assertThat(budget.getAvailableBytes()).isEqualTo(BYTES_PER_BATCH);

        runBatches(200, 1);
        assertThat(budget.getAvailableBytes()).isGreaterThan(Integer.MAX_VALUE);
    }

    @Test
    void laterBatchesPayForAnExcess() {
        runBatches(200, 50);
        budget.consumeBytes(10 * BYTES_PER_BATCH);

        runBatches(9, 50);
        assertThat(budget.getAvailableBytes()).isZero();
        runBatches(1, 50);
        assertThat(budget.getAvailableBytes()).isEqualTo(BYTES_PER_BATCH);
    }

    private void runBatches(int batchCount, int requestsPerBatch) {
        for (int batch = 0; batch < batchCount; batch++) {
            nowNanos += 1_000_000;
            requestCount += requestsPerBatch;
            budget.refillBudget(nowNanos, requestCount);
        }
    }
}
