package io.domicile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollPacerTest {
    private static final long INTERVAL_NANOS = 500;
    private static final long START_NANOS = 10_000;

    private final PollPacer pacer = new PollPacer(INTERVAL_NANOS, 2 * INTERVAL_NANOS, 1.15);

    @Test
    void neverDelaysSingleConnection() {
        recordPolls(1);

        assertThat(pacer.getDelayNanos(START_NANOS)).isZero();
    }

    @Test
    void delaysBusyLoopForRestOfInterval() {
        recordPolls(2);

        assertThat(pacer.getDelayNanos(START_NANOS + 100)).isEqualTo(INTERVAL_NANOS - 100);
        assertThat(pacer.getDelayNanos(START_NANOS + INTERVAL_NANOS + 1)).isZero();
    }

    @Test
    void lengthensTheIntervalForManySocketsUpToItsMaximum() {
        recordPolls(20);

        assertThat(pacer.getDelayNanos(START_NANOS)).isEqualTo(2 * INTERVAL_NANOS);
    }

    @Test
    void ignoresEmptyPollsAndStopsDelayingOnceLoadEnds() {
        recordPolls(2);
        recordPolls(0);
        assertThat(pacer.getDelayNanos(START_NANOS)).isEqualTo(INTERVAL_NANOS);

        recordPolls(1);
        assertThat(pacer.getDelayNanos(START_NANOS)).isZero();
    }

    @Test
    void usesFixedIntervalWhileSpinning() {
        recordPolls(20);
        pacer.setSpinning(true);

        assertThat(pacer.getDelayNanos(START_NANOS + 100)).isEqualTo(PollPacer.SPINNING_INTERVAL_NANOS - 100);
    }

    private void recordPolls(int readyCount) {
        for (int index = 0; index < 100; index++) {
            pacer.recordPoll(START_NANOS, readyCount);
        }
    }
}
