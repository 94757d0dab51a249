package io.domicile.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.MapOffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MapOffersTest {
    private static final Identity EU = new Identity("test", "eu", "eu-0", Role.NODE, "eu-0-0");
    private static final Identity EU_PEER = new Identity("test", "eu", "eu-1", Role.NODE, "eu-1-0");
    private static final Identity US = new Identity("test", "us", "us-3", Role.NODE, "us-3-0");
    private static final Map<String, Long> OLD_VERSIONS = Map.of("eu", 4L, "us", 4L);
    private static final Topology TOPOLOGY =
            new Topology("test", 1, 1, List.of(createMap("eu", 0), createMap("us", 3)), List.of());

    @Test
    void sendsAPeerEveryNewerMapAndAForeignNodeOnlyTheOwn() throws HandshakeException {
        assertThat(MapOffers.parseMaps(MapOffers.createOffer(TOPOLOGY, EU, EU_PEER, OLD_VERSIONS), EU, EU_PEER))
                .isEqualTo(TOPOLOGY.jurisdictions());
        assertThat(MapOffers.parseMaps(MapOffers.createOffer(TOPOLOGY, EU, US, OLD_VERSIONS), EU, US))
                .containsExactly(createMap("eu", 0));
    }

    @Test
    void sendsOnlyVersionsUnlessTheReceiverIsKnownToBeBehind() {
        MapOffer first = MapOffers.createOffer(TOPOLOGY, EU, EU_PEER, Map.of());

        assertThat(first.getVersionsMap()).isEqualTo(Map.of("eu", 5L, "us", 5L));
        assertThat(first.getMapsJsonList()).isEmpty();
        assertThat(MapOffers.createOffer(TOPOLOGY, EU_PEER, EU, first.getVersionsMap()))
                .isEqualTo(first);
    }

    @Test
    void refusesAnotherJurisdictionsMapFromAForeignNodeAndMalformedMaps() {
        MapOffer allMaps = MapOffers.createOffer(TOPOLOGY, EU, EU_PEER, OLD_VERSIONS);

        assertThatThrownBy(() -> MapOffers.parseMaps(allMaps, US, EU)).hasMessageContaining("only the map of us");
        assertThatThrownBy(() -> MapOffers.parseMaps(
                        MapOffer.newBuilder().addMapsJson("{").build(), US, EU))
                .hasMessageContaining("malformed");
    }

    @Test
    void revokesRemovedNodeThatOnlyForeignMapLists() {
        Identity removed = new Identity("test", "eu", "eu-0", Role.NODE, "eu-0-1");
        Topology.Jurisdiction restored = createMap("eu", 0);
        List<Topology.Region> regions = new ArrayList<>(restored.regions());
        Topology.Node removedNode =
                new Topology.Node(9, removed.name(), "127.0.0.1", 0, 0, 0, Topology.NodeState.REMOVED);
        regions.set(0, new Topology.Region("eu-0", List.of(TOPOLOGY.getNode(0), removedNode)));
        Topology foreignTopology = TOPOLOGY.withJurisdiction(new Topology.Jurisdiction(
                "eu", regions, 6, List.of(TOPOLOGY.listReplicas(restored, 0), TOPOLOGY.listReplicas(restored, 1))));
        MapOffer request = MapOffer.newBuilder().setRequestsRevokedUsers(true).build();

        List<Topology.User> revocations =
                MapOffers.listRevocations(MapOffers.createReply(foreignTopology, US, EU, request), TOPOLOGY);

        assertThat(removed.isRevoked(TOPOLOGY)).isFalse();
        assertThat(removed.isRevoked(TOPOLOGY.withJurisdiction(restored.withRevokedUsers(revocations))))
                .isTrue();
    }

    private static Topology.Jurisdiction createMap(String name, int firstNodeId) {
        List<Topology.Region> regions = IntStream.range(firstNodeId, firstNodeId + 3)
                .mapToObj(id -> new Topology.Region(
                        name + "-" + id, List.of(new Topology.Node(id, name + "-" + id + "-0", "127.0.0.1", 0, 0, 0))))
                .toList();
        return new Topology.Jurisdiction(name, regions, 5, List.of());
    }
}
