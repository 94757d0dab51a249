package io.domicile.client.internal;

import static io.domicile.client.internal.ScriptedCluster.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ResponseFrame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FrameIntervalTest {
    private final ScriptedCluster cluster = new ScriptedCluster(new ClientSettings(5_000, 10_000, 1 << 20, 16));

    @BeforeEach
    void requestInterval() {
        cluster.runCall(createRead(1));
        cluster.advanceMillis(10);
        receiveInterval(2_000);
        cluster.attempts.clear();
    }

    @Test
    void neverDelaysACallerThatWaitsForEachAnswer() {
        for (int count = 0; count < 3; count++) {
            assertThat(cluster.runCall(createRead(1)).hasSucceeded()).isTrue();
        }
        assertThat(cluster.core.getFlushDelayNanos()).isZero();
    }

    @Test
    void delaysCallsWhileAnAttemptIsInFlight() {
        submitUnansweredReads(3);
        assertThat(cluster.attempts).hasSize(1);
        assertThat(cluster.core.getFlushDelayNanos()).isEqualTo(2_000_000);

        cluster.advanceMillis(10);

        assertThat(cluster.attempts).hasSize(3);
        assertThat(cluster.core.getFlushDelayNanos()).isZero();
    }

    @Test
    void sendsSixteenCallsAtOnce() {
        submitUnansweredReads(17);

        assertThat(cluster.attempts).hasSize(17);
    }

    @Test
    void sendsAtOnceAfterTheShardHasLiftedTheInterval() {
        submitUnansweredReads(3);

        receiveInterval(0);

        assertThat(cluster.attempts).hasSize(3);
    }

    private void submitUnansweredReads(int callCount) {
        cluster.script = attempt -> null;
        for (int count = 0; count < callCount; count++) {
            cluster.runCall(createRead(1));
        }
    }

    private void receiveInterval(int intervalMicros) {
        ResponseFrame frame = ResponseFrame.newBuilder()
                .setFrameIntervalMicros(intervalMicros)
                .build();
        cluster.core.receiveFrame(new ShardAddress(0, 0), new Slice().wrap(frame.toByteArray()));
        cluster.deliverEvents();
    }
}
