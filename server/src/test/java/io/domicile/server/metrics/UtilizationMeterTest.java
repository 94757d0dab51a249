package io.domicile.server.metrics;

import static io.domicile.server.metrics.UtilizationMeter.SAMPLE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UtilizationMeterTest {
    private long cpuNanos;
    private long waitNanos;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "idle, 2, 0, 1, 2",
        "sleeps between cycles, 45, 0, 30, 45",
        "spins between cycles, 100, 0, 30, 50",
        "waits for a core, 30, 30, 20, 60",
        "waits for a core in background work, 60, 40, 10, 50",
        "saturated on half of a core, 50, 50, 80, 100",
        "saturated while the host steals half of the core, 50, 0, 80, 100"
    })
    void countsCoreWaitAndStealButNotSpinning(
            String description, int runningPercent, int waitPercent, int workPercent, int expectedPercent) {
        UtilizationMeter meter = new UtilizationMeter(() -> cpuNanos, () -> waitNanos, 0);
        int percent = 0;
        for (int sampleCount = 1; sampleCount <= 2; sampleCount++) {
            cpuNanos += SAMPLE_NANOS * runningPercent / 100;
            waitNanos += SAMPLE_NANOS * waitPercent / 100;
            meter.recordWork(SAMPLE_NANOS * workPercent / 100);
            percent = meter.samplePercent(sampleCount * SAMPLE_NANOS);
        }

        assertThat(percent).as(description).isEqualTo(expectedPercent);
    }
}
