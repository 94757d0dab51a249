package io.domicile.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.ShardStatus;
import org.junit.jupiter.api.Test;

class ShardMeterTest {
    private long cpuNanos;
    private final ShardMeter meter = new ShardMeter(() -> cpuNanos);

    @Test
    void dividesCpuTimeBetweenReadsWritesAndCycles() {
        int cycleCount = 10 * ShardMeter.SAMPLE_INTERVAL;
        for (int cycle = 0; cycle < cycleCount; cycle++) {
            meter.beginPhase();
            cpuNanos += 400;
            meter.endRequests(800);
            cpuNanos += 50;
            meter.endReplication();
            cpuNanos += 7;
            meter.endCycle();
        }
        meter.recordCommit(1_200_000);

        ShardCosts costs = meter.computeCosts(ShardStatus.newBuilder()
                .putCounters("requests", 6)
                .putCounters("writes_executed", 1)
                .putCounters("write_execution_nanos", 200L * cycleCount));

        assertThat(costs.getReadCount()).isEqualTo(5);
        assertThat(costs.getReadCpuNanos()).isEqualTo(300 * cycleCount);
        assertThat(costs.getWriteCpuNanos()).isEqualTo(150 * cycleCount);
        assertThat(costs.getTotalCpuNanos()).isEqualTo(457 * cycleCount);
        assertThat(costs.getCommitBoundsMicros(costs.getCommitCountsList().indexOf(1L)))
                .isEqualTo(1_500);
    }
}
