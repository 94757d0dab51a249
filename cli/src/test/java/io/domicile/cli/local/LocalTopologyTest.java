package io.domicile.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalTopologyTest {
    @ParameterizedTest
    @CsvSource({"2, 1, 1, 6", "32, 1, 1, 6", "36, 1, 2, 12", "64, 1, 3, 18", "32, 2, 1, 6", "32, 5, 1, 10"})
    void dividesCpusAmongNodes(int cpuCount, int nodesPerRegion, int expectedShards, int expectedPartitions) {
        LocalOptions options = new LocalOptions(nodesPerRegion, 7100, true);
        Topology topology = LocalTopology.create(options, LocalTopology.computeDefaultShardCount(options, cpuCount));

        assertThat(topology.listNodes()).hasSize(9 * nodesPerRegion);
        assertThat(topology.shardCount()).isEqualTo(expectedShards);
        assertThat(topology.partitionCount()).isEqualTo(expectedPartitions);
    }

    @ParameterizedTest
    @CsvSource({
        "eu-1, eu-2, 4",
        "us-3, us-1, 10",
        "br-2, br-3, 20",
        "eu-3, us-1, 80",
        "br-1, us-2, 120",
        "eu-1, br-1, 150"
    })
    void emulatesRoundTrips(String firstRegion, String secondRegion, int expectedMillis) {
        Topology topology = LocalTopology.create(LocalOptions.DEFAULT, 2);

        assertThat(topology.getEmulatedRoundTripMillis(firstRegion, secondRegion))
                .isEqualTo(expectedMillis);
    }

    @Test
    void omitsDelaysOnRequest() {
        assertThat(LocalTopology.create(new LocalOptions(1, 7100, false), 2).emulatedDelays())
                .isEmpty();
    }

    @Test
    void dividesRecordedResourcesAmongNodes() {
        LocalSettings settings = new LocalSettings(1, LocalOptions.DEFAULT, "4-5", 2, 24 << 10, "", null);

        assertThat(settings.getStoreMemoryMib()).isEqualTo(409);
        assertThat(settings.createCommand("server", "--config", "node.json"))
                .containsSequence("taskset", "-c", "4-5")
                .contains("-Xms32m", "-Xmx955m", "-XX:ActiveProcessorCount=2");
    }
}
