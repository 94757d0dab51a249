package io.domicile.core.recovery;

import io.domicile.core.partition.Partition;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.wire.Holder;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a partition's only surviving replica fill two empty disks.
 *
 * <p>On an operator's order the empty replicas elect the survivor, but it has no quorum to commit their disks as holders,
 * so it sends them nothing. It therefore appends those holders to all three logs, and sends once the entries are durable
 * locally. A replica recovers only by copying the log up to its end, so every later leader has these entries, and
 * commits them before it can finish a move.
 */
final class SurvivorRebuild {
    private static final Logger LOG = LoggerFactory.getLogger(SurvivorRebuild.class);

    private final LocalShard localShard;
    private final Counters counters;
    private final Durability durability;

    SurvivorRebuild(LocalShard localShard, Counters counters, Durability durability) {
        this.localShard = localShard;
        this.counters = counters;
        this.durability = durability;
    }

    void tryAdmitDisks(Partition partition) {
        List<Leader> leaders = partition.getGroups().stream()
                .map(RaftGroup::getLeader)
                .filter(leader -> leader != null && !leader.mayPropose())
                .toList();
        List<RemoteReplica> voters = partition.getGroups().stream()
                .flatMap(group -> partition.listOtherVoters(group).stream())
                .distinct()
                .toList();
        // The source of an unfinished replica move is a voter too, and may have kept its disk.
        List<RemoteReplica> targets =
                voters.stream().filter(voter -> !partition.isHolder(voter)).toList();
        if (leaders.size() < partition.getGroups().size()
                || targets.stream()
                                .map(RemoteReplica::region)
                                .filter(region -> region != localShard.getRegion())
                                .distinct()
                                .count()
                        < 2
                || !targets.stream().allMatch(RemoteReplica::isReachable)) {
            return;
        }
        List<Holder> holders = targets.stream()
                .map(target -> Holder.newBuilder()
                        .setReplicaId(target.id())
                        .setNodeId(target.peer().getNodeId())
                        .setDiskId(target.peer().getDiskId())
                        .build())
                .toList();
        leaders.forEach(leader -> leader.proposeHolders(holders));
        targets.forEach(this::confirmWhenDurable);
        counters.count(Counter.REBUILDS_FORCED);
        LOG.warn(
                "{}: rebuilds partition {} from this replica alone, on an operator's order; changes that it lacks are lost",
                localShard,
                partition.getIndex());
    }

    /** A new session can have another disk, which the entries do not name. */
    private void confirmWhenDurable(RemoteReplica target) {
        long session = target.getSession();
        durability.runWhenDurable(() -> {
            if (target.getSession() == session) {
                target.peer().confirmHolder(target);
            }
        });
    }
}
