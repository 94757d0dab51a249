package io.domicile.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Clock;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MedianClockTest implements Clock {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private long elapsedMillis;
    private long localErrorMillis;
    private final MedianClock clock = new MedianClock(new LocalClock(this, new SplittableRandom(1)), 0, 0);

    @Override
    public long getMonotonicNanos() {
        return elapsedMillis * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return START_MILLIS + elapsedMillis + localErrorMillis;
    }

    @ParameterizedTest
    @CsvSource({"9000,1,2,2", "1,9000,2,2", "2,1,9000,2", "-9000,1,2,1", "2,1,-9000,1"})
    void returnsTheMedianOfThreeRegions(long firstMillis, long secondMillis, long thirdMillis, long expectedMillis) {
        localErrorMillis = firstMillis;
        addSample(1, 1, secondMillis);
        assertThat(addSample(2, 2, thirdMillis)).isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"9000,0", "0,9000"})
    void startsWithTheSlowerOfTwoRegions(long localMillis, long peerMillis) {
        localErrorMillis = localMillis;
        assertThat(addSample(1, 1, peerMillis)).isZero();
    }

    @Test
    void ignoresOneFastNodeInEachOfTwoRegions() {
        addSample(1, 1, 0);
        addSample(2, 2, 0);
        addSample(3, 1, 9_000);
        assertThat(addSample(4, 2, 9_000)).isZero();
    }

    @Test
    void forgetsTheFastClockOfASilentRegion() {
        addSample(1, 1, 0);
        addSample(2, 2, 9_000);
        elapsedMillis += MedianClock.SAMPLE_LIFETIME_MILLIS;
        assertThat(addSample(1, 1, 9_000)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"-5000", "5000"})
    void givesReferenceToRestartedPeerThatReachesNoThirdRegion(long peerErrorMillis) {
        for (int count = 0; count < 30; count++) {
            elapsedMillis += 100;
            addSample(1, 1, peerErrorMillis);
            addSample(2, 2, 0);
        }
        long correctMillis = getWallMillis();
        long referenceMillis = clock.getSharedReferenceMillis();
        localErrorMillis = peerErrorMillis;
        MedianClock peerClock = new MedianClock(new LocalClock(this, new SplittableRandom(1)), 1, 1);

        peerClock.addPeerSample(0, 0, correctMillis, referenceMillis);

        assertThat(peerClock.isDecided()).isTrue();
        assertThat(peerClock.getWallMillis()).isEqualTo(correctMillis);
    }

    /** Each node's wall and monotonic clocks have the same rate, so its reference follows its own wall clock. */
    @ParameterizedTest
    @CsvSource({"8", "-8"})
    void boundsIncludeBothClocksIfTheyDriftApart(long driftMillisPerSample) {
        long errorMillis = 0;
        for (int count = 0; count < 500; count++) {
            elapsedMillis += 100;
            errorMillis += driftMillisPerSample;
            addSampleWithReference(1, 1, errorMillis);
        }

        assertThat(clock.isDecided()).isFalse();
        assertThat(clock.getLowerWallMillis()).isEqualTo(getWallMillis() + Math.min(0, errorMillis));
        assertThat(clock.getUpperWallMillis()).isEqualTo(getWallMillis() + Math.max(0, errorMillis));
    }

    @Test
    void staysUndecidedWhileReferencesOfPeersConflict() {
        addSampleWithReference(1, 1, -9_000);
        for (int count = 0; count < 30; count++) {
            elapsedMillis += 100;
            addSampleWithReference(2, 0, 0);
            assertThat(clock.isDecided()).isFalse();
            addSampleWithReference(1, 1, -9_000);
            assertThat(clock.isDecided()).isFalse();
        }

        addSampleWithReference(1, 1, 0);
        assertThat(clock.isDecided()).isTrue();
    }

    private void addSampleWithReference(int nodeId, int region, long errorMillis) {
        long wallMillis = START_MILLIS + elapsedMillis + errorMillis;
        clock.addPeerSample(nodeId, region, wallMillis, wallMillis);
    }

    /** Returns the error of the median afterwards. */
    private long addSample(int nodeId, int region, long errorMillis) {
        clock.addPeerSample(nodeId, region, START_MILLIS + elapsedMillis + errorMillis, 0);
        return clock.getWallMillis() - START_MILLIS - elapsedMillis;
    }
}
