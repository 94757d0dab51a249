package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Gives the three nodes of {@code eu} a limited capacity, which simulated shards otherwise lack. Each group gets real reads at its
 * leader. A node's demand follows from the groups that it leads, and the excess over its capacity queues. The shard is told the
 * resulting utilization, with the lag and noise of a real measurement, and the queueing delay.
 */
final class LoadModel {
    private static final int STEP_MILLIS = 20;
    private static final int SAMPLE_MILLIS = 200;
    private static final int READS_PER_STEP = 2;
    private static final double NOISE_SHARE = 0.08;

    /** What replicating all groups costs a node, in units of leading one. */
    private static final double REPLICA_WEIGHT = 2;

    /** Clients give up on older requests. */
    private static final double MAX_BACKLOG_MILLIS = 10_000;

    private static final class NodeState {
        double speed = 1;
        double backlogMillis;
        double maxBacklogMillis;
        double busyMillis;
        double previousShare;
        int percent;
    }

    final FaultScript script;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<NodeState> states = new ArrayList<>();
    private final Request[][] reads = new Request[PARTITION_COUNT][Topology.REGION_COUNT];
    private final int[][] weights = new int[PARTITION_COUNT][Topology.REGION_COUNT];
    private double sharePerWeight;
    private long elapsedMillis;

    private LoadModel(FaultScript script) {
        this.script = script;
        IntStream.range(0, Topology.REGION_COUNT).forEach(_ -> states.add(new NodeState()));
        Arrays.stream(weights).forEach(row -> Arrays.fill(row, 1));
        for (int index = 0; index < script.neighbors.size(); index++) {
            Customer customer = script.neighbors.get(index);
            int home = index / PARTITION_COUNT;
            Request rehome = customer.createRequest()
                    .setRehome(Rehome.newBuilder().setHome(home))
                    .build();
            assertThat(script.await(script.startUnrecordedCall(rehome)).hasPlacement())
                    .isTrue();
            Operation.Builder get = Operation.newBuilder()
                    .setType(OperationType.OPERATION_TYPE_GET)
                    .setKey(ByteString.copyFromUtf8("key"));
            reads[script.cluster.maps.getTopology().getPartition(customer.digest())][home] = customer.createRequest()
                    .setTransaction(Transaction.newBuilder().addOperations(get))
                    .build();
        }
    }

    /** Runs {@code steps} on a cluster whose nodes have been at {@code percent} for some seconds, each with its own groups. */
    static void runAtUtilization(int percent, Consumer<LoadModel> steps) {
        FaultScript.runWithNeighbors(PARTITION_COUNT * Topology.REGION_COUNT, ShardSettings.DEFAULT, script -> {
            LoadModel model = new LoadModel(script);
            model.setUtilization(percent);
            model.runForMillis(3_000);
            steps.accept(model);
        });
    }

    /** Sets the load at which a node of full speed that leads its own groups is at {@code percent}. */
    void setUtilization(int percent) {
        sharePerWeight = percent / 100.0 / (PARTITION_COUNT + REPLICA_WEIGHT);
    }

    void setSpeed(int region, double speed) {
        states.get(region).speed = speed;
    }

    void setWeight(int partition, int home, int weight) {
        weights[partition][home] = weight;
    }

    SimulatedNode getNode(int region) {
        return script.getNode(EU, region);
    }

    /** Returns the longest queueing delay of any node since the previous call. */
    long pollMaxDelayMillis() {
        double maxMillis = states.stream()
                .mapToDouble(state -> state.maxBacklogMillis)
                .max()
                .orElseThrow();
        states.forEach(state -> state.maxBacklogMillis = state.backlogMillis);
        return Math.round(maxMillis);
    }

    /** Returns the number of elections and handovers that the running nodes have won. */
    long countLeaderChanges() {
        return script.sumCounters(EU, "elections_won") + script.sumCounters(EU, "handovers_won");
    }

    /** Lists the homes of the groups that {@code region} leads, without the catalog's. */
    List<Integer> listLedHomes(int region) {
        return listLedGroups(region).stream().map(GroupStatus::getHome).toList();
    }

    boolean leadsGroup(int region, int partition, int home) {
        return listLedGroups(region).stream()
                .anyMatch(group -> group.getPartition() == partition && group.getHome() == home);
    }

    private List<GroupStatus> listLedGroups(int region) {
        return script.listGroups(getNode(region)).stream()
                .filter(group -> group.getLeading() && group.getPartition() < PARTITION_COUNT)
                .toList();
    }

    void runForMillis(long durationMillis) {
        for (long endMillis = elapsedMillis + durationMillis; elapsedMillis < endMillis; ) {
            elapsedMillis += STEP_MILLIS;
            for (int region = 0; region < Topology.REGION_COUNT; region++) {
                if (getNode(region).isRunning() && !getNode(region).machine.isPaused()) {
                    loadNode(region);
                }
            }
            script.runForMillis(STEP_MILLIS);
        }
    }

    private void loadNode(int region) {
        double weight = REPLICA_WEIGHT;
        for (GroupStatus group : listLedGroups(region)) {
            int groupWeight = weights[group.getPartition()][group.getHome()];
            weight += groupWeight;
            for (int count = 0; count < READS_PER_STEP * groupWeight; count++) {
                script.askNode(getNode(region), reads[group.getPartition()][group.getHome()]);
            }
        }
        NodeState state = states.get(region);
        double workMillis = state.backlogMillis + STEP_MILLIS * weight * sharePerWeight / state.speed;
        state.busyMillis += Math.min(workMillis, STEP_MILLIS);
        state.backlogMillis = Math.clamp(workMillis - STEP_MILLIS, 0, MAX_BACKLOG_MILLIS);
        state.maxBacklogMillis = Math.max(state.maxBacklogMillis, state.backlogMillis);
        if (elapsedMillis % SAMPLE_MILLIS == 0) {
            double share = state.busyMillis / SAMPLE_MILLIS * (1 + random.nextDouble(-NOISE_SHARE, NOISE_SHARE));
            state.percent = Math.clamp(Math.round(50 * (share + state.previousShare)), 0, 100);
            state.previousShare = share;
            state.busyMillis = 0;
        }
        getNode(region).findShard(0).setLoad(state.percent, Math.round(state.backlogMillis));
    }
}
