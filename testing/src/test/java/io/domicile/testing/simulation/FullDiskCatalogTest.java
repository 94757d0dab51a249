package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.Transaction;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.segment.file.ManifestFiles;
import io.domicile.storage.wal.LogSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog accepts edits of the map without any free space. */
class FullDiskCatalogTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 2", "0, 2"})
    void revocationReachesEveryNode(int firstFullRegion, int lastFullRegion) {
        FaultScript.run(script -> {
            fillDisks(script, firstFullRegion, lastFullRegion);
            script.runForMillis(5_000);
            Topology.User user = new Topology.User("eu-3", "alice");

            new MapEditor(script.cluster, EU)
                    .addEdit("revoke", false, (topology, _) -> MapEdits.revokeUser(topology, user));
            script.runForMillis(10_000);

            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                assertThat(node.getDevice().topology.jurisdictions().get(EU).revokedUsers())
                        .containsExactly(user);
            }
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void revocationIsAcceptedWhenLogsHaveOnlyTheirReserve() {
        FaultScript.run(script -> {
            fillDisks(script, 0, 1);
            // The durable positions of other shards fill the logs, which no checkpoint truncates.
            script.runForMillis(120_000);
            assertRevocationIsAccepted(script);

            // Positions stop before the reserve, so edits must use up the space that remains beyond it.
            MapEditor editor = new MapEditor(script.cluster, EU);
            List<SimulatedNode> fullNodes = script.cluster.listNodes(EU).subList(0, 2);
            for (int index = 0;
                    fullNodes.stream().anyMatch(node -> node.findShard(0).log.hasCapacity());
                    index++) {
                revokeUser(script, editor, "user-" + index);
            }

            revokeUser(script, editor, "bob");
        });
    }

    /** The shard without the large value can finish its checkpoints, but they release nothing. */
    @Test
    void checkpointsOfOneShardDoNotFillSharedLog() {
        Topology topology = new Topology(
                "simulation",
                FaultScript.PARTITION_COUNT,
                2,
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT).jurisdictions(),
                List.of());
        FaultScript.runWithoutCustomer(topology, ShardSettings.DEFAULT, script -> {
            script.call(EU, script.createCustomer(0));
            fillDisks(script, 0, 1);
            script.runForMillis(120_000);

            assertRevocationIsAccepted(script);
        });
    }

    @Test
    void drainedNodeWithoutFreeSpaceIsReleased() {
        FaultScript.run(FullDiskCatalogTest::checkDrainOfFullNode);
    }

    @Test
    void drainedNodeWithSegmentButNoFreeSpaceIsReleased() {
        FaultScript.runWithNeighbors(1, ShardSettings.DEFAULT, script -> {
            // This purge gives the stores a segment and a spare.
            script.await(script.startUnrecordedCall(script.neighbors
                    .getFirst()
                    .createRequest()
                    .setStartMove(StartMove.getDefaultInstance())
                    .build()));
            script.runForMillis(5_000);
            checkDrainOfFullNode(script);
        });
    }

    /** Purges wait until the store has space to restore the copy. */
    @Test
    void drainedNodeWithoutManifestCopyIsReleasedOnceSpaceReturns() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            node.holdDown(false);
            node.getDevice().disk.setCapacityBytes(0);
            Disk store =
                    node.getDevice().disk.openDirectory(SimulatedShard.getStoreDirectory(0), Runnable::run, _ -> {});
            store.deleteFile(ManifestFiles.NAMES.getLast());
            store.syncDirectory();
            node.release();
            script.runForMillis(5_000);
            DrainTest.startDrain(script, 0);
            script.waitUntil(() -> script.listGroups(node).isEmpty());
            script.runForMillis(30_000);
            assertThat(isHolder(script, node)).isTrue();

            node.getDevice().disk.setCapacityBytes(Long.MAX_VALUE);

            script.waitUntil(() -> !isHolder(script, node));
        });
    }

    /** The unsaved changes of the replicas that stay do not fit, so the node completes no checkpoint. */
    @Test
    void erasuresFinishAfterAddedNodeHasTakenReplicasOfFullNode() {
        FaultScript.runWithNeighbors(FaultScript.PARTITION_COUNT, ShardSettings.DEFAULT, script -> {
            preallocateDefaultBlockCount(script);
            for (Customer neighbor : script.neighbors) {
                Operation.Builder put = Operation.newBuilder()
                        .setType(OperationType.OPERATION_TYPE_PUT)
                        .setKey(ByteString.copyFromUtf8(Markers.createContentsMarker(neighbor.index())))
                        .setValue(ByteString.copyFromUtf8("v".repeat(200_000)));
                Request write = neighbor.createRequest()
                        .setTransaction(Transaction.newBuilder().addOperations(put))
                        .build();
                assertThat(script.await(script.startUnrecordedCall(write))).matches(Response::hasTransaction);
            }
            script.runForMillis(3_000);
            SimulatedNode node = script.getNode(EU, 0);
            node.getDevice().disk.setCapacityBytes(0);
            addNode(script);
            script.runForMillis(90_000);

            Topology topology = script.cluster.maps.getTopology();
            Map<Boolean, List<Customer>> neighborsByPresence = script.neighbors.stream()
                    .collect(Collectors.partitioningBy(neighbor ->
                            topology.listPartitions(node.nodeId).contains(topology.getPartition(neighbor.digest()))));
            assertThat(neighborsByPresence.get(false)).isNotEmpty().noneMatch(node.getDevice()::containsMarker);
            for (Customer neighbor : neighborsByPresence.get(false)) {
                Request erasure = neighbor.createRequest()
                        .setStartMove(StartMove.getDefaultInstance())
                        .build();
                script.await(script.startUnrecordedCall(erasure));
                script.runForMillis(10_000);
                assertThat(script.await(script.startUnrecordedCall(erasure))
                                .getMove()
                                .getState())
                        .isEqualTo(MoveState.MOVE_STATE_DONE);
            }

            node.holdDown(false);
            node.release();
            script.runForMillis(10_000);
            assertThat(neighborsByPresence.get(true)).isNotEmpty().allMatch(node.getDevice()::containsMarker);
            assertThat(node.getDevice().wasEverDistrusted).isFalse();
            assertThat(script.listGroups(node)).isNotEmpty().allMatch(GroupStatus::hasLeaderRegion);
        });
    }

    private static void checkDrainOfFullNode(FaultScript script) {
        fillDisks(script, 0, 0);
        SimulatedNode node = script.getNode(EU, 0);
        addNode(script);

        new MapEditor(script.cluster, EU)
                .addEdit("drain", false, (topology, _) -> MapEdits.drainNode(topology, node.machine.name));
        script.waitUntil(() -> script.listGroups(node).isEmpty());
        script.runForMillis(30_000);

        assertThat(isHolder(script, node)).isFalse();

        node.getDevice().disk.setCapacityBytes(Long.MAX_VALUE);
        script.runForMillis(10_000);
        assertThat(isHolder(script, node)).isFalse();
        assertThat(node.getDevice().containsMarker(script.customer)).isFalse();
    }

    @Test
    void addedNodeGetsReplicasWithTwoFullRegions() {
        FaultScript.run(script -> {
            fillDisks(script, 0, 1);
            String name = addNode(script);
            script.runForMillis(60_000);

            Topology topology = script.cluster.maps.getTopology();
            int nodeId = topology.findNode(name).orElseThrow().id();
            assertThat(topology.listPartitions(nodeId)).isNotEmpty();
            assertThat(script.getNode(EU, 2).findShard(0).getStatus().getReplicasList())
                    .anyMatch(replica -> replica.getVoterNodeIdsList().contains(nodeId));
        });
    }

    /** Follows the runbook in all full regions but one, whose node then lags. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void drainsRestoreWritesWithSeveralFullRegions(int lastFullRegion) {
        FaultScript.run(script -> {
            preallocateDefaultBlockCount(script);
            fillDisks(script, 0, lastFullRegion);
            script.runForMillis(120_000);

            for (int region = 0; region < lastFullRegion; region++) {
                SimulatedNode node = DrainTest.startDrain(script, region);
                script.waitUntil(() -> script.listGroups(node).isEmpty());
            }
            for (int region = 0; region < lastFullRegion; region++) {
                String name = script.getNode(EU, region).machine.name;
                MapEditor editor = new MapEditor(script.cluster, EU);
                editor.addEdit("remove", false, (topology, view) -> MapEdits.removeNode(topology, name, view, false));
                script.waitUntil(() -> !editor.hasRequiredEdit());
            }

            script.write(EU, "key", "new");
        });
    }

    /** Each commit takes at least a block, so a drain needs more than the 64 spare blocks of a simulated log. */
    private static void preallocateDefaultBlockCount(FaultScript script) {
        LogSettings small = LogSettings.SIMULATION;
        int scale = LogSettings.DEFAULT.blockBytes() / small.blockBytes();
        for (SimulatedNode node : script.cluster.listNodes(EU)) {
            node.logSettings = new LogSettings(
                    small.sectorBytes(),
                    small.blockBytes(),
                    small.segmentBytes(),
                    LogSettings.DEFAULT.reserveBytes() / scale,
                    LogSettings.DEFAULT.headroomBytes() / scale,
                    LogSettings.DEFAULT.maxSpareBytes() / scale);
            node.holdDown(false);
            node.release();
            script.runForMillis(5_000);
        }
        script.waitUntilSettled();
    }

    private static void assertRevocationIsAccepted(FaultScript script) {
        MapEditor editor = new MapEditor(script.cluster, EU);
        Topology.User user = new Topology.User("eu-3", "alice");

        editor.addEdit("revoke", false, (topology, _) -> MapEdits.revokeUser(topology, user));
        script.runForMillis(10_000);

        assertThat(editor.hasRequiredEdit()).isFalse();
    }

    private static void revokeUser(FaultScript script, MapEditor editor, String name) {
        long deadlineMillis = script.getNowMillis() + 10_000;

        editor.addEdit(
                "revoke", false, (topology, _) -> MapEdits.revokeUser(topology, new Topology.User("eu-3", name)));
        script.waitUntil(() -> !editor.hasRequiredEdit() || script.getNowMillis() >= deadlineMillis);

        assertThat(editor.hasRequiredEdit())
                .as("revocation of %s is pending", name)
                .isFalse();
    }

    private static String addNode(FaultScript script) {
        String name = script.cluster.listSpares(EU).stream()
                .filter(machine -> machine.region == 0)
                .findFirst()
                .orElseThrow()
                .name;
        NodeAddress address = new NodeAddress(name, name, 1, 2, 3);

        new MapEditor(script.cluster, EU)
                .addEdit("add", false, (topology, _) -> MapEdits.addNode(topology, "eu-1", address));
        return name;
    }

    private static boolean isHolder(FaultScript script, SimulatedNode node) {
        return script.getNode(EU, 1).findShard(0).getStatus().getHoldersList().stream()
                .anyMatch(holder -> holder.getNodeId() == node.nodeId);
    }

    private static void fillDisks(FaultScript script, int firstRegion, int lastRegion) {
        // These unsaved changes need more space than the store has reserved, so it is full before the log.
        script.write(EU, "large", "v".repeat(200_000));
        List<SimulatedNode> nodes = script.cluster.listNodes(EU).subList(firstRegion, lastRegion + 1);
        nodes.forEach(node -> node.getDevice().disk.setCapacityBytes(0));
        script.waitUntil(() ->
                nodes.stream().allMatch(node -> node.findShard(0).getStatus().getDiskFull()));
    }
}
