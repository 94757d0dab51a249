package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrameIntervalPolicyTest {
    private final FrameIntervalPolicy policy = new FrameIntervalPolicy(0);
    private long nowNanos;

    @Test
    void growsWithManyFramesUpToALimitThatDependsOnUtilization() {
        assertThat(runSamples(3, 20_000, 60)).containsExactly(500, 1_000, 1_000);
        assertThat(runSamples(3, 20_000, 100)).containsExactly(1_500, 2_000, 2_000);
    }

    @Test
    void delaysNothingWithFewFramesOrSpareTime() {
        assertThat(runSamples(3, 8_000, 100)).containsOnly(0);
        assertThat(runSamples(3, 50_000, 45)).containsOnly(0);
    }

    @Test
    void shrinksOnceTheFramesAreFewOrTheLoadEnds() {
        runSamples(4, 20_000, 100);

        assertThat(runSamples(2, 8_000, 100)).containsExactly(2_000, 2_000);
        assertThat(runSamples(2, 4_000, 100)).containsExactly(1_500, 1_000);
        assertThat(runSamples(1, 20_000, 30)).containsExactly(0);
    }

    private List<Integer> runSamples(int sampleCount, int framesPerSecond, int utilizationPercent) {
        long frameCount = framesPerSecond * FrameIntervalPolicy.SAMPLE_NANOS / TimeUnit.SECONDS.toNanos(1);
        return IntStream.range(0, sampleCount)
                .mapToObj(_ -> {
                    for (long count = 0; count < frameCount; count++) {
                        policy.countFrame();
                    }
                    nowNanos += FrameIntervalPolicy.SAMPLE_NANOS;
                    return policy.updateInterval(nowNanos, utilizationPercent);
                })
                .toList();
    }
}
