package io.domicile.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SharingTrialTest {
    private final SharingTrial trial = new SharingTrial(new Random(1), 0);
    private long nowNanos;

    @Test
    void sharesMostFramesIfTheCallRateStays() {
        assertThat(measureSharedPercent(60_000, 10, 10)).isGreaterThan(95);
    }

    @Test
    void sharesFewFramesWhileThatLowersTheCallRate() {
        assertThat(measureSharedPercent(60_000, 10, 7)).isLessThan(5);

        measureSharedPercent(13_000, 10, 10);
        assertThat(measureSharedPercent(60_000, 10, 10)).isGreaterThan(95);
    }

    @Test
    void repeatsATrialDuringWhichTheCallersPaused() {
        measureSharedPercent(200, 10, 10);
        measureSharedPercent(200, 0, 0);

        assertThat(measureSharedPercent(4_000, 10, 10)).isGreaterThan(90);
    }

    private int measureSharedPercent(int durationMillis, int directCallsPerMilli, int sharedCallsPerMilli) {
        int sharedMillis = 0;
        for (int millis = 0; millis < durationMillis; millis++) {
            boolean isShared = trial.shouldShare(nowNanos);
            for (int count = isShared ? sharedCallsPerMilli : directCallsPerMilli; count > 0; count--) {
                trial.countCall();
            }
            sharedMillis += isShared ? 1 : 0;
            nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
        }
        return 100 * sharedMillis / durationMillis;
    }
}
