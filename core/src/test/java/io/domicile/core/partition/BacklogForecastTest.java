package io.domicile.core.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class BacklogForecastTest {
    @Test
    void followsTheWriteRateAndIgnoresCatchUp() {
        BacklogForecast forecast = new BacklogForecast();
        forecast.addSample(0, 0, false);
        long caughtUpBytes = 1L << 40;
        for (long nowMillis = 50; nowMillis <= 120_000; nowMillis += 50) {
            forecast.addSample(nowMillis, caughtUpBytes + 1_000 * nowMillis, true);
        }
        assertThat(forecast.getBacklogBytes()).isCloseTo(75_000_000, withinPercentage(1));
    }
}
