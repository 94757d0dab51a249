package io.domicile.core.raft;

import io.domicile.core.peer.Peer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.ClaimReply;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.HeartbeatReply;
import java.util.ArrayList;
import java.util.List;

/** One term of leadership: it appends, commits and holds the lease. It is discarded when the replica steps down. */
public final class Leader {
    /** The share of the support time that a lease lasts. The rest covers clock drift. */
    private static final double LEASE_FRACTION = 0.9;

    private static final long COMMIT_TIMEOUT_MILLIS = 2_000;
    private static final long CAMPAIGN_BACKOFF_MILLIS = 500;

    private final RaftGroup group;
    private final ShardContext context;
    private final List<Replicator> replicators = new ArrayList<>();
    private final Succession succession;
    private final long firstIndex;
    private long durableIndex;
    private long syncRequestedIndex;
    private long lastSupportMillis;
    private long lastCommitMillis;
    private long leaseUntilMillis;
    private long leaseUntilWallMillis;
    private long confirmedRound;
    private boolean claimed;
    private boolean announceCommit;

    Leader(RaftGroup group) {
        this.group = group;
        context = group.context;
        group.peers.forEach(peer -> replicators.add(new Replicator(group, peer, false)));
        succession = new Succession(group, replicators);
        firstIndex = group.log.getLastIndex() + 1;
        lastSupportMillis = context.getNowMillis();
        lastCommitMillis = lastSupportMillis;
    }

    void start() {
        propose(Entry.newBuilder());
    }

    /** Returns whether every entry of earlier terms is committed and no handover is in progress. */
    public boolean isServing() {
        return group.getCommitIndex() >= firstIndex && !succession.isInProgress();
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

    public long getUncommittedBytes() {
        return group.log.countBytes(group.getCommitIndex(), group.log.getLastIndex());
    }

    /** Appends an entry and returns its index. */
    public long propose(Entry.Builder entry) {
        long index = group.log.getLastIndex() + 1;
        group.state.writeEntry(
                index, LogEntry.encode(entry.setTerm(group.state.getTerm()).build()));
        return index;
    }

    /** Tells the followers the commit index at the next flush, instead of with the next entry or heartbeat. */
    public void announceCommit() {
        announceCommit = true;
    }

    public Claim createClaim(Peer peer) {
        claimed = true;
        Replicator replicator = getReplicator(peer);
        return Claim.newBuilder()
                .setPartition(group.getPartition())
                .setHome(group.getHome())
                .setTerm(group.state.getTerm())
                .setCommitIndex(Math.min(group.getCommitIndex(), replicator.getMatchIndex()))
                .setReplicatedIndex(getReplicatedIndex())
                .setCaughtUp(replicator.isCaughtUp())
                .build();
    }

    /** Processes the answer to a claim of this term. */
    public void receiveClaimReply(Peer from, ClaimReply reply, HeartbeatReply heartbeat) {
        getReplicator(from).receiveClaimReply(reply);
        if (reply.getHolder()) {
            from.confirmHolder(group.getPartition());
        }
        if (reply.getSupported() && heartbeat.getRound() > confirmedRound) {
            long leaseMillis = (long) (context.getSettings().supportMillis() * LEASE_FRACTION);
            confirmedRound = heartbeat.getRound();
            leaseUntilMillis = heartbeat.getSentAtMillis() + leaseMillis;
            leaseUntilWallMillis = heartbeat.getSentAtWallMillis() + leaseMillis;
            lastSupportMillis = context.getNowMillis();
            group.stateMachine.notifyLeadershipChange(group);
        }
    }

    void receiveAppendReply(Peer from, AppendReply reply) {
        getReplicator(from).receiveAppendReply(reply);
        updateCommitIndex();
    }

    void resetPeer(Peer peer) {
        replicators.set(replicators.indexOf(getReplicator(peer)), new Replicator(group, peer, true));
    }

    long getReplicatedIndex() {
        return Math.min(
                replicators.getFirst().getMatchIndex(), replicators.getLast().getMatchIndex());
    }

    void tick() {
        long nowMillis = context.getNowMillis();
        if (group.getCommitIndex() == group.log.getLastIndex()) {
            lastCommitMillis = nowMillis;
        }
        if (nowMillis - lastSupportMillis > context.getSettings().supportMillis()) {
            context.count(Counter.QUORUM_LOSSES);
            group.stepDown();
        } else if (context.getDurability().isStalled()) {
            resign(Counter.DISK_STALLS);
        } else if (nowMillis - lastCommitMillis > COMMIT_TIMEOUT_MILLIS) {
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

    private void resign(Counter reason) {
        context.count(reason);
        group.stepDown();
        group.election.postpone(CAMPAIGN_BACKOFF_MILLIS);
    }

    /** Commits the highest index of this term that is durable in two regions. */
    private void updateCommitIndex() {
        long first = replicators.getFirst().getQuorumIndex();
        long second = replicators.getLast().getQuorumIndex();
        long median = Math.max(Math.min(first, second), Math.min(Math.max(first, second), durableIndex));
        if (median >= firstIndex && median > group.getCommitIndex()) {
            boolean firstCommit = group.getCommitIndex() < firstIndex;
            lastCommitMillis = context.getNowMillis();
            group.advanceCommitIndex(median);
            if (firstCommit) {
                announceCommit = true;
                group.stateMachine.notifyLeadershipChange(group);
            }
        }
    }

    private Replicator getReplicator(Peer peer) {
        return replicators.getFirst().getPeer().equals(peer) ? replicators.getFirst() : replicators.getLast();
    }
}
