package io.domicile.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CycleBudgetTest {
    private static final int BYTES_PER_BATCH = 1_000;

    private final CycleBudget budget = new CycleBudget(1_000 * BYTES_PER_BATCH);
    private long nowNanos;

    @Test
    void unusedBytesExpire() {
        runBatches(200);
        assertThat(budget.getAvailableBytes()).isEqualTo(BYTES_PER_BATCH);
    }

    @Test
    void laterBatchesPayForAnExcess() {
        runBatches(200);
        budget.consumeBytes(10 * BYTES_PER_BATCH);

        runBatches(9);
        assertThat(budget.getAvailableBytes()).isZero();
        runBatches(1);
        assertThat(budget.getAvailableBytes()).isEqualTo(BYTES_PER_BATCH);
    }

    private void runBatches(int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            nowNanos += 1_000_000;

            budget.refillBudget(nowNanos);
        }
    }
}
