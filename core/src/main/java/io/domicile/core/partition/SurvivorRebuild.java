package io.domicile.core.partition;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.Holder;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a partition from its only surviving replica, on an operator's order.
 *
 * <p>The empty replicas elect the survivor unanimously, but it has no quorum to commit their disks as holders, so it
 * sends them nothing. With the order, it appends those holders to all three logs, and sends once the entries are durable
 * locally. A replica recovers only by copying the log up to its end, so every later leader has these entries, and
 * commits them before it can finish a move.
 */
public final class SurvivorRebuild {
    private static final Logger LOG = LoggerFactory.getLogger(SurvivorRebuild.class);

    /** The order expires, so that it cannot apply to a later failure. */
    private static final long PERMISSION_MILLIS = 10_000;

    private record Disk(int nodeId, long diskId) {}

    private final ShardContext context;
    private final Partitions partitions;
    private final Customers customers;
    private Set<Disk> permittedDisks = Set.of();
    private long permittedUntilMillis;

    public SurvivorRebuild(ShardContext context, Partitions partitions, Customers customers) {
        this.customers = customers;
        this.context = context;
        this.partitions = partitions;
    }

    /** Replaces the previous order. */
    public void permitDisks(List<Holder> disks) {
        permittedDisks = disks.stream()
                .map(disk -> new Disk(disk.getNodeId(), disk.getDiskId()))
                .collect(Collectors.toSet());
        permittedUntilMillis = context.getNowMillis() + PERMISSION_MILLIS;
    }

    public void tick() {
        if (context.getNowMillis() < permittedUntilMillis) {
            partitions.getAll().forEach(this::tryStartRebuild);
        }
    }

    private void tryStartRebuild(Partition partition) {
        List<Leader> leaders = partition.getGroups().stream()
                .map(RaftGroup::getLeader)
                .filter(leader -> leader != null && !leader.isServing())
                .toList();
        List<RemoteReplica> voters = partition.getGroups().stream()
                .flatMap(group -> group.listOtherVoters().stream())
                .distinct()
                .toList();
        // The source of an unfinished replica move is a voter too, and may have kept its disk.
        List<RemoteReplica> targets =
                voters.stream().filter(voter -> !partition.isHolder(voter)).toList();
        if (leaders.size() < partition.getGroups().size()
                || targets.stream()
                                .map(RemoteReplica::region)
                                .filter(region -> region != context.getRegion())
                                .distinct()
                                .count()
                        < 2
                || !targets.stream().allMatch(this::isPermitted)) {
            return;
        }
        List<Holder> holders = targets.stream()
                .map(target -> Holder.newBuilder()
                        .setReplicaId(target.id())
                        .setNodeId(target.peer().getNodeId())
                        .setDiskId(target.peer().getDiskId())
                        .build())
                .toList();
        new GapRepair(context, partition, customers).proposeRepairs();
        leaders.forEach(leader -> leader.propose(Entry.newBuilder().addAllHolders(holders)));
        targets.forEach(this::confirmWhenDurable);
        context.count(Counter.REBUILDS_FORCED);
        LOG.warn(
                "{}: rebuilds partition {} from this replica alone, on an operator's order; changes that it lacks are lost",
                context,
                partition.getIndex());
    }

    private boolean isPermitted(RemoteReplica replica) {
        return replica.isReachable()
                && permittedDisks.contains(
                        new Disk(replica.peer().getNodeId(), replica.peer().getDiskId()));
    }

    /** A new session can have another disk, which the entries do not name. */
    private void confirmWhenDurable(RemoteReplica target) {
        long session = target.getSession();
        context.getDurability().runWhenDurable(() -> {
            if (target.getSession() == session) {
                target.peer().confirmHolder(target);
            }
        });
    }
}
