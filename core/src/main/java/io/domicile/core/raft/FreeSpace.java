package io.domicile.core.raft;

import io.domicile.core.peer.Peer;
import io.domicile.core.peer.RemoteReplica;
import java.util.List;
import java.util.function.Predicate;

/**
 * What the free disk space of a group's voters permits, according to their last heartbeats.
 *
 * <p>A shard reports no capacity while its log still has preallocated space. Leaders then admit no more writes, and
 * the writes that they have admitted commit in that space. Otherwise those would block the group's log, and with it the
 * first commit of every later leader, on which reads depend.
 */
public final class FreeSpace {
    private FreeSpace() {}

    /** Returns whether the group's leader, which is this replica, may propose contents. */
    public static boolean admitsContents(RaftGroup group) {
        return group.context.hasCapacity() && hasQuorum(group, true, FreeSpace::canStore);
    }

    /** Returns whether two regions are known to be full, so that no other leader would admit contents either. */
    public static boolean isExhausted(RaftGroup group) {
        return !hasQuorum(group, group.context.hasCapacity(), peer -> peer.hasCapacity() || !peer.isReachable());
    }

    /** Returns whether no follower has space, so that no other leader could commit what this one cannot. */
    static boolean blocksCommit(RaftGroup group) {
        return !hasQuorum(group, true, FreeSpace::canStore);
    }

    /** Returns whether a follower may put contents into its log's space. A full one may only if commits need it. */
    static boolean acceptsContents(RaftGroup group, RemoteReplica leader) {
        return group.context.hasCapacity()
                || (group.isVoter() && !hasQuorum(group, false, peer -> peer.equals(leader.peer()) || canStore(peer)));
    }

    private static boolean canStore(Peer peer) {
        return peer.hasCapacity() && peer.isReachable();
    }

    private static boolean hasQuorum(RaftGroup group, boolean countsSelf, Predicate<Peer> countsPeer) {
        List<RemoteReplica> others = group.replicas.getListedOthers();
        return Quorums.computeQuorumValue(group.state.getMembership(), replicaId -> {
                    for (RemoteReplica replica : others) {
                        if (replica.id() == replicaId) {
                            return countsPeer.test(replica.peer()) ? 1 : 0;
                        }
                    }
                    // A voter that this node's map does not list yet counts, since nothing shows that it is full.
                    return countsSelf || replicaId != group.getReplicaId() ? 1 : 0;
                })
                == 1;
    }
}
