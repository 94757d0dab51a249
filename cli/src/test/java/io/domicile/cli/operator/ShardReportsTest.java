package io.domicile.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.server.admin.DiskState;
import io.domicile.server.admin.JurisdictionHealth;
import io.domicile.server.admin.NodeHealth;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardReportsTest {
    private static final Topology TOPOLOGY = new Topology(
            "test",
            1,
            1,
            List.of(new Topology.Jurisdiction(
                    "eu",
                    IntStream.range(0, 3)
                            .mapToObj(index -> new Topology.Region(
                                    "r" + index, List.of(new Topology.Node(index, "n" + index, "127.0.0.1", 1, 2, 3))))
                            .toList())),
            List.of());

    @Test
    void namesTheJurisdictionThatARecoveryAwaits() {
        ShardStatus.Builder status = createStatus(0, 1, 2);
        status.getRecoveryBuilder().addWaitingFor("us");

        assertThat(createHealth(createReport(0, status)).listProblems())
                .contains("'region recover' waits for jurisdiction us");
    }

    @Test
    void saysThatTwoFullDisksRefuseWrites() {
        JurisdictionHealth health = createHealth(
                createReport(0, createStatus(0, 1, 2)),
                createReport(1, createStatus(0, 1, 2).setDiskFull(true)),
                createReport(2, createStatus(0, 1, 2).setDiskFull(true)));

        assertThat(health.listProblems()).contains("writes are refused until two regions have free space");
    }

    @Test
    void isSettledWhenEveryHomeLeads() {
        JurisdictionHealth health = createHealth(
                createReport(0, createStatus(0, 1, 2)),
                createReport(1, createStatus(0, 1, 2)),
                createReport(2, createStatus(0, 1, 2)));

        assertThat(health.survivesRegionLoss()).isTrue();
        assertThat(health.listProblems()).isEmpty();
    }

    @Test
    void survivesNoRegionLossWhileAVoterIsDownBesideACaughtUpReplica() {
        ShardStatus.Builder leader = createStatus(0, 1, 2);
        leader.getGroupsBuilder(0).addAllQuorumNodeIds(List.of(0, 7, 2));

        JurisdictionHealth health = createHealth(
                createReport(0, leader),
                createReport(1, createStatus(0, 1, 2)),
                createReport(2, createStatus(0, 1, 2)));

        assertThat(health.serving()).isTrue();
        assertThat(health.survivesRegionLoss()).isFalse();
    }

    @Test
    void survivesNoRegionLossWhileCatalogLacksCaughtUpVoter() {
        List<Consumer<GroupStatus.Builder>> faults = List.of(
                group -> group.setRecovering(true),
                group -> group.setCaughtUp(false),
                group -> group.addAllQuorumNodeIds(List.of(0, 7, 2)));
        for (Consumer<GroupStatus.Builder> fault : faults) {
            ShardStatus.Builder status = createStatus(0, 1, 2);
            fault.accept(status.getGroupsBuilderList().getLast());

            JurisdictionHealth health = createHealth(
                    createReport(0, status),
                    createReport(1, createStatus(0, 1, 2)),
                    createReport(2, createStatus(0, 1, 2)));

            assertThat(health.serving()).isTrue();
            assertThat(health.survivesRegionLoss()).isFalse();
        }
    }

    @Test
    void countsNoPartitionWhoseLeadersHaveReplacedTheNode() {
        ShardStatus.Builder leader = createStatus(0, 0, 0);
        leader.getGroupsBuilderList()
                .forEach(group -> group.addAllQuorumNodeIds(List.of(0, group.getPartition() == 0 ? 7 : 1, 2)));

        assertThat(createHealth(createReport(0, leader)).nodes())
                .map(NodeHealth::replicaCount)
                .containsExactly(2, 1, 2);
    }

    @Test
    void reportsANodeThatHasNotOpenedItsReplicasAsRecovering() {
        assertThat(createHealth(createReport(0, ShardStatus.newBuilder())).listProblems())
                .contains("n0 recovering");
    }

    @Test
    void servesWithoutRedundancyAfterTakeover() {
        JurisdictionHealth health =
                createHealth(createReport(1, createStatus(1, 1, 2)), createReport(2, createStatus(1, 1, 2)));

        assertThat(health.serving()).isTrue();
        assertThat(health.survivesRegionLoss()).isFalse();
        assertThat(health.listProblems()).containsExactly("n0 unreachable", "1 groups led outside their home region");
    }

    @Test
    void ignoresUnreachableLeaderThatFollowersStillName() {
        JurisdictionHealth health =
                createHealth(createReport(1, createStatus(0, 1, 2)), createReport(2, createStatus(0, 1, 2)));

        assertThat(health.serving()).isFalse();
        assertThat(health.servingGroupCount()).isEqualTo(2);
    }

    @Test
    void servesWithoutCatalog() {
        ShardStatus.Builder[] statuses = {createStatus(0, 1, 2), createStatus(0, 1, 2), createStatus(0, 1, 2)};
        for (ShardStatus.Builder status : statuses) {
            status.getGroupsBuilder(3).clearLeaderRegion();
        }

        JurisdictionHealth health =
                createHealth(createReport(0, statuses[0]), createReport(1, statuses[1]), createReport(2, statuses[2]));

        assertThat(health.survivesRegionLoss()).isTrue();
        assertThat(health.listProblems()).containsExactly("catalog without a leader");
    }

    @Test
    void ignoresLeaderWithoutFollower() {
        assertThat(createHealth(createReport(0, createStatus(0, 0, 0))).servingGroupCount())
                .isZero();
    }

    @Test
    void doesNotCountRecoveringReplicaAsRedundancy() {
        ShardStatus.Builder recovering = createStatus(1, 1, 2);
        recovering.getGroupsBuilder(0).setRecovering(true);

        JurisdictionHealth health = createHealth(
                createReport(0, recovering),
                createReport(1, createStatus(1, 1, 2)),
                createReport(2, createStatus(1, 1, 2)));

        assertThat(health.survivesRegionLoss()).isFalse();
        assertThat(health.listProblems()).contains("n0 recovering");
    }

    @Test
    void reportsLostStateOnlyIfASecondSurveyConfirmsIt() {
        ShardStatus.Builder empty =
                ShardStatus.newBuilder().addGroups(GroupStatus.newBuilder().setRecovering(true));
        ShardStatus.Builder elected = ShardStatus.newBuilder()
                .addGroups(GroupStatus.newBuilder().setTerm(1).setElectable(true));
        JurisdictionHealth lost =
                createHealth(createReport(0, empty), createReport(1, empty), createReport(2, elected));
        JurisdictionHealth bootstrapped =
                createHealth(createReport(0, elected), createReport(1, elected), createReport(2, elected));

        assertThat(fetchHealth(lost, bootstrapped).needsRecovery()).isFalse();
        assertThat(fetchHealth(lost, lost).needsRecovery()).isTrue();
    }

    @Test
    void namesNodeWithFullDisk() {
        JurisdictionHealth health = createHealth(
                createReport(0, createStatus(0, 1, 2)),
                createReport(1, createStatus(0, 1, 2).setDiskFull(true)),
                createReport(2, createStatus(0, 1, 2)));

        assertThat(health.listProblems()).containsExactly("n1 has a full disk");
        assertThat(health.survivesRegionLoss()).isFalse();
    }

    @Test
    void laggingReplicaIsLastingProblemOnlyWithFullDisk() {
        ShardStatus.Builder lagging = createStatus(0, 0, 2);
        lagging.getGroupsBuilder(0).setCaughtUp(false);
        ShardReport first = createReport(0, createStatus(0, 0, 2));
        ShardReport third = createReport(2, createStatus(0, 0, 2));

        assertThat(createHealth(first, createReport(1, lagging), third).isServingWithLastingProblem())
                .isFalse();
        assertThat(createHealth(first, createReport(1, lagging.setDiskFull(true)), third)
                        .isServingWithLastingProblem())
                .isTrue();
        assertThat(createHealth(first, createReport(1, lagging)).isServingWithLastingProblem())
                .isFalse();
    }

    @Test
    void reportsRefusalInsteadOfOutage() {
        DomicileException refusal = new DomicileException(ErrorCode.PERMISSION_DENIED, "needs role admin");

        assertThatThrownBy(() ->
                        createHealth(new ShardReport("n0", "r0", 0, Optional.empty(), List.of(), Optional.of(refusal))))
                .isSameAs(refusal);
    }

    @Test
    void listsDiskAsRetiredOnlyIfEveryShardAgrees() {
        ShardStatus.Builder first = ShardStatus.newBuilder()
                .setDiskId(3)
                .addHolders(createHolder(0, 1, true))
                .addHolders(createHolder(0, 2, true))
                .addHolders(createHolder(2, 1, false));
        ShardStatus.Builder second = ShardStatus.newBuilder()
                .setDiskId(1)
                .addHolders(createHolder(0, 1, true))
                .addHolders(createHolder(0, 2, false));

        assertThat(DiskState.listDisks(TOPOLOGY, List.of(createReport(0, first), createReport(1, second))))
                .containsExactly(
                        new DiskState("n0", "0000000000000001", "retired"),
                        new DiskState("n0", "0000000000000002", "replaced"),
                        new DiskState("n0", "0000000000000003", "in_use"),
                        new DiskState("n1", "0000000000000001", "in_use"),
                        new DiskState("n2", "0000000000000001", "unreachable"));
        assertThat(DiskState.listDisksToRetire(TOPOLOGY, List.of(createReport(0, first), createReport(1, second))))
                .containsExactly(new DiskState("n0", "0000000000000002", "replaced"));
    }

    @Test
    void asksToRetireNoDiskThatOnlyFullShardListsBesideItsLeaders() {
        ShardStatus.Builder fullStatus =
                createStatus(0, 0, 0).setDiskId(1).setDiskFull(true).addHolders(createHolder(0, 2, false));
        ShardReport full = createReport(1, fullStatus);
        ShardReport leader = createReport(0, createStatus(0, 0, 0).setDiskId(3));
        ShardReport partialLeader = createReport(0, createStatus(0, 0, 2).setDiskId(3));
        ShardReport listingLeader =
                createReport(0, createStatus(0, 0, 0).setDiskId(3).addHolders(createHolder(0, 2, false)));

        assertThat(DiskState.listDisksToRetire(TOPOLOGY, List.of(leader, full))).isEmpty();
        assertThat(DiskState.listDisksToRetire(TOPOLOGY, List.of(partialLeader, full)))
                .hasSize(1);
        assertThat(DiskState.listDisksToRetire(TOPOLOGY, List.of(listingLeader, full)))
                .hasSize(1);
    }

    @Test
    void allowsARestartOnlyOfTheNodeThatHasAProblem() {
        Map<String, Consumer<ShardStatus.Builder>> faultsByProblem = Map.of(
                "n1 is catching up (partition 0)",
                        status -> status.getGroupsBuilder(0).setCaughtUp(false),
                "n1 is catching up (partition 1)",
                        status -> status.getGroupsBuilder(3).setTerm(2),
                "n1 is recovering (partition 0)",
                        status -> status.getGroupsBuilder(2).setRecovering(true),
                "n1 has a full disk (partitions 0, 1)", status -> status.setDiskFull(true));

        faultsByProblem.forEach((expectedProblem, fault) -> {
            ShardStatus.Builder status = createStatus(0, 1, 2);
            fault.accept(status);
            ShardReport[] reports = {
                createVoterReport(0, createStatus(0, 1, 2)),
                createVoterReport(1, status),
                createVoterReport(2, createStatus(0, 1, 2))
            };

            assertThat(listRestartProblems("n0", reports)).containsExactly(expectedProblem);
            assertThat(listRestartProblems("n1", reports)).isEmpty();
        });
    }

    @Test
    void refusesARestartWhileAnotherRegionIsDown() {
        ShardReport[] reports = {
            createVoterReport(0, createStatus(0, 2, 2)), createVoterReport(2, createStatus(0, 2, 2))
        };

        assertThat(listRestartProblems("n0", reports))
                .containsExactly(
                        "another region does not lead its home groups (partitions 0, 1)",
                        "n1 did not answer (partitions 0, 1)");
        assertThat(listRestartProblems("n1", reports)).isEmpty();
        assertThat(listRestartProblems("n1")).containsExactly("no leader answered (partitions 0, 1)");
    }

    private static List<String> listRestartProblems(String nodeName, ShardReport... reports) {
        return new RestartCheck(TOPOLOGY, List.of(reports))
                .listProblems(List.of(TOPOLOGY.findNode(nodeName).orElseThrow()));
    }

    private static ShardReport createVoterReport(int regionIndex, ShardStatus.Builder status) {
        status.getGroupsBuilderList().stream()
                .filter(group -> group.getLeaderRegion() == regionIndex)
                .forEach(group -> group.addAllQuorumNodeIds(List.of(0, 1, 2)));
        return createReport(regionIndex, status);
    }

    private static JurisdictionHealth fetchHealth(JurisdictionHealth... surveys) {
        var iterator = List.of(surveys).iterator();
        return JurisdictionHealth.fetchWithConfirmation(() -> CompletableFuture.completedFuture(iterator.next()))
                .join();
    }

    private static JurisdictionHealth createHealth(ShardReport... reports) {
        return JurisdictionHealth.create(TOPOLOGY, "eu", List.of(reports));
    }

    private static ShardStatus.Builder createStatus(int... leaderRegionByHome) {
        ShardStatus.Builder status = ShardStatus.newBuilder();
        for (int index = 0; index < 2 * leaderRegionByHome.length; index++) {
            int home = index % leaderRegionByHome.length;
            status.addGroups(GroupStatus.newBuilder()
                    .setPartition(index / leaderRegionByHome.length)
                    .setHome(home)
                    .setTerm(1)
                    .setLeaderRegion(leaderRegionByHome[home])
                    .setCaughtUp(true));
        }
        return status;
    }

    private static Holder createHolder(int nodeId, long diskId, boolean retired) {
        return Holder.newBuilder()
                .setNodeId(nodeId)
                .setDiskId(diskId)
                .setRetired(retired)
                .build();
    }

    private static ShardReport createReport(int regionIndex, ShardStatus.Builder status) {
        status.getGroupsBuilderList().forEach(group -> group.setLeading(group.getLeaderRegion() == regionIndex));
        return new ShardReport(
                "n" + regionIndex, "r" + regionIndex, 0, Optional.of(status.build()), List.of(), Optional.empty());
    }
}
