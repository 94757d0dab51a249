package io.domicile.core.lease;

import static io.domicile.core.lease.LeaderPolicy.MIN_BACKOFF_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.lease.LeaderPolicy.Reason;
import io.domicile.core.lease.LeaderPolicy.ReturnHistory;
import io.domicile.core.lease.LoadSnapshot.AwayGroup;
import io.domicile.core.lease.LoadSnapshot.GroupId;
import io.domicile.core.lease.LoadSnapshot.LedGroup;
import io.domicile.core.lease.LoadSnapshot.Shift;
import io.domicile.protocol.wire.HeartbeatReply;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The local shard is in region 1. The id of a node is ten times its region, plus its index there. */
class LeaderPolicyTest {
    private static final int LOCAL_ID = 10;
    private static final long LONG_AGO_MILLIS = 3_600_000;

    private final Map<Integer, ShardLoad> peers = new HashMap<>();

    @ParameterizedTest
    @CsvSource({
        "300, 40, 0, false",
        "400, 74, 0, true",
        "400, 80, 0, false",
        "1000, 89, 0, true",
        "1000, 90, 0, false",
        "1000, 40, 20, false"
    })
    void lastingQueueMovesAGroupToAVoterWithSpareTime(
            long queuedMillis, int targetPercent, long targetDelayMillis, boolean expectsHandover) {
        addPeer(createLoad(0, 99, 0));
        addPeer(createLoad(20, targetPercent, targetDelayMillis));

        assertThat(planTargets(createLoad(LOCAL_ID, 100, 50), queuedMillis, List.of(), listOwnGroups(0, 20)))
                .isEqualTo(expectsHandover ? List.of(20) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"70, 40, 2", "89, 15, 1", "90, 15, 0", "70, 60, 0", "100, 0, 0"})
    void longDelayMovesMoreGroupsToAnyVoterWithAFarShorterOne(
            int targetPercent, long targetDelayMillis, int expectedCount) {
        addPeer(createLoad(0, 100, 200));
        addPeer(createLoad(20, targetPercent, targetDelayMillis));

        assertThat(planTargets(createLoad(LOCAL_ID, 100, 200), 400, List.of(), listOwnGroups(0, 20)))
                .hasSize(expectedCount);
    }

    @Test
    void previousReleaseReceivesAGroupByItsUtilizationAlone() {
        addPeer(createLoad(0, 99, 0));
        for (int percent : new int[] {50, 80}) {
            HeartbeatReply reply =
                    HeartbeatReply.newBuilder().setUtilizationPercent(percent).build();
            addPeer(ShardLoad.fromReply(20, 2, true, reply, ShardLoad.estimateGroupCost(percent, 6, 18)));

            assertThat(planTargets(createLoad(LOCAL_ID, 100, 50), 500, List.of(), listOwnGroups(0, 20)))
                    .hasSize(percent == 50 ? 1 : 0);
        }
    }

    /** The other shards of region 1 hand groups to the same peers at the same time. */
    @ParameterizedTest
    @CsvSource({"1", "2", "4"})
    void takeoverHandsHalfOverWhateverTheNumberOfPeers(int peerCount) {
        addPeer(new ShardLoad(0, 0, false, 50, 10, 0, 0, false, false, false, true));
        IntStream.range(0, peerCount).forEach(index -> addPeer(createLoad(20 + index, 50, 0)));
        List<LedGroup> groups = IntStream.range(0, 8)
                .mapToObj(partition -> new LedGroup(
                        new GroupId(partition, 0),
                        1,
                        true,
                        List.of(0, 20 + partition % peerCount),
                        List.of(20 + partition % peerCount)))
                .toList();
        List<Shift> shifts = groups.stream().map(_ -> new Shift(0, LOCAL_ID, 1)).toList();

        List<Integer> targets = planTargets(createLoad(LOCAL_ID, 50, 0), 0, shifts, groups);

        assertThat(targets).hasSize(4);
        assertThat(targets.stream().distinct()).hasSize(peerCount);
    }

    @ParameterizedTest
    @CsvSource({"true, false, 1", "false, true, 1", "false, false, 0"})
    void slowLogThatTheQuorumNeedsKeepsItsGroups(boolean isThirdHealthy, boolean hasSlowLoop, int expectedCount) {
        addPeer(new ShardLoad(0, 0, isThirdHealthy, 99, 10, 0, 0, false, false, false, true));
        addPeer(createLoad(20, 30, 0));
        ShardLoad local = new ShardLoad(LOCAL_ID, 1, true, 30, 10, 0, 0, false, true, false, true);
        LoadSnapshot snapshot = new LoadSnapshot(local, peers, List.of(), 0, hasSlowLoop, 1);

        assertThat(LeaderPolicy.planHandovers(snapshot, listOwnGroups(0, 20), EnumSet.allOf(Reason.class)))
                .hasSize(expectedCount);
    }

    @Test
    void homeRelievesTheBusiestLeaderFirst() {
        addPeer(createLoad(0, 60, 0));
        addPeer(createLoad(20, 90, 0));
        List<AwayGroup> groups =
                List.of(new AwayGroup(new GroupId(0, 1), 1, 0), new AwayGroup(new GroupId(1, 1), 1, 20));
        LoadSnapshot snapshot = new LoadSnapshot(createLoad(LOCAL_ID, 30, 0), peers, List.of(), 0, false, 1);
        ReturnHistory history = new ReturnHistory(LONG_AGO_MILLIS, MIN_BACKOFF_MILLIS, LONG_AGO_MILLIS, false);

        assertThat(LeaderPolicy.planReturns(snapshot, groups, history)).containsExactly(groups.getLast());
    }

    private List<Integer> planTargets(ShardLoad local, long queuedMillis, List<Shift> shifts, List<LedGroup> groups) {
        LoadSnapshot snapshot = new LoadSnapshot(local, peers, shifts, queuedMillis, false, 1);
        return LeaderPolicy.planHandovers(snapshot, groups, EnumSet.allOf(Reason.class)).stream()
                .map(handover -> handover.target().nodeId())
                .toList();
    }

    private void addPeer(ShardLoad load) {
        peers.put(load.nodeId(), load);
    }

    private static List<LedGroup> listOwnGroups(Integer... voterNodeIds) {
        return IntStream.range(0, 6)
                .mapToObj(partition ->
                        new LedGroup(new GroupId(partition, 1), 1, false, List.of(voterNodeIds), List.of(voterNodeIds)))
                .toList();
    }

    /** A group costs every shard 10%. */
    private static ShardLoad createLoad(int nodeId, int utilizationPercent, long queueDelayMillis) {
        return new ShardLoad(
                nodeId, nodeId / 10, true, utilizationPercent, 10, 0, queueDelayMillis, false, false, false, true);
    }
}
