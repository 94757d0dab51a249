package io.domicile.core.replica;

import io.domicile.core.raft.Leader;
import io.domicile.core.raft.Quorums;
import io.domicile.core.raft.RaftGroup;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.ReplicaReport;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.protocol.wire.Voter;
import java.util.List;
import java.util.stream.Stream;

/** Describes one replica for operators and for the catalog. */
public final class PartitionStatus {
    private PartitionStatus() {}

    /** Adds the groups and the report of {@code partition} to {@code target}. */
    public static void addStatus(Partition partition, ShardStatus.Builder target, int localRegion) {
        ShardStatus status = partition.computeStatus(() -> describePartition(partition, localRegion));
        target.addAllGroups(status.getGroupsList()).addAllReplicas(status.getReplicasList());
    }

    private static ShardStatus describePartition(Partition partition, int localRegion) {
        ShardStatus.Builder status = ShardStatus.newBuilder();
        partition.getGroups().forEach(group -> status.addGroups(describeGroup(partition, group, localRegion)));
        boolean isLagging = !status.getGroupsList().stream().allMatch(GroupStatus::getCaughtUp);
        return status.addReplicas(describeReplica(partition).setLagging(isLagging))
                .build();
    }

    private static GroupStatus.Builder describeGroup(Partition partition, RaftGroup group, int localRegion) {
        GroupStatus.Builder status = GroupStatus.newBuilder()
                .setPartition(group.getPartition())
                .setHome(group.getHome())
                .setTerm(group.getTerm())
                .setRecovering(group.isRecovering())
                .setReconciling(group.isReconciling())
                .setEndsReconciliation(
                        group.isReconciling() && !group.getMembership().getReconciling())
                .setElectable(group.isElectable())
                .setUnverified(group.isUnverified())
                .setAwaitsMerge(group.isAwaitingMerge())
                .setMembership(group.getMembership())
                .setLastTerm(group.getLastTerm())
                .setLastIndex(group.getLastIndex())
                .setAppliedIndex(partition.getAppliedIndex(group));
        Leader leadership = group.getLeader();
        Topology.Replica leader = group.getRemoteLeader();
        if (leadership != null) {
            status.setLeading(true)
                    .setBlockedByStall(leadership.isBlockedByStall())
                    .setLeaderRegion(localRegion)
                    .setCaughtUp(leadership.isServing() && partition.hasAllRecords());
            Quorums.listVoters(group.getMembership()).forEach(voter -> status.addQuorumNodeIds(voter.getNodeId()));
        } else if (leader != null) {
            status.setLeaderRegion(leader.region()).setCaughtUp(group.isCaughtUpFollower());
            if (group.isVoter()
                    && partition.getReplicas().resolve(leader).peer().isReachable()) {
                status.setReachableLeaderNodeId(leader.nodeId());
            }
        }
        return status;
    }

    private static ReplicaReport.Builder describeReplica(Partition partition) {
        int localId = partition.getReplicas().getLocalId();
        List<Membership> memberships = partition.getGroups().stream()
                .map(RaftGroup::getCommittedMembership)
                .toList();
        ReplicaReport.Builder report = ReplicaReport.newBuilder()
                .setPartition(partition.getIndex())
                .setReplicaId(localId)
                .setWorkCount(partition.getWorkCount());
        if (memberships.stream().allMatch(membership -> membership.getVersion() > 0)) {
            for (int region = 0; region < Topology.REGION_COUNT; region++) {
                report.addVoterIds(partition.getOldestVoterId(region));
            }
            report.setVoting(partition.isVoting());
        }
        Stream.concat(memberships.stream(), partition.getGroups().stream().map(RaftGroup::getMembership))
                .flatMap(membership -> Quorums.listVoters(membership).stream())
                .map(Voter::getNodeId)
                .distinct()
                .forEach(report::addVoterNodeIds);
        return report;
    }
}
