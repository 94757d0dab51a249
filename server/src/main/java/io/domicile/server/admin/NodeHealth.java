package io.domicile.server.admin;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.ShardStatus;
import io.netty.util.NetUtil;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the shards of one node report.
 *
 * @param state {@code up}, {@code slow}, {@code waiting_for_peers}, {@code waiting_for_founding_confirmation}, {@code catching_up}, {@code recovering} or {@code unreachable}
 * @param diskFull the data volume has no space left
 * @param damagedCustomerCount the customers whose records the node is repairing from another replica
 * @param unrepairableCustomerCount those of them that are damaged on every replica
 * @param draining the operator has ordered the node's replicas to move away
 * @param replicaCount the partitions in which the node votes
 * @param leaderCount the groups that the node leads
 * @param release like the two feature levels, it is null if the node has not answered
 */
public record NodeHealth(
        String name,
        String jurisdiction,
        String region,
        String endpoint,
        String state,
        boolean diskFull,
        int damagedCustomerCount,
        int unrepairableCustomerCount,
        boolean draining,
        int replicaCount,
        int leaderCount,
        @Nullable String release,
        @Nullable Integer supportedLevel,
        @Nullable Integer activeLevel) {
    private static final String UP = "up";
    private static final String SLOW = "slow";
    private static final String UNREACHABLE = "unreachable";

    static NodeHealth create(
            Topology topology, Topology.Location location, Topology.Node node, List<ShardReport> reports) {
        List<ShardStatus> shards = reports.stream()
                .filter(report -> report.nodeName().equals(node.name()))
                .flatMap(report -> report.status().stream())
                .toList();
        List<GroupStatus> groups =
                shards.stream().flatMap(shard -> shard.getGroupsList().stream()).toList();
        String state;
        if (shards.size() < topology.shardCount()) {
            state = UNREACHABLE;
        } else if (shards.stream().anyMatch(ShardStatus::getAwaitsFoundingConfirmation)) {
            state = "waiting_for_founding_confirmation";
        } else if (groups.stream().anyMatch(GroupStatus::getRecovering)
                || !hasOpenedAllReplicas(topology, node.id(), shards)) {
            state = "recovering";
        } else if (!groups.stream().allMatch(GroupStatus::getCaughtUp)) {
            state = "catching_up";
        } else if (shards.stream().anyMatch(ShardStatus::getRefusesClients)) {
            state = "waiting_for_peers";
        } else {
            state = shards.stream().anyMatch(ShardStatus::getSlow) ? SLOW : UP;
        }
        Optional<ShardStatus> first = shards.stream().findFirst();
        return new NodeHealth(
                node.name(),
                location.jurisdiction().name(),
                location.getRegion().name(),
                NetUtil.toSocketAddressString(node.host(), node.port()),
                state,
                shards.stream().anyMatch(ShardStatus::getDiskFull),
                shards.stream().mapToInt(ShardStatus::getDamagedCustomerCount).sum(),
                shards.stream()
                        .mapToInt(ShardStatus::getUnrepairableCustomerCount)
                        .sum(),
                node.state() == Topology.NodeState.DRAINING,
                countVotingPartitions(topology, location, node, reports),
                (int) groups.stream().filter(GroupStatus::getLeading).count(),
                first.map(ShardStatus::getRelease).orElse(null),
                first.map(shard -> shard.getFeatures().getSupported().getLevel())
                        .orElse(null),
                first.map(shard -> shard.getFeatures().getActive().getLevel()).orElse(null));
    }

    /** The map lags behind a change of voters, so it counts only for the partitions of which no leader has answered. */
    private static int countVotingPartitions(
            Topology topology, Topology.Location location, Topology.Node node, List<ShardReport> reports) {
        Map<Integer, Boolean> votesByPartition = reports.stream()
                .flatMap(report -> report.status().stream())
                .flatMap(shard -> shard.getGroupsList().stream())
                .filter(group -> group.getQuorumNodeIdsCount() > 0)
                .collect(Collectors.toMap(
                        GroupStatus::getPartition,
                        group -> group.getQuorumNodeIdsList().contains(node.id()),
                        Boolean::logicalOr));
        for (int partition : topology.listPartitions(node.id())) {
            votesByPartition.putIfAbsent(
                    partition,
                    topology.getReplica(location.jurisdiction(), partition, location.regionIndex())
                                    .id()
                            == node.id());
        }
        return Collections.frequency(votesByPartition.values(), true);
    }

    /** A replica that the map lists has no groups to report until its shard has opened it. */
    public static boolean hasOpenedAllReplicas(Topology topology, int nodeId, List<ShardStatus> shards) {
        return shards.stream()
                .flatMap(shard -> shard.getGroupsList().stream())
                .map(GroupStatus::getPartition)
                .collect(Collectors.toSet())
                .containsAll(topology.listPartitions(nodeId));
    }

    @JsonIgnore
    public boolean isUnreachable() {
        return state.equals(UNREACHABLE);
    }

    public boolean isUp() {
        return state.equals(UP) || isSlow();
    }

    @JsonIgnore
    public boolean isSlow() {
        return state.equals(SLOW);
    }
}
