package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.PeerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle group gets no ticks and no bytes of a heartbeat, but keeps its lease and notices the loss of its leader. */
class IdleGroupTest {
    private static final int SMALL_PARTITION_COUNT = 4;
    private static final int LARGE_PARTITION_COUNT = 256;
    private static final int SETTLE_MILLIS = 5_000;
    private static final int MEASUREMENT_MILLIS = 30_000;

    private record IdleWork(long groupTickCount, long claimCount, long heartbeatBytes) {}

    /** Only the catalog's partition has writes, and their number does not depend on the partition count. */
    @Test
    void idleWorkDoesNotGrowWithPartitionCount() {
        IdleWork small = measureIdleWork(SMALL_PARTITION_COUNT);
        IdleWork large = measureIdleWork(LARGE_PARTITION_COUNT);

        assertThat(large.groupTickCount()).isCloseTo(small.groupTickCount(), withinPercentage(50));
        assertThat(large.claimCount()).isCloseTo(small.claimCount(), withinPercentage(50));
        assertThat(large.heartbeatBytes()).isPositive().isCloseTo(small.heartbeatBytes(), withinPercentage(5));
    }

    @Test
    void suspendedLeaderServesReadsFromItsLease() {
        runWithCustomer(script -> {
            long quorumWaitCount = script.sumCounters(EU, "quorum_waits");
            for (int readCount = 0; readCount < 10; readCount++) {
                script.runForMillis(1_000);
                assertThat(script.read(EU, "key")).isEqualTo("old");
            }

            assertThat(script.sumCounters(EU, "quorum_waits")).isEqualTo(quorumWaitCount);
        });
    }

    /** The delay shifts the loss against the heartbeats. */
    @ParameterizedTest
    @ValueSource(ints = {0, 17, 34})
    void suspendedFollowersElectLeadersAndAreSuspendedAgain(int delayMillis) {
        runWithCustomer(script -> {
            List<SimulatedNode> survivors = List.of(script.getNode(EU, 1), script.getNode(EU, 2));
            script.runForMillis(delayMillis);

            script.getNode(EU, 0).holdDown(true);
            script.runForMillis(ShardSettings.DEFAULT.supportMillis() + 100);

            assertThat(survivors.stream().flatMap(node -> script.listGroups(node).stream()))
                    .filteredOn(GroupStatus::getLeading)
                    .hasSize((LARGE_PARTITION_COUNT + 1) * Topology.REGION_COUNT);
            script.runForMillis(SETTLE_MILLIS);
            long groupTickCount = script.sumCounters(EU, "group_ticks");
            script.runForMillis(1_000);
            // This allows each survivor 100 ticks of the catalog's groups.
            assertThat(script.sumCounters(EU, "group_ticks") - groupTickCount)
                    .isLessThanOrEqualTo(100L * survivors.size() * Topology.REGION_COUNT);
            script.write(EU, "key", "new");
            script.getNode(EU, 0).release();
            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    private static void runWithCustomer(Consumer<FaultScript> steps) {
        runIdleCluster(LARGE_PARTITION_COUNT, script -> {
            script.initializeCustomer();
            script.runForMillis(SETTLE_MILLIS);
            steps.accept(script);
        });
    }

    private static void runIdleCluster(int partitionCount, Consumer<FaultScript> steps) {
        FaultScript.runFromFirstStart(
                ScaleSimulation.createTopology(1, partitionCount), ShardSettings.DEFAULT, script -> {
                    script.runForMillis(2 * SETTLE_MILLIS);
                    script.waitUntilSettled();
                    steps.accept(script);
                });
    }

    private static boolean isHeartbeatOrReply(ByteString encoded) {
        PeerFrame frame = Slice.copyOf(encoded).parseMessage(PeerFrame.parser());
        return frame.hasHeartbeat() || frame.hasHeartbeatReply();
    }

    private static IdleWork measureIdleWork(int partitionCount) {
        List<IdleWork> results = new ArrayList<>();
        runIdleCluster(partitionCount, script -> {
            long groupTickCount = script.sumCounters(EU, "group_ticks");
            long claimCount = script.sumCounters(EU, "claims_sent");
            AtomicLong heartbeatBytes = new AtomicLong();
            script.cluster.frameListeners.add((_, _, crossesBorder, frame) ->
                    heartbeatBytes.addAndGet(!crossesBorder && isHeartbeatOrReply(frame) ? frame.size() : 0));
            script.runForMillis(MEASUREMENT_MILLIS);
            results.add(new IdleWork(
                    script.sumCounters(EU, "group_ticks") - groupTickCount,
                    script.sumCounters(EU, "claims_sent") - claimCount,
                    heartbeatBytes.get()));
        });
        return results.getFirst();
    }
}
