package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SharingPolicyTest {
    private static final long SAMPLES_PER_SECOND = TimeUnit.SECONDS.toNanos(1) / SharingPolicy.SAMPLE_NANOS;

    private SharingPolicy policy = new SharingPolicy(4, 0);
    private long nowNanos;
    private long requestCount;
    private long sectionCount;

    /** The share of the frames that arrive as sections while the shard requests them. */
    private int sectionPercent = 100;

    @Test
    void continuesAfterSharingHasLoweredTheFrameRateAndTheUtilization() {
        assertThat(runSamples(2, 16_000, 10_000, 40)).containsExactly(0, 1_000);
        assertThat(runSamples(20, 16_000, 1_000, 10)).containsOnly(1_000);
        assertThat(policy.isSharing()).isTrue();
    }

    @Test
    void neverStartsWithFewFramesLargeFramesOrSpareTime() {
        assertThat(runSamples(5, 2_000, 2_000, 100)).containsOnly(0);
        assertThat(runSamples(5, 100_000, 10_000, 100)).containsOnly(0);
        assertThat(runSamples(5, 16_000, 10_000, 20)).containsOnly(0);
    }

    @Test
    void neverStartsWithOneShard() {
        policy = new SharingPolicy(1, 0);

        assertThat(runSamples(5, 16_000, 10_000, 50)).containsOnly(0);
    }

    @Test
    void endsWhenTheRequestRateFallsForTwoSamples() {
        runSamples(10, 16_000, 10_000, 40);

        assertThat(runSamples(2, 8_000, 4_000, 40)).containsExactly(1_000, 0);
        assertThat(policy.isSharing()).isFalse();
    }

    @Test
    void lengthensTheIntervalAndTheCyclesWhileTheUtilizationStaysHigh() {
        assertThat(runSamples(10, 16_000, 10_000, 50)).endsWith(2_000);
        assertThat(runSamples(5, 16_000, 4_000, 40)).containsOnly(2_000);
        assertThat(policy.hasLongCycles()).isTrue();

        assertThat(runSamples(1, 16_000, 4_000, 30)).containsExactly(1_000);
        assertThat(policy.hasLongCycles()).isFalse();
    }

    @Test
    void keepsTheLatencyOfTheShardIfMostClientsDecline() {
        sectionPercent = 30;

        assertThat(runSamples(20, 16_000, 10_000, 90)).endsWith(1_000);
        assertThat(policy.isSharing()).isFalse();
    }

    /** Returns the interval after each sample. */
    private List<Integer> runSamples(int sampleCount, int requestRate, int frameRate, int utilizationPercent) {
        List<Integer> intervals = new ArrayList<>();
        while (intervals.size() < sampleCount) {
            long frameCount = frameRate / SAMPLES_PER_SECOND;
            for (long count = 0; count < frameCount; count++) {
                policy.countFrame();
            }
            nowNanos += SharingPolicy.SAMPLE_NANOS;
            requestCount += requestRate / SAMPLES_PER_SECOND;
            sectionCount += policy.getIntervalMicros() > 0 ? frameCount * sectionPercent / 100 : 0;
            policy.updateSharing(nowNanos, requestCount, sectionCount, utilizationPercent);
            intervals.add(policy.getIntervalMicros());
        }
        return intervals;
    }
}
