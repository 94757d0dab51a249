package io.domicile.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyTest {
    private static final List<Topology.Region> REGIONS = IntStream.range(0, Topology.REGION_COUNT)
            .mapToObj(index -> new Topology.Region(
                    "eu-" + index, List.of(new Topology.Node(index, "node-" + index, "localhost", 1, 2, 3))))
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 48, 1000})
    void partitionsCoverEveryDigestOnce(int partitionCount) {
        Topology topology = createTopology(partitionCount, new Topology.Jurisdiction("eu", REGIONS));
        Digest expectedFirst = Digest.MIN;
        for (int partition = 0; partition <= topology.getCatalogPartition(); partition++) {
            assertThat(topology.getFirstDigest(partition)).isEqualTo(expectedFirst);
            assertThat(topology.getPartition(expectedFirst)).isEqualTo(partition);
            assertThat(topology.getPartition(topology.getLastDigest(partition))).isEqualTo(partition);
            expectedFirst = topology.getLastDigest(partition).getSuccessor();
        }
        assertThat(expectedFirst).isEqualTo(Digest.MIN);
    }

    @Test
    void replicaOutsideItsRegionIsRefused() {
        List<Topology.Replica> replicas =
                List.of(new Topology.Replica(1, 0, 0), new Topology.Replica(2, 2, 1), new Topology.Replica(3, 1, 2));

        assertThatThrownBy(() -> createTopology(
                        1, new Topology.Jurisdiction("eu", REGIONS, 1, Collections.nCopies(2, replicas))))
                .hasMessageContaining("outside its region");
    }

    @Test
    void jurisdictionWithTwoRegionsIsRefused() {
        assertThatThrownBy(() -> createTopology(1, new Topology.Jurisdiction("eu", REGIONS.subList(0, 2))))
                .hasMessageContaining("exactly 3");
    }

    @Test
    void olderMapIsIgnored() {
        Topology topology = createTopology(1, new Topology.Jurisdiction("eu", REGIONS, 5, List.of()));

        assertThat(topology.withJurisdiction(new Topology.Jurisdiction("eu", REGIONS, 4, List.of())))
                .isEqualTo(topology);
        assertThat(topology.withJurisdiction(new Topology.Jurisdiction("eu", REGIONS, 6, List.of()))
                        .jurisdictions()
                        .get(0)
                        .version())
                .isEqualTo(6);
    }

    private static Topology createTopology(int partitionCount, Topology.Jurisdiction jurisdiction) {
        return new Topology("bank", partitionCount, 1, List.of(jurisdiction), List.of());
    }
}
