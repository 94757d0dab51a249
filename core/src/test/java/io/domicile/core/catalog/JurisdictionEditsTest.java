package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.Topology.Region;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JurisdictionEditsTest {
    private static final Topology AT_LEVEL_0 =
            new Topology("test", 1, 1, List.of(new Jurisdiction("eu-west", createRegions("fra", "db"))), List.of());
    private static final Topology AT_LEVEL_1 = AT_LEVEL_0.withJurisdiction(
            AT_LEVEL_0.jurisdictions().getFirst().withFeatures(FeatureState.createActive(FeatureSet.HIGHEST)));

    @Test
    void addedJurisdictionHasItsOwnNodeIdsAndTheActiveFeatures() {
        Topology topology = MapEdits.addJurisdiction(AT_LEVEL_1, "uk", createRegions("lon", "lon-db"));

        Jurisdiction grown = MapEdits.addNode(topology, "lon0", new NodeAddress("lon-db9", "host9", 1, 2, 3));

        assertThat(grown.listMembers())
                .extracting(Topology.Node::id)
                .containsExactly(2_000_000, 2_000_003, 2_000_001, 2_000_002);
        assertThat(grown.features().active()).isEqualTo(FeatureSet.HIGHEST);
    }

    @ParameterizedTest
    @CsvSource({"eu, lon, lon-db", "eu-west-2, lon, lon-db", "uk, fra0-b, lon-db", "uk, lon, db-lon", "uk, lon, fra1-db"
    })
    void refusesNamesThatOverlapAnExistingPrefix(String name, String regionPrefix, String nodePrefix) {
        assertThatThrownBy(() -> MapEdits.addJurisdiction(AT_LEVEL_1, name, createRegions(regionPrefix, nodePrefix)))
                .hasMessageContaining("overlap those of jurisdiction eu-west");
    }

    @Test
    void noMapNamesAnAddedJurisdictionBelowLevel1() {
        assertThatThrownBy(() -> MapEdits.addJurisdiction(AT_LEVEL_0, "uk", createRegions("lon", "lon-db")))
                .hasMessageContaining("upgrade finalize");
        assertThatThrownBy(
                        () -> FeatureRollout.requireFeatures(AT_LEVEL_0, "eu-west", new FeatureSet(1, List.of("uk"))))
                .hasMessageContaining("upgrade finalize");
    }

    @Test
    void newAddressKeepsADrainAndTakesNoPortOfAnotherNode() {
        Topology draining = AT_LEVEL_0.withJurisdiction(MapEdits.drainNode(AT_LEVEL_0, "db0"));

        assertThat(MapEdits.setAddress(draining, new NodeAddress("db0", "db0", 1, 2, 4))
                        .listMembers())
                .contains(new Topology.Node(0, "db0", "db0", 1, 2, 4, Topology.NodeState.DRAINING));
        assertThatThrownBy(() -> MapEdits.setAddress(draining, new NodeAddress("db0", "db1", 3, 4, 5)))
                .hasMessageContaining("node db1 already uses");
    }

    private static List<Region> createRegions(String regionPrefix, String nodePrefix) {
        return IntStream.range(0, Topology.REGION_COUNT)
                .mapToObj(index -> new Region(
                        regionPrefix + index,
                        List.of(new Topology.Node(index, nodePrefix + index, nodePrefix + index, 1, 2, 3))))
                .toList();
    }
}
