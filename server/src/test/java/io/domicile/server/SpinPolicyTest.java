package io.domicile.server;

import static io.domicile.server.SpinPolicy.START_OPERATIONS_PER_SECOND;
import static io.domicile.server.SpinPolicy.STOP_OPERATIONS_PER_SECOND;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpinPolicyTest {
    private long nowNanos;
    private long waitNanos;
    private long operationCount;

    @Test
    void spinsOnlyUnderLoad() {
        SpinPolicy policy = new SpinPolicy(2, () -> waitNanos, nowNanos);

        assertThat(runSecond(policy, STOP_OPERATIONS_PER_SECOND, 0)).isFalse();
        assertThat(runSecond(policy, START_OPERATIONS_PER_SECOND, 0)).isTrue();
        assertThat(runSecond(policy, STOP_OPERATIONS_PER_SECOND, 0)).isTrue();
        assertThat(runSecond(policy, STOP_OPERATIONS_PER_SECOND - 1, 0)).isFalse();
    }

    @Test
    void stopsSpinningWhileOtherThreadsNeedTheCore() {
        SpinPolicy policy = new SpinPolicy(2, () -> waitNanos, nowNanos);

        assertThat(runSecond(policy, START_OPERATIONS_PER_SECOND, 10)).isTrue();
        assertThat(runSecond(policy, START_OPERATIONS_PER_SECOND, 50)).isTrue();
        assertThat(runSecond(policy, START_OPERATIONS_PER_SECOND, 200)).isFalse();
        assertThat(runSecond(policy, START_OPERATIONS_PER_SECOND, 50)).isFalse();
        assertThat(runSecond(policy, START_OPERATIONS_PER_SECOND, 10)).isTrue();
    }

    @Test
    void neverSpinsWithOneCorePerShard() {
        assertThat(runSecond(new SpinPolicy(1, () -> waitNanos, nowNanos), 10 * START_OPERATIONS_PER_SECOND, 0))
                .isFalse();
    }

    private boolean runSecond(SpinPolicy policy, long addedOperationCount, long waitMillis) {
        nowNanos += SECONDS.toNanos(1);
        waitNanos += MILLISECONDS.toNanos(waitMillis);
        operationCount += addedOperationCount;
        return policy.shouldSpin(nowNanos, operationCount);
    }
}
