package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node returns at another address, while the peer that has stored the change first loses power. */
class AddressChangeTest {
    /** Returns the violated invariant's name, or the empty string. */
    static final class Runner implements LongFunction<String> {
        @Override
        public String apply(long unused) {
            try {
                FaultScript.run(AddressChangeTest::changeAddress);
                return "";
            } catch (InvariantViolation violation) {
                return violation.getInvariant().name();
            }
        }
    }

    @Test
    void nodeKeepsItsDiskAndRejoinsTheQuorum() {
        FaultScript.run(AddressChangeTest::changeAddress);
    }

    @Test
    void findsEditThatKeepsTheMapVersion(@TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        PlantedBug.Edit bug = new PlantedBug.Edit(
                "core.catalog.MapDraft",
                "changed |= !region.equals(regions.set(index, region));",
                "changed |= region.nodes().size() != regions.set(index, region).nodes().size();");

        assertThat(MutatedProduct.createRunner(Runner.class, List.of(bug), workDirectory)
                        .apply(0))
                .isEqualTo(Invariant.LIVENESS.name());
    }

    private static void changeAddress(FaultScript script) {
        SimulatedNode node = script.getNode(EU, 0);
        SimulatedNode laggingPeer = script.getNode(EU, 1);
        SimulatedNode lostPeer = script.getNode(EU, 2);
        NodeAddress address = new NodeAddress(node.machine.name, "new-host", 1, 2, 3);
        node.holdDown(false);
        laggingPeer.ignoresMaps = true;
        MapEditor editor = new MapEditor(script.cluster, EU);
        editor.addEdit("set the address", false, (topology, _) -> MapEdits.setAddress(topology, address));
        script.waitUntil(() -> editor.findPendingEdit() == null);
        script.write(EU, "key", "new");
        lostPeer.holdDown(true);
        laggingPeer.ignoresMaps = false;

        node.getDevice().topology = moveHost(script.cluster.maps.getTopology(), node, address);
        node.release();
        script.runForMillis(30_000);

        Environment.require(
                script.listGroups(node).stream().allMatch(GroupStatus::getCaughtUp),
                Invariant.LIVENESS,
                () -> node.machine + " has not caught up at its new address");
        assertThat(node.getDevice().wasEverDistrusted).isFalse();
        assertThat(script.read(EU, "key")).isEqualTo("new");
        lostPeer.release();
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
    }

    /** The machine has the new address, whatever the map says. */
    private static Topology moveHost(Topology topology, SimulatedNode node, NodeAddress address) {
        Topology.Jurisdiction map = topology.jurisdictions().get(EU);
        List<Topology.Region> regions = map.regions().stream()
                .map(region -> region.nodes().getFirst().id() == node.nodeId
                        ? region.withNodes(List.of(address.createNode(node.nodeId)))
                        : region)
                .toList();
        Topology.Jurisdiction moved = new Topology.Jurisdiction(map.name(), regions, map.version(), map.replicas());
        return topology.withMaps(topology.jurisdictions().stream()
                .map(each -> each == map ? moved : each)
                .toList());
    }
}
