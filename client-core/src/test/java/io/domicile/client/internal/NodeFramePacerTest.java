package io.domicile.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeFramePacerTest {
    private final NodeFramePacer pacer = new NodeFramePacer();

    @Test
    void delaysOnlyLaterFlushesToTheSameNode() {
        pacer.beginFlush();
        pacer.recordFrame(1, 0);
        assertThat(pacer.getDelayNanos(1, 1_000, 10)).isZero();

        pacer.beginFlush();

        assertThat(pacer.getDelayNanos(1, 1_000, 400)).isEqualTo(600);
        assertThat(pacer.getDelayNanos(1, 1_000, 1_001)).isZero();
        assertThat(pacer.getDelayNanos(2, 1_000, 400)).isZero();
    }
}
