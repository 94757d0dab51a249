package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CpuPinnerTest {
    private final BitSet processCpus = CpuPinner.getAffinity();
    private final int firstCpu = processCpus.nextSetBit(0);
    private final int lastCpu = processCpus.length() - 1;

    @Test
    @Timeout(60)
    void pinsLoopAndCommitThreadButNotTheThreadsThatTheyStart() throws Exception {
        assumeTrue(firstCpu != lastCpu, "needs two CPUs");
        try (CpuPinner pinner = new CpuPinner(new NodeConfig.Cpus(List.of(firstCpu), List.of(lastCpu)))) {
            pinner.start(1);

            assertThat(callOnNewThread(() -> getCpusAfterScan(() -> pinner.pinShardThread(0))))
                    .containsExactly(firstCpu);
            assertThat(callOnNewThread(() -> getCpusAfterScan(pinner::pinCommitThread)))
                    .containsExactly(lastCpu);
            assertThat(CpuPinner.getAffinity()).isEqualTo(processCpus);
        }
    }

    @Test
    void refusesCpusThatDoNotFitTheNode() {
        try (CpuPinner pinner =
                new CpuPinner(new NodeConfig.Cpus(List.of(firstCpu), List.of(CpuPinner.MAX_CPU_COUNT - 1)))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> pinner.start(2))
                    .withMessageContaining("2 shards");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> pinner.start(1))
                    .withMessageContaining("CPU 1023");
        }
        assertThat(CpuPinner.getAffinity()).isEqualTo(processCpus);
        assertThatIllegalArgumentException().isThrownBy(() -> new NodeConfig.Cpus(List.of(1), List.of(1)));
        assertThatIllegalArgumentException().isThrownBy(() -> new NodeConfig.Cpus(List.of(-1), List.of(1)));
        assertThatIllegalArgumentException().isThrownBy(() -> new NodeConfig.Cpus(List.of(1), List.of()));
    }

    /** Returns the CPUs of the calling thread once a thread that it starts after {@code pinning} has those of the process. */
    private List<Integer> getCpusAfterScan(Runnable pinning) throws Exception {
        pinning.run();
        callOnNewThread(() -> {
            while (!CpuPinner.getAffinity().equals(processCpus)) {
                Thread.sleep(10);
            }
            return null;
        });
        return CpuPinner.getAffinity().stream().boxed().toList();
    }

    private static <T> T callOnNewThread(Callable<T> callable) throws Exception {
        FutureTask<T> task = new FutureTask<>(callable);
        Thread.ofPlatform().daemon().start(task);
        return task.get();
    }
}
