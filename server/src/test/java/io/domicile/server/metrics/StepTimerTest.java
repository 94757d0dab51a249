package io.domicile.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.ShardStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StepTimerTest {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final List<String> logLines = new ArrayList<>();
    private long wallNanos;
    private long cpuNanos;
    private int cpuReadingCount;
    private final StepTimer timer = new StepTimer(() -> wallNanos, this::readCpuClock, logLines::add);

    @Test
    void exportsWallAndCpuTimeOfPreemptedStep() {
        runStep("tick", 40 * NANOS_PER_MILLI, 2 * NANOS_PER_MILLI);
        assertThat(renderMetrics())
                .contains(
                        "domicile_shard_step_duration_seconds_bucket{shard=\"0\",le=\"0.02\"} 0",
                        "domicile_shard_step_duration_seconds_bucket{shard=\"0\",le=\"0.05\"} 1",
                        "domicile_shard_step_cpu_seconds_bucket{shard=\"0\",le=\"0.0015\"} 0",
                        "domicile_shard_step_cpu_seconds_bucket{shard=\"0\",le=\"0.002\"} 1");
        assertThat(logLines).isEmpty();
    }

    @Test
    void shortStepsShareReadingsOfCpuClock() {
        for (int index = 0; index < 1_000; index++) {
            runStep("flush", 10_000, 10_000);
        }
        assertThat(cpuReadingCount).isEqualTo(1 + 10 * NANOS_PER_MILLI / StepTimer.CPU_SAMPLE_INTERVAL_NANOS);
        assertThat(renderMetrics()).contains("domicile_shard_step_cpu_seconds_bucket{shard=\"0\",le=\"1.0E-4\"} 1000");
    }

    @Test
    void logsLongestStepsOncePerInterval() {
        runStep("tick", 11 * NANOS_PER_MILLI, 10 * NANOS_PER_MILLI);
        runStep("Merge", 31 * NANOS_PER_MILLI, 30 * NANOS_PER_MILLI);
        runStep("requests", 400 * NANOS_PER_MILLI, NANOS_PER_MILLI);
        runStep("flush", 12 * NANOS_PER_MILLI, 12 * NANOS_PER_MILLI);
        assertThat(logLines).hasSize(1);
        for (int index = 0; index < 2; index++) {
            wallNanos += StepTimer.LOG_INTERVAL_NANOS;
            runStep("tick", 1_000, 1_000);
        }
        assertThat(logLines)
                .hasSize(2)
                .endsWith(
                        "Slow steps of the loop: 3; longest: requests (400 ms, CPU 1 ms); most CPU time: Merge (31 ms, CPU 30 ms)");
    }

    @Test
    void countsCpuTimeBetweenStepsButNotBeforeFirst() {
        for (int index = 0; index < 2; index++) {
            wallNanos += 500 * NANOS_PER_MILLI;
            cpuNanos += (30 - 10 * index) * NANOS_PER_MILLI;
            runStep("tick", 1_000, 1_000);
        }
        assertThat(logLines).singleElement().asString().contains("longest: sockets (20 ms, CPU 20 ms)");
    }

    @Test
    void countsEachPollBetweenStepsSeparately() {
        runStep("tick", 1_000, 1_000);
        for (int index = 0; index < 200; index++) {
            wallNanos += 100_000;
            cpuNanos += 100_000;
            timer.beginStep();
        }
        runStep("tick", 1_000, 1_000);
        assertThat(renderMetrics()).contains("domicile_shard_step_cpu_seconds_bucket{shard=\"0\",le=\"+Inf\"} 2");
    }

    @Test
    void exportsNameOfLatestStepInEachCpuBucket() {
        runStep("tick", 1_000, 1_000);
        runStep("Merge", 12 * NANOS_PER_MILLI, 12 * NANOS_PER_MILLI);
        runStep("flush", 40 * NANOS_PER_MILLI, 15 * NANOS_PER_MILLI);
        ShardCosts.Builder costs = ShardCosts.newBuilder();
        timer.addHistograms(costs);
        assertThat(costs.getLastStepNames(costs.getStepBoundsMicrosList().indexOf(20_000L)))
                .isEqualTo("flush");
    }

    private long readCpuClock() {
        cpuReadingCount++;
        return cpuNanos;
    }

    private void runStep(String name, long stepWallNanos, long stepCpuNanos) {
        timer.beginStep();
        wallNanos += stepWallNanos;
        cpuNanos += stepCpuNanos;
        assertThat(timer.endStep(name)).isEqualTo(stepWallNanos);
    }

    private List<String> renderMetrics() {
        ShardCosts.Builder costs = ShardCosts.newBuilder();
        timer.addHistograms(costs);
        ShardStatus status = ShardStatus.newBuilder().setCosts(costs).build();
        return new String(new NodeMetrics(0).renderText(List.of(Optional.of(status))), StandardCharsets.UTF_8)
                .lines()
                .toList();
    }
}
