package io.domicile.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.server.NodeConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CpuLayoutTest {
    private static final List<Integer> CPUS = IntStream.range(10, 30).boxed().toList();

    @Test
    void givesEachShardOneCpuAndDividesTheRest() {
        CpuLayout layout = new CpuLayout(CPUS, 6, 2);

        assertThat(layout.getNodeCpus(0)).isEqualTo(new NodeConfig.Cpus(List.of(10, 11), List.of(22, 23)));
        assertThat(layout.getNodeCpus(5)).isEqualTo(new NodeConfig.Cpus(List.of(20, 21), List.of(22, 23)));
        assertThat(layout.formatSharedCpus()).isEqualTo("24,25,26,27,28,29");
    }

    @Test
    void refusesTooFewCpus() {
        assertThatThrownBy(() -> new CpuLayout(CPUS, 15, 1))
                .hasMessage("--pin-cpus needs 23 CPUs for 15 nodes with --shards 1, but has 20");
    }
}
