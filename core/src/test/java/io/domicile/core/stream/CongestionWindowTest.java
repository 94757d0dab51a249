package io.domicile.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionWindowTest {
    private static final int BATCH_BYTES = 1_000;
    private static final int MAX_BYTES = 100 * BATCH_BYTES;

    private final CongestionWindow window = new CongestionWindow(BATCH_BYTES, BATCH_BYTES, MAX_BYTES);
    private long nowMillis;

    @Test
    void growsAgainAfterThePathHasBecomeLonger() {
        runRoundTrips(20, 0);
        runRoundTrips(150, 0);

        assertThat(window.getLimitBytes()).isEqualTo(MAX_BYTES);
    }

    @Test
    void doesNotTakeItsOwnQueueForTheLatencyOfThePath() {
        runRoundTrips(20, 10);

        assertThat(window.getLimitBytes()).isLessThanOrEqualTo(12 * BATCH_BYTES);
    }

    private void runRoundTrips(int pathMillis, int millisPerBatch) {
        for (int round = 0; round < 200; round++) {
            long sentMillis = nowMillis;
            long batchCount = window.getLimitBytes() / BATCH_BYTES;
            nowMillis += pathMillis + batchCount * millisPerBatch;
            for (int index = 0; index < batchCount; index++) {
                window.recordAcknowledgement(BATCH_BYTES, sentMillis, nowMillis);
            }
        }
    }
}
