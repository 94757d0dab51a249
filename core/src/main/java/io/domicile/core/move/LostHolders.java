package io.domicile.core.move;

import io.domicile.core.raft.HolderSet;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.BackupHolders;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Holder;
import java.util.stream.Stream;

/** Finds the holders that a recovery has lost. They may have a customer whose arrival no jurisdiction remembers. */
public final class LostHolders {
    private final LocalShard localShard;
    private final Incarnations incarnations;

    public LostHolders(LocalShard localShard, Incarnations incarnations) {
        this.localShard = localShard;
        this.incarnations = incarnations;
    }

    /** Returns whether {@code group} has such a holder that is not retired. A reconciliation adds them at its end. */
    public boolean hasLostHolders(Partition partition, RaftGroup group) {
        return group.getMembership().getReconciling()
                || Stream.concat(group.getHolders().stream(), listMissingBackups(partition, group))
                        .anyMatch(holder -> HolderSet.isLive(holder) && isLost(partition, group, holder));
    }

    private Stream<Holder> listMissingBackups(Partition partition, RaftGroup group) {
        return partition.getIndex() == localShard.getTopology().getCatalogPartition()
                ? Stream.empty()
                : BackupHolders.listChanges(localShard.getJurisdiction(), group).stream();
    }

    private boolean isLost(Partition partition, RaftGroup group, Holder holder) {
        return BackupHolders.isBackup(holder)
                ? !incarnations.isBackupReconciled(holder.getDiskId())
                : holder.getIncarnation() < incarnations.getCurrent() && !isCurrentDisk(partition, group, holder);
    }

    private boolean isCurrentDisk(Partition partition, RaftGroup group, Holder holder) {
        if (holder.getNodeId() == localShard.getNodeId()) {
            return holder.getDiskId() == localShard.getDiskId();
        }
        // A placeholder can have id 0, which is also the id of a peer that was never seen.
        return holder.getDiskId() != 0
                && localShard
                        .getTopology()
                        .findNode(holder.getNodeId())
                        .filter(node -> node.state() != Topology.NodeState.REMOVED)
                        .isPresent()
                && partition.listRemoteReplicas(group).stream()
                        .anyMatch(replica -> replica.peer().getNodeId() == holder.getNodeId()
                                && replica.peer().getDiskId() == holder.getDiskId());
    }
}
