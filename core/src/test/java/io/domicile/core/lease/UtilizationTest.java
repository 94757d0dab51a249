package io.domicile.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UtilizationTest {
    private final Utilization utilization = new Utilization();
    private long nowMillis;

    @Test
    void repeatedLateTicksAreSaturationButOnePauseIsNot() {
        utilization.setRunningPercent(40);

        recordTicks(10, 10);
        recordTicks(1, 300);
        assertThat(utilization.getPercent()).isEqualTo(40);
        recordTicks(10, 25);
        assertThat(utilization.getPercent()).isEqualTo(Utilization.SATURATED_PERCENT);
        recordTicks(8, 300);
        assertThat(utilization.getPercent()).isEqualTo(Utilization.SATURATED_PERCENT);
        recordTicks(25, 10);
        assertThat(utilization.getPercent()).isEqualTo(40);
    }

    private void recordTicks(int tickCount, long gapMillis) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowMillis += gapMillis;
            utilization.recordTick(nowMillis);
        }
    }
}
