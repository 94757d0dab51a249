package io.domicile.core.replica;

import io.domicile.core.customer.SystemKeys;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.DiskCapacity;
import io.domicile.core.raft.LogEntry;
import io.domicile.core.raft.Quorums;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.PartitionEntry;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.wire.Membership;
import io.domicile.storage.LogPriority;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/**
 * What the free disk space of a group's voters permits, according to their last heartbeats.
 *
 * <p>A shard reports no capacity while its log still has preallocated space. Leaders then admit no more writes, and
 * the writes that they have admitted commit in that space. Otherwise those would block the group's log, and with it the
 * first commit of every later leader, on which reads depend.
 *
 * <p>Other changes are admitted by their {@link LogPriority}.
 */
public final class FreeSpace implements DiskCapacity {
    private final ShardHealth health;
    private final ReplicaSet replicas;

    private final IntToLongFunction storingVoters = this::countStoringVoter;

    /** A bit for each home whose group has had a quorum with space since the last tick. */
    private int admittingHomes;

    FreeSpace(ShardHealth health, ReplicaSet replicas) {
        this.health = health;
        this.replicas = replicas;
    }

    /** Returns whether the group's leader, which is this replica, may propose contents. */
    public boolean admitsContents(int home, RaftGroup group) {
        if ((admittingHomes & (1 << home)) == 0 && blocksCommit(group.getMembership())) {
            return false;
        }
        // Only the next tick ends the admission.
        group.wake();
        admittingHomes |= 1 << home;
        return health.hasCapacity();
    }

    /** Returns whether the group's leader, which is this replica, may propose a change of {@code priority}. */
    public boolean admitsChange(Membership membership, LogPriority priority) {
        return health.hasLogSpaceFor(priority)
                && (hasQuorum(membership, true, peer -> canAppend(peer, priority))
                        || !hasQuorum(membership, true, Peer::isReachable));
    }

    /** Returns whether this replica and the others have {@code byteCount} of disk space for the rewrite of a purge. */
    public boolean admitsRewrite(long byteCount) {
        return health.getRewriteSpaceBytes() >= byteCount
                && replicas.getListedOthers().stream()
                        .allMatch(other -> other.peer().mayHaveRewriteSpace(byteCount));
    }

    void tick() {
        admittingHomes = 0;
    }

    /** Returns whether too few reachable voters have space, so that no other leader would admit contents either. */
    public boolean isExhausted(Membership membership) {
        return hasQuorum(membership, true, Peer::isReachable)
                && !hasQuorum(membership, health.hasCapacity(), FreeSpace::canStore);
    }

    @Override
    public boolean blocksCommit(Membership membership) {
        return Quorums.computeQuorumValue(membership, storingVoters) == 0;
    }

    /** A full follower puts contents into its log's preallocated space only if commits need it. */
    @Override
    public boolean acceptsContents(Membership membership, Replica leader) {
        return (health.hasCapacity() || isNeededForCommit(membership, leader, FreeSpace::canStore))
                && !health.isBacklogged();
    }

    @Override
    public boolean mayUseLogReserve(Membership membership, Replica leader) {
        return isNeededForCommit(membership, leader, peer -> canAppend(peer, LogPriority.ADMITTED_CHANGE));
    }

    @Override
    public boolean hasLogCapacity() {
        return health.hasLogSpaceFor(LogPriority.ADMITTED_CHANGE);
    }

    @Override
    public boolean hasLogCapacityFor(LogEntry entry) {
        ChangeView change = PartitionEntry.from(entry).getChange();
        return hasLogCapacity()
                || (health.hasLogSpaceFor(LogPriority.CATALOG_EDIT)
                        && PartitionEntry.from(entry).hasChange()
                        && (Digest.isCatalog(change.getDigestHigh(), change.getDigestLow()) || releasesLock(change)));
    }

    private static boolean releasesLock(ChangeView change) {
        for (RecordView mutation = change.readFirstMutation(); mutation != null; mutation = change.readNextMutation()) {
            if (mutation.isDeleted() && mutation.getKey().toByteString().equals(SystemKeys.INTENT)) {
                return true;
            }
        }
        return false;
    }

    private boolean isNeededForCommit(Membership membership, Replica leader, Predicate<Peer> hasSpace) {
        return Quorums.isVoter(membership, replicas.getLocalId())
                && !hasQuorum(membership, false, peer -> peer.getNodeId() == leader.nodeId() || hasSpace.test(peer));
    }

    private static boolean canAppend(Peer peer, LogPriority priority) {
        return peer.hasLogSpaceFor(priority) && peer.isReachable();
    }

    private static boolean canStore(Peer peer) {
        return peer.hasCapacity() && peer.isReachable();
    }

    private boolean hasQuorum(Membership membership, boolean countsSelf, Predicate<Peer> countsPeer) {
        return Quorums.computeQuorumValue(membership, replicaId -> countVoter(replicaId, countsSelf, countsPeer)) == 1;
    }

    private int countStoringVoter(int replicaId) {
        return countVoter(replicaId, true, FreeSpace::canStore);
    }

    private int countVoter(int replicaId, boolean countsSelf, Predicate<Peer> countsPeer) {
        List<RemoteReplica> others = replicas.getListedOthers();
        for (int index = 0; index < others.size(); index++) {
            if (others.get(index).id() == replicaId) {
                return countsPeer.test(others.get(index).peer()) ? 1 : 0;
            }
        }
        // A voter that this node's map does not list yet counts, since nothing shows that it is full.
        return countsSelf || replicaId != replicas.getLocalId() ? 1 : 0;
    }
}
