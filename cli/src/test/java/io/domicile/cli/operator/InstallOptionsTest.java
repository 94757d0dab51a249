package io.domicile.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InstallOptionsTest {
    @Test
    void reportsMoreActiveNodesThanPartitions() {
        List<Topology.Region> regions = IntStream.range(0, 3)
                .mapToObj(index -> new Topology.Region(
                        "r" + index, List.of(new Topology.Node(index, "n" + index, "127.0.0.1", 1, 2, 3))))
                .toList();
        Topology initial = new Topology("test", 1, 1, List.of(new Topology.Jurisdiction("eu", regions)), List.of());
        Topology grown = initial.withJurisdiction(
                MapEdits.addNode(initial, "r0", new NodeAddress("eu-new", "127.0.0.1", 4, 5, 6)));
        Topology draining = grown.withJurisdiction(MapEdits.drainNode(grown, "n0"));
        Topology.Node added = MapEdits.requireNode(grown, "eu-new");

        assertThat(InstallOptions.describeSurplusNodes(grown, added).orElseThrow())
                .contains("region r0 has 2 active nodes", "1 of them will hold no customers");
        assertThat(InstallOptions.describeSurplusNodes(draining, added)).isEmpty();
    }
}
