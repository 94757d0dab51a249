package io.domicile.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Response.ResultCase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WarmUpTest {
    @Test
    void lowersThePriorityOfOnlyTheNamedThread() throws Exception {
        int initialNiceValue = readNiceValue();
        FutureTask<Integer> task = new FutureTask<>(() -> {
            ThreadPriorities.lowerPriorities(Set.of("low-priority"));
            return readNiceValue();
        });
        Thread.ofPlatform().name("low-priority").start(task);

        assertThat(task.get()).isGreaterThanOrEqualTo(ThreadPriorities.NICE_VALUE);
        assertThat(readNiceValue()).isEqualTo(initialNiceValue);
    }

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
            IntStream.range(0, WarmUp.CYCLES_PER_ROUND / 3).forEach(_ -> warmUp.runCycle());
            long electionCount = warmUp.sumCounter("elections_won");
            IntStream.range(0, WarmUp.CYCLES_PER_ROUND / 3).forEach(_ -> warmUp.runCycle());
            long handoverCount = warmUp.sumCounter("handovers_won");
            IntStream.range(0, WarmUp.CYCLES_PER_ROUND / 3).forEach(_ -> warmUp.runCycle());

            assertThat(warmUp.sumCounter("elections_won")).isGreaterThan(electionCount);
            assertThat(warmUp.sumCounter("handovers_won")).isGreaterThan(handoverCount);
            assertThat(warmUp.getResultCount(ResultCase.TRANSACTION))
                    .isGreaterThan(2 * warmUp.getResultCount(ResultCase.FAILURE));
            assertThat(warmUp.getResultCount(ResultCase.SCAN)).isGreaterThan(500);
            assertThat(warmUp.sumCounter("entries_applied")).isGreaterThan(3_000);
            assertThat(warmUp.sumCounter("backlog_entries_read")).isGreaterThan(100);
            assertThat(warmUp.sumCounter("scrub_customers_compared")).isPositive();
            assertThat(warmUp.getResultCount(ResultCase.TOPOLOGY_JSON)).isOne();
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void rebuildsANodeThatHasLostItsDiskAndMovesAReplica() {
        try (WarmUp warmUp = new WarmUp()) {
            warmUp.runRebuild();

            assertThat(warmUp.sumCounter("merges_finished")).isPositive();
            assertThat(warmUp.sumCounter("extent_copies_received")).isGreaterThan(200);

            long checkpointCount = warmUp.sumCounter("checkpoints");
            warmUp.runReplicaMove();

            assertThat(warmUp.sumCounter("replicas_dropped")).isOne();
            assertThat(warmUp.sumCounter("checkpoints")).isGreaterThan(checkpointCount);
        }
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')')).split(" ", -1)[17]);
    }
}
