package io.domicile.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Response.ResultCase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WarmUpTest {
    @Test
    void compilersAreBusyUntilASampleShowsLessThanHalfACore() {
        long[] compilationMillis = {9_000};
        CompilerMonitor monitor = new CompilerMonitor(() -> compilationMillis[0], 0);
        assertThat(monitor.checkBusy(499)).isTrue();

        compilationMillis[0] += 499;
        assertThat(monitor.checkBusy(1_000)).isFalse();

        compilationMillis[0] += 250;
        assertThat(monitor.checkBusy(1_500)).isTrue();
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void servesMostRequestsThroughATakeoverAndAFailback() {
        try (WarmUp warmUp = new WarmUp()) {
            while (warmUp.getResultCount(ResultCase.TRANSACTION) < 5_000) {
                warmUp.runCycle();
            }
            long electionCount = warmUp.sumCounter("elections_won");
            long handoverCount = warmUp.sumCounter("handovers_won");

            while (warmUp.sumCounter("elections_won") == electionCount
                    || warmUp.sumCounter("handovers_won") == handoverCount) {
                warmUp.runCycle();
            }

            assertThat(warmUp.getResultCount(ResultCase.TRANSACTION))
                    .isGreaterThan(2 * warmUp.getResultCount(ResultCase.FAILURE));
            assertThat(warmUp.getResultCount(ResultCase.SCAN)).isGreaterThan(500);
            assertThat(warmUp.sumCounter("entries_applied")).isGreaterThan(3_000);
        }
    }
}
