package io.domicile.core.raft;

import io.domicile.core.peer.Peer;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ReplyTimer;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.ClaimReply;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.Heartbeat;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One term of leadership: it appends, commits and holds the lease. It is discarded when the replica steps down. */
public final class Leader {
    /** The share of the support time that a lease lasts. The rest covers clock drift. */
    private static final double LEASE_FRACTION = 0.9;

    private static final long COMMIT_TIMEOUT_MILLIS = 2_000;
    private static final long CAMPAIGN_BACKOFF_MILLIS = 500;

    private final RaftGroup group;
    private final ShardContext context;
    private final List<Replicator> replicators = new ArrayList<>();
    private final ReplyTimer commitTimer = new ReplyTimer();
    private final Succession succession;
    private final long firstIndex;
    private long lastMembershipIndex;
    private long lastHolderIndex;
    private long durableIndex;
    private long syncRequestedIndex;
    private long lastSupportMillis;
    private long leaseUntilMillis;
    private long leaseUntilWallMillis;
    private long confirmedRound;
    private boolean claimed;
    private boolean reconciled;
    private boolean announceCommit;

    Leader(RaftGroup group) {
        this.group = group;
        context = group.context;
        group.listRemoteReplicas().forEach(replica -> replicators.add(new Replicator(group, replica, false)));
        succession = new Succession(group, replicators);
        firstIndex = group.log.getLastIndex() + 1;
        lastSupportMillis = context.getNowMillis();
        commitTimer.start(lastSupportMillis, COMMIT_TIMEOUT_MILLIS);
    }

    void start(boolean forced) {
        Membership membership = group.state.getMembership();
        propose(Entry.newBuilder()
                .setMembership(membership.toBuilder().setReconciling(forced || membership.getReconciling()))
                .addAllHolders(group.state.getHolders().getHolders()));
    }

    /** Returns whether every entry of earlier terms is committed and no handover is in progress. */
    public boolean mayPropose() {
        return group.getCommitIndex() >= firstIndex && !succession.isInProgress();
    }

    /** Returns whether this leader may act on customers. */
    public boolean isServing() {
        reconciled = reconciled || !group.isReconciling();
        return reconciled && mayPropose();
    }

    /** Returns whether no other replica can have been elected. The wall clock reveals a suspended machine. */
    public boolean hasLease() {
        return context.getNowMillis() < leaseUntilMillis && context.getWallMillis() < leaseUntilWallMillis;
    }

    /** Returns the latest heartbeat round in which a follower confirmed this leadership. */
    public long getConfirmedRound() {
        return confirmedRound;
    }

    /** Returns whether no heartbeat has carried this leadership yet. */
    public boolean isUnclaimed() {
        return !claimed;
    }

    /** Returns whether a change of the holder set is proposed but not committed. */
    public boolean isChangingHolders() {
        return lastHolderIndex > group.getCommitIndex();
    }

    public long getUncommittedBytes() {
        return group.log.countBytes(group.getCommitIndex(), group.log.getLastIndex());
    }

    /** Appends an entry and returns its index. */
    public long propose(Entry.Builder entry) {
        long index = group.log.getLastIndex() + 1;
        group.state.writeEntry(
                index, LogEntry.encode(entry.setTerm(group.state.getTerm()).build()));
        lastMembershipIndex = entry.hasMembership() ? index : lastMembershipIndex;
        lastHolderIndex = entry.getHoldersCount() > 0 ? index : lastHolderIndex;
        return index;
    }

    /** Tells the followers the commit index at the next flush, instead of with the next entry or heartbeat. */
    public void announceCommit() {
        announceCommit = true;
    }

    /** Adds this leadership to a heartbeat, if {@code peer} hosts one of its followers. */
    public void addClaim(Peer peer, Heartbeat.Builder heartbeat) {
        claimed = true;
        for (Replicator replicator : replicators) {
            if (replicator.getReplica().peer().equals(peer)) {
                heartbeat.addClaims(Claim.newBuilder()
                        .setPartition(group.getPartition())
                        .setHome(group.getHome())
                        .setFromReplicaId(group.getReplicaId())
                        .setToReplicaId(replicator.getReplica().id())
                        .setTerm(group.state.getTerm())
                        .setCommitIndex(Math.min(group.getCommitIndex(), replicator.getMatchIndex()))
                        .setReplicatedIndex(getReplicatedIndex())
                        .setCaughtUp(replicator.isCaughtUp()));
            }
        }
    }

    /** Processes the answer to a claim of this term. */
    public void receiveClaimReply(ClaimReply reply, HeartbeatReply heartbeat) {
        Replicator sender = findReplicator(reply.getFromReplicaId());
        if (sender == null) {
            return;
        }
        sender.receiveClaimReply(reply, heartbeat);
        if (reply.getHolder()) {
            sender.getReplica().peer().confirmHolder(sender.getReplica());
        }
        long round = computeQuorumValue(
                Long.MAX_VALUE, replicator -> replicator.getLastSupport().getRound());
        if (round > confirmedRound) {
            // The quorum's oldest support bounds the lease.
            HeartbeatReply support = replicators.stream()
                    .map(Replicator::getLastSupport)
                    .filter(candidate -> candidate.getRound() == round)
                    .findFirst()
                    .orElseThrow();
            long leaseMillis = (long) (context.getSettings().supportMillis() * LEASE_FRACTION);
            confirmedRound = round;
            leaseUntilMillis = support.getSentAtMillis() + leaseMillis;
            leaseUntilWallMillis = support.getSentAtWallMillis() + leaseMillis;
            lastSupportMillis = context.getNowMillis();
            group.stateMachine.notifyLeadershipChange(group);
        }
    }

    void receiveAppendReply(RemoteReplica from, AppendReply reply) {
        Replicator sender = findReplicator(from.id());
        if (sender != null) {
            sender.receiveAppendReply(reply);
            updateCommitIndex();
        }
    }

    void resetPeer(Peer peer) {
        replicators.replaceAll(replicator -> replicator.getReplica().peer().equals(peer)
                ? new Replicator(group, replicator.getReplica(), true)
                : replicator);
    }

    long getRetentionBytes() {
        return replicators.stream()
                .mapToLong(Replicator::getRetentionBytes)
                .max()
                .orElse(0);
    }

    long getReplicatedIndex() {
        long index = group.log.getLastIndex();
        for (Replicator replicator : replicators) {
            index = Math.min(index, replicator.getMatchIndex());
        }
        return index;
    }

    /** Follows the topology: starts and stops replication, and takes the next step of a membership change. */
    public void reconfigure() {
        List<RemoteReplica> replicas = group.listRemoteReplicas();
        replicators.removeIf(replicator -> !replicas.contains(replicator.getReplica()));
        replicas.stream()
                .filter(replica -> findReplicator(replica.id()) == null)
                .forEach(replica -> replicators.add(new Replicator(group, replica, true)));
        if (isServing() && lastMembershipIndex <= group.getCommitIndex()) {
            Membership next = Reconfiguration.selectNext(group, replicators);
            if (next != null) {
                context.count(Counter.MEMBERSHIP_CHANGES);
                propose(Entry.newBuilder().setMembership(next));
            }
        }
    }

    void tick() {
        long nowMillis = context.getNowMillis();
        boolean isIdle = group.getCommitIndex() == group.log.getLastIndex();
        // A successor could not commit without space either, and would not even serve reads.
        if (isIdle || FreeSpace.blocksCommit(group)) {
            commitTimer.start(nowMillis, COMMIT_TIMEOUT_MILLIS);
        }
        if (nowMillis - lastSupportMillis > context.getSettings().supportMillis()) {
            context.count(Counter.QUORUM_LOSSES);
            group.stepDown();
        } else if (context.getDurability().isStalled()) {
            resign(Counter.DISK_STALLS);
        } else if (!isIdle && commitTimer.isExpired(nowMillis, getBacklogMillis())) {
            resign(Counter.COMMIT_TIMEOUTS);
        } else {
            replicators.forEach(Replicator::tick);
            succession.tick();
        }
    }

    void flush() {
        long lastIndex = group.log.getLastIndex();
        if (lastIndex > syncRequestedIndex) {
            syncRequestedIndex = lastIndex;
            context.getDurability().runWhenDurable(() -> {
                if (equals(group.getLeader())) {
                    durableIndex = lastIndex;
                    updateCommitIndex();
                }
            });
        }
        for (Replicator replicator : replicators) {
            replicator.flush(announceCommit);
        }
        announceCommit = false;
        succession.flush();
    }

    private long getBacklogMillis() {
        long backlogMillis = 0;
        for (Replicator replicator : replicators) {
            backlogMillis =
                    Math.max(backlogMillis, replicator.getReplica().peer().getBacklogMillis());
        }
        return backlogMillis;
    }

    private void resign(Counter reason) {
        context.count(reason);
        group.stepDown();
        group.election.postpone(CAMPAIGN_BACKOFF_MILLIS);
    }

    /** Commits the highest index of this term that is durable in two regions. */
    private void updateCommitIndex() {
        long quorumIndex = computeQuorumValue(durableIndex, Replicator::getQuorumIndex);
        if (quorumIndex >= firstIndex && quorumIndex > group.getCommitIndex()) {
            boolean firstCommit = group.getCommitIndex() < firstIndex;
            commitTimer.start(context.getNowMillis(), COMMIT_TIMEOUT_MILLIS);
            group.advanceCommitIndex(quorumIndex);
            if (firstCommit) {
                announceCommit = true;
                group.stateMachine.notifyLeadershipChange(group);
            }
        }
    }

    private long computeQuorumValue(long ownValue, ToLongFunction<Replicator> followerValue) {
        return Quorums.computeQuorumValue(group.state.getMembership(), replicaId -> {
            Replicator replicator = findReplicator(replicaId);
            if (replicator != null) {
                return followerValue.applyAsLong(replicator);
            }
            return replicaId == group.getReplicaId() ? ownValue : 0;
        });
    }

    private @Nullable Replicator findReplicator(int replicaId) {
        for (Replicator replicator : replicators) {
            if (replicator.getReplica().id() == replicaId) {
                return replicator;
            }
        }
        return null;
    }
}
