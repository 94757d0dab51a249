package io.domicile.core.recovery;

import io.domicile.core.raft.Quorums;
import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.RecoveryPlan;
import io.domicile.protocol.wire.RecoveryStatus;
import io.domicile.protocol.wire.ReplicaReport;
import io.domicile.protocol.wire.Voter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the shards report of one partition: whether it needs a recovery, and the plan for that. */
final class PartitionSurvey {
    private static final int QUORUM_REGION_COUNT = 2;
    private static final Comparator<GroupStatus> LOG_ORDER =
            Comparator.comparingLong(GroupStatus::getLastTerm).thenComparingLong(GroupStatus::getLastIndex);

    /** An open replica, which the map need not list. */
    private record Copy(Report report, int replicaId, List<GroupStatus> groups) {
        boolean isUnverified(int home) {
            return groups.stream().anyMatch(group -> group.getHome() == home && group.getUnverified());
        }

        boolean isTrusted(int home) {
            return groups.stream().anyMatch(group -> group.getHome() == home && !group.getRecovering());
        }
    }

    private final Topology topology;
    private final int partition;
    private final List<Topology.Replica> listed;
    private final Set<Integer> silentNodeIds;
    private final List<Copy> copies = new ArrayList<>();

    private PartitionSurvey(Topology topology, Topology.Jurisdiction map, int partition, Set<Integer> silentNodeIds) {
        this.topology = topology;
        this.partition = partition;
        this.silentNodeIds = silentNodeIds;
        listed = topology.listReplicas(map, partition);
    }

    /** Returns the surveys by partition index, or none if {@code reports} is empty. */
    static List<PartitionSurvey> surveyPartitions(Topology topology, List<Report> reports) {
        if (reports.isEmpty()) {
            return List.of();
        }
        Topology.Jurisdiction map =
                topology.locateNode(reports.getFirst().nodeId()).jurisdiction();
        Set<Integer> silentNodeIds = RecoveryProcedure.listSilentNodes(topology, map, reports).stream()
                .map(Topology.Node::id)
                .collect(Collectors.toSet());
        List<PartitionSurvey> surveys = IntStream.rangeClosed(0, topology.getCatalogPartition())
                .mapToObj(index -> new PartitionSurvey(topology, map, index, silentNodeIds))
                .toList();
        for (Report report : reports) {
            Map<Integer, Integer> replicaIds = report.status().getReplicasList().stream()
                    .collect(Collectors.toMap(ReplicaReport::getPartition, ReplicaReport::getReplicaId));
            report.status().getGroupsList().stream()
                    .collect(Collectors.groupingBy(GroupStatus::getPartition))
                    .forEach((index, groups) ->
                            surveys.get(index).copies.add(new Copy(report, replicaIds.getOrDefault(index, 0), groups)));
        }
        return surveys;
    }

    int getPartition() {
        return partition;
    }

    /** Returns whether a group can elect no leader, or has one that reconciles. */
    boolean needsRecovery() {
        return IntStream.range(0, Topology.REGION_COUNT).anyMatch(this::needsRecovery);
    }

    private boolean needsRecovery(int home) {
        // Only the newest leader knows whether a reconciliation has ended: a replica that restarted or lags still
        // reports it.
        boolean isReconciling = streamGroups(home)
                .filter(GroupStatus::getLeading)
                .max(Comparator.comparingLong(GroupStatus::getTerm))
                .filter(leader -> leader.getReconciling() && !leader.getEndsReconciliation())
                .isPresent();
        // The replicas of a new cluster are untrusted too, until they have met.
        return isReconciling
                || (streamGroups(home)
                                .anyMatch(group -> group.getElectable()
                                        && (group.getTerm() > 0 || group.getRecovering() || hasQuorumOfReplacedDisks()))
                        && !mayElectLeader(home)
                        && !mayElectUnanimously(home));
    }

    /** Unverified replicas need no operator, but the votes of all others. */
    private boolean mayElectUnanimously(int home) {
        return streamGroups(home).anyMatch(GroupStatus::getUnverified)
                && streamGroups(home)
                        .filter(group -> !group.getRecovering() || group.getUnverified())
                        .max(LOG_ORDER)
                        .filter(group -> Quorums.listVoters(group.getMembership()).stream()
                                .allMatch(voter -> silentNodeIds.contains(voter.getNodeId())
                                        || copies.stream()
                                                .anyMatch(copy -> copy.replicaId == voter.getReplicaId()
                                                        && (copy.isTrusted(home) || copy.isUnverified(home)))))
                        .isPresent();
    }

    /** Only the first disks of a new cluster can complete its bootstrap, and only if they were never restored. */
    private boolean hasQuorumOfReplacedDisks() {
        List<Holder> holders = copies.stream()
                .flatMap(copy -> copy.report.status().getHoldersList().stream())
                .toList();
        return spansQuorum(copies.stream()
                .map(Copy::report)
                .filter(report -> report.getRecovery().getStartedUntrusted()
                        || holders.stream()
                                .anyMatch(holder -> holder.getNodeId() == report.nodeId()
                                        && holder.getDiskId() != report.status().getDiskId()))
                .map(Report::region));
    }

    /** Returns whether a run must restart this partition, even if only another one makes the run necessary. */
    boolean needsPlan() {
        return needsRecovery()
                || streamNewestMemberships()
                        .anyMatch(membership -> membership.getReconciling()
                                || Quorums.listVoters(membership).stream()
                                        .anyMatch(voter -> voter.getReplicaId()
                                                > listed.getLast().id()));
    }

    /** A restored or lagging replica can still have a plan that the newest logs have finished. */
    boolean hasUnfinishedPlan() {
        return copies.stream()
                .map(copy -> copy.report.getRecovery())
                .filter(status -> status.getPlansList().stream().anyMatch(plan -> plan.getPartition() == partition))
                .anyMatch(status -> streamNewestMemberships()
                        .anyMatch(membership -> membership.getReconciling()
                                || membership.getVersion() < MapRanges.getFirstVersion(status.getIncarnation())));
    }

    /** Returns the time up to which the newest replica has the writes, or 0. */
    long getNewestWriteMillis() {
        return streamStatusesWithState()
                .mapToLong(status -> status.getLaggingWriteMillisOrDefault(partition, status.getNewestWriteMillis()))
                .max()
                .orElse(0);
    }

    /** Like {@link #getNewestWriteMillis}, but later if a replica has been idle and caught up since. */
    long getCompleteUntilMillis() {
        return streamStatusesWithState()
                .mapToLong(RecoveryStatus::getCaughtUpMillis)
                .reduce(getNewestWriteMillis(), Math::max);
    }

    private Stream<RecoveryStatus> streamStatusesWithState() {
        return copies.stream()
                .filter(copy -> copy.groups.stream().anyMatch(GroupStatus::getElectable))
                .map(copy -> copy.report.getRecovery());
    }

    /** Returns whether no node has any state of one of the groups. */
    boolean hasEmptyGroup() {
        return (copies.isEmpty() && silentNodeIds.isEmpty())
                || IntStream.range(0, Topology.REGION_COUNT)
                        .anyMatch(home -> streamGroups(home).findAny().isPresent()
                                && streamGroups(home).noneMatch(GroupStatus::getElectable));
    }

    /** Returns whether the map lists a replica on a node that is not removed in enough regions for a quorum. */
    boolean hasQuorumOfMembers() {
        return spansQuorum(listed.stream().filter(this::isOnMember).map(Topology.Replica::region));
    }

    /** Returns whether enough listed nodes have opened a replica. */
    boolean hasQuorumOfParticipants() {
        return spansQuorum(listed.stream().filter(this::hasCopy).map(Topology.Replica::region));
    }

    RecoveryPlan createPlan(int incarnation, List<Report> reports) {
        RecoveryPlan.Builder plan = RecoveryPlan.newBuilder().setPartition(partition);
        Set<Holder> holders = new LinkedHashSet<>();
        copies.stream()
                .flatMap(copy -> copy.report.getRecovery().getPlansList().stream())
                .filter(earlier -> earlier.getPartition() == partition)
                .forEach(earlier -> holders.addAll(earlier.getHoldersList()));
        int unlistedId = MapRanges.getUnlistedReplicaId(incarnation);
        for (Copy copy : copies) {
            int nodeId = copy.report.nodeId();
            int replicaId = listed.stream()
                    .filter(replica -> replica.nodeId() == nodeId)
                    .map(Topology.Replica::id)
                    .findFirst()
                    .orElse(copy.replicaId);
            plan.addParticipants(encodeReplica(new Topology.Replica(replicaId, nodeId, copy.report.region())));
            // A newer log can have the release of a restored replica, so its disk needs a release under another id.
            holders.add(createHolder(copy.report, isListed(nodeId) ? replicaId : unlistedId, incarnation));
        }
        // A node that has just received the map may open its replica later, under an id that a log has released.
        for (Report report : reports) {
            listed.stream()
                    .filter(replica -> replica.nodeId() == report.nodeId() && !hasCopy(replica))
                    .forEach(replica -> holders.add(createHolder(report, replica.id(), incarnation)));
        }
        selectFormerHosts(reports).forEach(report -> holders.add(createHolder(report, unlistedId, incarnation)));
        IntStream.range(0, Topology.REGION_COUNT)
                .mapToObj(this::selectVoter)
                .forEach(voter -> plan.addVoters(encodeReplica(voter)));
        return plan.addAllHolders(holders).build();
    }

    /**
     * Selects the reports of unlisted nodes that may have dropped a replica. A disk that was copied during that erasure
     * opens no replica, but holds its data.
     */
    private Stream<Report> selectFormerHosts(List<Report> reports) {
        Set<Integer> releasedNodeIds = copies.stream()
                .flatMap(copy -> copy.report.getRecovery().getReleasedDisksList().stream())
                .map(Holder::getNodeId)
                .collect(Collectors.toSet());
        // In the lost history, the partition can have passed through any node of these regions.
        Set<Integer> changedRegions = listed.stream()
                .filter(replica -> replica.id() > Topology.REGION_COUNT && !isVoterInNewestLogs(replica))
                .map(Topology.Replica::region)
                .collect(Collectors.toSet());
        return reports.stream()
                .filter(report -> !isListed(report.nodeId())
                        && (report.getRecovery().getDroppedPartitionsList().contains(partition)
                                || releasedNodeIds.contains(report.nodeId())
                                || changedRegions.contains(report.region())));
    }

    private boolean isVoterInNewestLogs(Topology.Replica replica) {
        return streamNewestMemberships()
                .allMatch(membership -> Quorums.listVoters(membership).stream()
                        .anyMatch(voter -> voter.getReplicaId() == replica.id()));
    }

    private Stream<Membership> streamNewestMemberships() {
        return IntStream.range(0, Topology.REGION_COUNT)
                .boxed()
                .flatMap(home -> streamGroups(home).max(LOG_ORDER).stream())
                .map(GroupStatus::getMembership);
    }

    private boolean isListed(int nodeId) {
        return listed.stream().anyMatch(replica -> replica.nodeId() == nodeId);
    }

    private static Holder createHolder(Report report, int replicaId, int incarnation) {
        return Holder.newBuilder()
                .setReplicaId(replicaId)
                .setNodeId(report.nodeId())
                .setDiskId(report.status().getDiskId())
                .setIncarnation(incarnation)
                .build();
    }

    /** Returns whether every participant of {@code plan} still has a replica. */
    boolean hasParticipants(RecoveryPlan plan) {
        return plan.getParticipantsList().stream()
                .allMatch(participant ->
                        copies.stream().anyMatch(copy -> copy.report.nodeId() == participant.getNodeId()));
    }

    /** Returns whether a replica with state is on a disk that {@code plan} does not name. */
    boolean hasStateOutside(RecoveryPlan plan) {
        return copies.stream()
                .anyMatch(copy -> copy.groups.stream().anyMatch(GroupStatus::getElectable)
                        && !PlanExecutor.namesDisk(
                                plan, copy.report.nodeId(), copy.report.status().getDiskId()));
    }

    /** The trusted replica with the newest log gets every trusted vote. A silent node may have a newer membership. */
    private boolean mayElectLeader(int home) {
        Membership membership = streamGroups(home)
                .filter(group -> !group.getRecovering())
                .max(LOG_ORDER)
                .map(GroupStatus::getMembership)
                .orElse(Membership.getDefaultInstance());
        List<Copy> trusted =
                copies.stream().filter(copy -> copy.isTrusted(home)).toList();
        List<Integer> silentRegions = listed.stream()
                .filter(replica -> silentNodeIds.contains(replica.nodeId()))
                .map(Topology.Replica::region)
                .toList();
        if (membership.getVersion() == 0 || !silentRegions.isEmpty()) {
            return spansQuorum(
                    Stream.concat(silentRegions.stream(), trusted.stream().map(copy -> copy.report.region())));
        }
        return Quorums.computeQuorumValue(
                        membership, id -> trusted.stream().anyMatch(copy -> copy.replicaId == id) ? 1 : 0)
                == 1;
    }

    /** Prefers the newest replica, which no report of the lost history can remove from the map. */
    private Topology.Replica selectVoter(int region) {
        return listed.stream()
                .filter(replica -> replica.region() == region)
                .max(Comparator.comparing(this::hasCopy)
                        .thenComparing(this::isOnMember)
                        .thenComparingInt(Topology.Replica::id))
                .orElseThrow();
    }

    private boolean hasCopy(Topology.Replica replica) {
        return copies.stream().anyMatch(copy -> copy.report.nodeId() == replica.nodeId());
    }

    private boolean isOnMember(Topology.Replica replica) {
        return topology.getNode(replica.nodeId()).state() != Topology.NodeState.REMOVED;
    }

    private Stream<GroupStatus> streamGroups(int home) {
        return copies.stream().flatMap(copy -> copy.groups.stream()).filter(group -> group.getHome() == home);
    }

    private static boolean spansQuorum(Stream<Integer> regions) {
        return regions.distinct().count() >= QUORUM_REGION_COUNT;
    }

    private static Voter encodeReplica(Topology.Replica replica) {
        return Voter.newBuilder()
                .setReplicaId(replica.id())
                .setNodeId(replica.nodeId())
                .setRegion(replica.region())
                .build();
    }
}
