package io.domicile.core.replica;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.GroupRestart;
import io.domicile.core.raft.HolderSet;
import io.domicile.core.raft.RaftGroup;
import io.domicile.protocol.wire.Holder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** Decides which disks may receive a partition's data. Each append asks, so it caches the answers. */
final class HolderCheck {
    private final List<RaftGroup> groups;
    private final ReplicaSet replicas;

    /** Pairs of a replica id and a disk id that all three holder sets have listed as live since they last changed. */
    private final LongArrayList liveHolders = new LongArrayList();

    HolderCheck(List<RaftGroup> groups, ReplicaSet replicas) {
        this.replicas = replicas;
        this.groups = groups;
        groups.forEach(group -> group.addHolderListener(liveHolders::clear));
    }

    /** Returns whether the replica's disk is in the holder set of all three groups, so that it may receive data. */
    boolean isHolder(RemoteReplica replica) {
        long diskId = replica.peer().getDiskId();
        for (int position = 0; position < liveHolders.size(); position += 2) {
            if (liveHolders.getLong(position) == replica.id() && liveHolders.getLong(position + 1) == diskId) {
                return true;
            }
        }
        boolean isListed = true;
        for (int home = 0; home < groups.size(); home++) {
            Holder holder =
                    groups.get(home).findHolder(replica.id(), replica.peer().getNodeId(), diskId);
            if (holder != null && isReleaseVoided(holder)) {
                holder = null;
            }
            // A restarted leader may not know that a holder entry is committed, and needs that holder to find out.
            if (holder == null ? !replica.peer().isConfirmedHolder(replica) : !HolderSet.isLive(holder)) {
                return false;
            }
            isListed &= holder != null;
        }
        if (isListed) {
            liveHolders.add(replica.id());
            liveHolders.add(diskId);
        }
        return true;
    }

    /** The group may need this disk for the quorum that commits the holders of its restart. */
    private boolean isReleaseVoided(Holder holder) {
        GroupRestart restart = replicas.findRestart();
        return holder.hasRelease()
                && restart != null
                && restart.holders().stream().anyMatch(planned -> HolderSet.supersedes(planned, holder));
    }
}
