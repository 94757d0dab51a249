package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;
import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.catalog.BalancerSettings;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.replica.Partition;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Drains the first node of a region onto a second one. */
class DrainTest {
    /** Sizes and rates are this fraction of the real ones, which leaves all times unchanged. */
    private static final int SCALE = 32;

    private static final int LINK_BYTES_PER_SECOND = 10_000_000 / Byte.SIZE / SCALE;
    private static final int WRITE_INTERVAL_MILLIS = 90;
    private static final int GROUP_COUNT = FaultScript.PARTITION_COUNT * Topology.REGION_COUNT;

    @Test
    void drainedShardHoldsNoPartitionInMemory() {
        FaultScript.run(script -> {
            SimulatedNode node = startDrain(script, 0);
            script.waitUntil(() -> {
                script.call(EU, script.createPut("key", "new"));
                return isDrained(script, node);
            });
            script.runForMillis(Limits.RESIDENCE_EXPIRY_MILLIS);

            assertThat(HeapSearch.findPath(node.findShard(0).shard, Partition.class))
                    .isEmpty();
        });
    }

    /** The node returns with replicas that have left the map, and cannot open its new ones before those have departed. */
    @Test
    void drainedNodeReplacesItsDeadSuccessor() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            node.holdDown(/* losesPower= */ false);
            startDrain(script, 2);
            script.waitUntil(() -> isUnlisted(script, node));
            SimulatedNode successor = script.cluster.listNodes(EU).getLast();
            successor.holdDown(/* losesPower= */ false);
            node.release();
            script.runForMillis(5_000);
            assertThat(isUnlisted(script, node)).isTrue();
            assertThat(script.listGroups(node)).isNotEmpty();

            MapEditor editor = new MapEditor(script.cluster, EU);
            editor.addEdit("resume", false, (topology, _) -> MapEdits.resumeNode(topology, node.machine.name));
            editor.addEdit("drain", false, (topology, _) -> MapEdits.drainNode(topology, successor.machine.name));

            script.waitUntil(() -> isUnlisted(script, successor));
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void dropsReplicaMoveWhoseTargetIsDead() {
        FaultScript.run(script -> {
            startDrain(script, 2);
            script.waitUntil(() -> script.cluster.listNodes(EU).size() > Topology.REGION_COUNT);
            SimulatedNode target = script.cluster.listNodes(EU).getLast();
            script.waitUntil(() -> !isUnlisted(script, target));
            target.holdDown(/* losesPower= */ false);

            script.runForMillis(BalancerSettings.DEFAULT.deadNodeDelayMillis() + 30_000);

            assertThat(isUnlisted(script, target))
                    .as("the map lists no replica of the dead target")
                    .isTrue();
            script.getNode(EU, 0).holdDown(/* losesPower= */ false);
            script.runForMillis(5_000);
            script.write(EU, "key", "new");
        });
    }

    /** The simulated host reports free space, as a real one does if only the volume of the log is full. */
    @Test
    void startsNoReplicaOnNodeWithFullShard() {
        FaultScript.run(script -> {
            startDrain(script, 2);
            script.waitUntil(() -> script.cluster.listNodes(EU).size() > Topology.REGION_COUNT);
            SimulatedNode target = script.cluster.listNodes(EU).getLast();
            script.waitUntil(target::isRunning);
            script.runForMillis(300);
            target.getDevice().disk.setCapacityBytes(0);

            script.runForMillis(30_000);

            assertThat(isUnlisted(script, target))
                    .as("the map lists no replica of the full node")
                    .isTrue();
            target.getDevice().disk.setCapacityBytes(Long.MAX_VALUE);
            script.waitUntil(() -> !isUnlisted(script, target));
        });
    }

    @Test
    void drainOverSlowLinksFailsNoWrite() {
        checkDrainOverSlowLinks(45);
    }

    /** Whether a write fails at one load depends on the schedule, so the test has several. */
    @Test
    void drainFailsNoWriteAboveHalfOfLinkBandwidth() {
        for (int loadPercent : List.of(72, 70, 68, 66, 64, 62, 60)) {
            checkDrainOverSlowLinks(loadPercent);
        }
    }

    /** The writes of each home take {@code loadPercent} of its links. */
    private static void checkDrainOverSlowLinks(int loadPercent) {
        int valueBytes =
                LINK_BYTES_PER_SECOND * WRITE_INTERVAL_MILLIS * Topology.REGION_COUNT / 1_000 * loadPercent / 100;
        FaultScript.runWithNeighbors(
                GROUP_COUNT, FaultScript.createSettings(ShardSettings.DEFAULT.chunkBytes() / SCALE), script -> {
                    for (Customer neighbor : script.neighbors) {
                        Rehome.Builder rehome = Rehome.newBuilder()
                                .setHome((neighbor.index() - 1) / FaultScript.PARTITION_COUNT)
                                .setPinned(true);
                        script.await(script.startUnrecordedCall(
                                neighbor.createRequest().setRehome(rehome).build()));
                    }
                    for (int index = 0; index < 50 * GROUP_COUNT; index++) {
                        script.await(startWrite(script, valueBytes, index));
                    }
                    script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                            LINK_BYTES_PER_SECOND,
                            (from, to) ->
                                    from.jurisdiction == EU && to.jurisdiction == EU && from.region != to.region));
                    long startMillis = script.getNowMillis();
                    long failedCount =
                            countFailedWrites(script, valueBytes, () -> script.getNowMillis() - startMillis > 20_000);
                    require(
                            failedCount == 0,
                            Invariant.LIVENESS,
                            () -> failedCount + " writes failed before the drain");

                    SimulatedNode node = startDrain(script, 0);
                    assertThat(countFailedWrites(script, valueBytes, () -> isDrained(script, node)))
                            .as("failed writes")
                            .isZero();
                });
    }

    /** Stops writing at the first failure. */
    private static long countFailedWrites(FaultScript script, int valueBytes, BooleanSupplier isFinished) {
        List<CompletableFuture<Response>> writes = new ArrayList<>();
        while (!isFinished.getAsBoolean()
                && writes.stream()
                        .noneMatch(write -> write.isDone() && write.join().hasFailure())) {
            assertThat(writes).hasSizeLessThan(20_000);
            writes.add(startWrite(script, valueBytes, writes.size() % (10 * GROUP_COUNT)));
            script.runForMillis(WRITE_INTERVAL_MILLIS);
        }
        return writes.stream().map(script::await).filter(Response::hasFailure).count();
    }

    private static CompletableFuture<Response> startWrite(FaultScript script, int valueBytes, int index) {
        Request.Builder write = script.neighbors.get(index * 7 % GROUP_COUNT).createRequest();
        write.getTransactionBuilder()
                .addOperationsBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(ByteString.copyFromUtf8("document/" + index))
                .setValue(ByteString.copyFromUtf8("v".repeat(valueBytes)));
        return script.startUnrecordedCall(write.build());
    }

    static SimulatedNode startDrain(FaultScript script, int region) {
        SimulatedNode node = script.getNode(EU, region);
        Machine spare = script.cluster.listSpares(EU).stream()
                .filter(machine -> machine.region == region)
                .findFirst()
                .orElseThrow();
        NodeAddress address = new NodeAddress(spare.name, spare.name, 1, 2, 3);
        MapEditor editor = new MapEditor(script.cluster, EU);
        editor.addEdit("add", false, (topology, _) -> MapEdits.addNode(topology, "eu-" + (region + 1), address));
        editor.addEdit("drain", false, (topology, _) -> MapEdits.drainNode(topology, node.machine.name));
        return node;
    }

    private static boolean isUnlisted(FaultScript script, SimulatedNode node) {
        return script.cluster.maps.getTopology().listPartitions(node.nodeId).isEmpty();
    }

    private static boolean isDrained(FaultScript script, SimulatedNode node) {
        return script.listGroups(node).isEmpty();
    }
}
