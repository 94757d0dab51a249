package io.domicile.core.recovery;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.HolderSet;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.replica.ReplicaLifecycle;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.DeferredCutovers;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.RecoveryPlan;
import io.domicile.protocol.wire.Voter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and ends the {@link RecoveryPlan}s of one shard.
 *
 * <p>A restarted group may have no quorum until empty disks have copied its log, so it cannot commit them as holders first.
 * The plan, which every participant has stored, names them instead, and so does the first entry of each restarted group.
 */
final class PlanExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(PlanExecutor.class);

    private final RecoveryContext context;
    private final LocalShard localShard;
    private final Incarnations incarnations;
    private final Partitions partitions;
    private final ReplicaLifecycle lifecycle;

    PlanExecutor(RecoveryContext context, ReplicaLifecycle lifecycle) {
        this.context = context;
        localShard = context.localShard();
        incarnations = context.incarnations();
        partitions = context.partitions();
        this.lifecycle = lifecycle;
    }

    /** Returns whether {@code plan} has one voter in each region, and names only nodes of this jurisdiction. */
    boolean isValid(RecoveryPlan plan) {
        return plan.getVotersList().stream().map(Voter::getRegion).toList().equals(List.of(0, 1, 2))
                && Stream.concat(plan.getVotersList().stream(), plan.getParticipantsList().stream())
                        .allMatch(each -> each.getReplicaId() > 0
                                && findRegion(each.getNodeId()).equals(Optional.of(each.getRegion())))
                && plan.getHoldersList().stream().allMatch(holder -> HolderSet.isLive(holder) && isLocalDisk(holder));
    }

    boolean isLocalDisk(Holder holder) {
        return !holder.hasRelease() && findRegion(holder.getNodeId()).isPresent();
    }

    /** Distrusts the planned replicas first, so that after a crash none is trusted in the new incarnation. */
    void startIncarnation(int incarnation) {
        for (RecoveryPlan plan : incarnations.listOrderedPlans(incarnation)) {
            Partition partition = partitions.find(plan.getPartition());
            if (partition == null) {
                continue;
            }
            LOG.warn(
                    "{}: restarts partition {} on an operator's order; changes that all its replicas lack are lost",
                    localShard,
                    plan.getPartition());
            context.counters().count(Counter.REBUILDS_FORCED);
            partition.getGroups().forEach(RaftGroup::distrust);
            partition.getGroups().forEach(group -> DeferredCutovers.prepareParticipant(group, localShard));
            plan.getParticipantsList().stream()
                    .filter(each -> each.getNodeId() == localShard.getNodeId()
                            && each.getReplicaId() != partition.getReplicas().getLocalId())
                    .findFirst()
                    .ifPresent(local -> lifecycle.renumberReplica(partition, local.getReplicaId()));
        }
        incarnations.start(incarnation);
        partitions.getAll().forEach(partition -> partition.getReplicas().refresh());
    }

    void advancePlans() {
        for (RecoveryPlan plan : incarnations.listPlans()) {
            Partition partition = partitions.find(plan.getPartition());
            if (partition == null) {
                // A replica that is about to open can be elected, and then reconciles by the plan.
                if (lifecycle.findAssigned(plan.getPartition()) == null) {
                    incarnations.finishPlan(plan);
                }
            } else if (partition.getGroups().stream().allMatch(this::hasRestarted)) {
                incarnations.finishPlan(plan);
                partition.getReplicas().refresh();
            } else {
                admitDisks(partition, plan);
            }
        }
    }

    private boolean hasRestarted(RaftGroup group) {
        return group.getCommittedMembership().getVersion() >= MapRanges.getFirstVersion(incarnations.getCurrent())
                && !group.isReconciling()
                && !group.isRecovering();
    }

    private static void admitDisks(Partition partition, RecoveryPlan plan) {
        for (RemoteReplica other : partition.getReplicas().getListedOthers()) {
            if (other.isReachable()
                    && namesDisk(plan, other.peer().getNodeId(), other.peer().getDiskId())) {
                other.peer().confirmHolder(other);
            }
        }
    }

    static boolean namesDisk(RecoveryPlan plan, int nodeId, long diskId) {
        return plan.getHoldersList().stream()
                .anyMatch(each -> each.getNodeId() == nodeId && each.getDiskId() == diskId);
    }

    private Optional<Integer> findRegion(int nodeId) {
        return localShard
                .getTopology()
                .findLocation(nodeId)
                .filter(location -> location.jurisdiction()
                        .name()
                        .equals(localShard.getJurisdiction().name()))
                .map(Topology.Location::regionIndex);
    }
}
