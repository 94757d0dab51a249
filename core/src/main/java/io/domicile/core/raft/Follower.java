package io.domicile.core.raft;

import io.domicile.core.peer.Peer;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counter;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.ClaimReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accepts a leader's entries, and promises it support. */
public final class Follower {
    /** After a withdrawal, the time left to a successor that the leader may have chosen. */
    private static final long HANDOVER_GRACE_MILLIS = 80;

    /** A pre-vote binds nobody, so its round trip may overlap this much of the support time. */
    private static final long PRE_VOTE_OVERLAP_MILLIS = 40;

    private final RaftGroup group;
    private @Nullable RemoteReplica leader;
    /** Starts long ago, because a replica that has just started knows of no election worth waiting for. */
    private long leaderlessSinceMillis = Integer.MIN_VALUE;

    /** Until then this replica neither votes nor campaigns, except in a handover. */
    private long supportUntilMillis;

    /** The leader's session and heartbeat round of the last claim; 0 before the first. */
    private long claimSession;

    private long claimRound;
    private long replicatedIndex;
    private boolean caughtUp;

    /** The matching index to acknowledge at the next flush, or -1. */
    private long unacknowledgedIndex = -1;

    Follower(RaftGroup group) {
        this.group = group;
    }

    public @Nullable RemoteReplica getLeader() {
        return leader;
    }

    public long getLeaderlessMillis() {
        return leader == null ? group.context.getNowMillis() - leaderlessSinceMillis : 0;
    }

    public boolean isCaughtUp() {
        return leader != null && caughtUp && !group.isRecovering() && !group.stateMachine.isMerging();
    }

    boolean isSupporting() {
        return group.context.getNowMillis() < supportUntilMillis;
    }

    /** Returns whether support has lapsed, or will within the time of a pre-vote. */
    boolean isSupportEnding() {
        return group.context.getNowMillis() >= supportUntilMillis - PRE_VOTE_OVERLAP_MILLIS;
    }

    long getReplicatedIndex() {
        return replicatedIndex;
    }

    public ClaimReply.Builder receiveClaim(RemoteReplica from, Claim claim, long round) {
        ClaimReply.Builder reply = ClaimReply.newBuilder()
                .setPartition(claim.getPartition())
                .setHome(claim.getHome())
                .setFromReplicaId(group.getReplicaId());
        if (claim.getTerm() >= group.state.getTerm()) {
            follow(from, claim.getTerm());
            extendSupport();
            claimSession = from.getSession();
            claimRound = round;
            replicatedIndex = claim.getReplicatedIndex();
            caughtUp = claim.getCaughtUp();
            group.advanceCommitIndex(Math.min(claim.getCommitIndex(), group.log.getLastIndex()));
            reply.setSupported(!group.isRecovering()).setReady(isCaughtUp());
        }
        return reply.setTerm(group.state.getTerm()).setHolder(isHolder());
    }

    /** An initial replica is a holder from the start, even if it has never received an entry. */
    private boolean isHolder() {
        return group.stateMachine.hasReceivedEntries()
                || group.state
                                .getHolders()
                                .find(
                                        group.getReplicaId(),
                                        group.context.getIdentity().diskId())
                        != null;
    }

    /** Ends support early if the leader's later heartbeat omitted the claim, which means that it stepped down. */
    public void checkWithdrawal(Peer from, long round) {
        if (leader != null && from.equals(leader.peer()) && claimSession == from.getSession() && claimRound < round) {
            supportUntilMillis = 0;
            group.election.postpone(HANDOVER_GRACE_MILLIS);
            forgetLeader();
        }
    }

    void receiveAppend(RemoteReplica from, Append append, List<LogEntry> entries) {
        if (append.getTerm() < group.state.getTerm()) {
            reject(from, append, 0);
            return;
        }
        follow(from, append.getTerm());
        if (!group.recovery.mayAppend(from, append)) {
            return;
        }
        RaftLog log = group.log;
        long index = append.getPreviousIndex();
        if (index >= log.getBaseIndex() && !log.contains(index, append.getPreviousTerm())) {
            if (append.getTruncated()) {
                group.stateMachine.requestMerge(from);
            }
            reject(from, append, index > log.getLastIndex() ? log.getLastIndex() : group.getCommitIndex());
            return;
        }
        boolean acceptsContents = FreeSpace.acceptsContents(group, from) && !group.context.isBacklogged();
        for (LogEntry entry : entries) {
            if (index >= log.getBaseIndex() && !log.contains(index + 1, entry.getTerm())) {
                if (entry.getContentOwner() != null
                        && !(acceptsContents && group.context.getHost().log().hasCapacity())) {
                    break;
                }
                writeEntry(index + 1, entry);
            }
            index++;
        }
        // Committed entries match the log of every leader of this term or a later one.
        long matchIndex = Math.max(index, group.getCommitIndex());
        unacknowledgedIndex = Math.max(unacknowledgedIndex, matchIndex);
        group.advanceCommitIndex(Math.min(append.getCommitIndex(), matchIndex));
        group.recovery.observeMatch(matchIndex);
    }

    void tick() {
        if (leader != null && !isSupporting()) {
            forgetLeader();
        }
    }

    void flush() {
        if (leader != null && unacknowledgedIndex >= 0) {
            AppendReply.Builder reply = AppendReply.newBuilder()
                    .setTerm(group.state.getTerm())
                    .setAccepted(true)
                    .setIndex(unacknowledgedIndex)
                    .setRecovering(group.isRecovering());
            leader.sendWhenDurable(group.createMessage().setAppendReply(reply));
            unacknowledgedIndex = -1;
        }
    }

    void forgetLeader() {
        unacknowledgedIndex = -1;
        claimSession = 0;
        caughtUp = false;
        if (leader != null) {
            leader = null;
            restartLeaderlessTime();
        }
    }

    void restartLeaderlessTime() {
        leaderlessSinceMillis = group.context.getNowMillis();
    }

    private void follow(RemoteReplica from, long term) {
        group.observeTerm(term);
        if (!from.equals(leader)) {
            group.stepDown();
            leader = from;
            extendSupport();
            group.stateMachine.notifyLeadershipChange(group);
        }
    }

    private void extendSupport() {
        supportUntilMillis =
                group.context.getNowMillis() + group.context.getSettings().supportMillis();
    }

    private void writeEntry(long index, LogEntry entry) {
        if (index <= group.getCommitIndex()) {
            throw new IllegalStateException("group " + group + ": the leader replaces committed index " + index);
        }
        if (index <= group.log.getLastIndex()) {
            group.context.count(Counter.LOG_CONFLICTS);
        }
        group.state.writeEntry(index, group.stateMachine.filterErased(entry));
    }

    private void reject(RemoteReplica from, Append append, long hintIndex) {
        AppendReply.Builder reply = AppendReply.newBuilder()
                .setTerm(group.state.getTerm())
                .setIndex(append.getPreviousIndex())
                .setHintIndex(hintIndex)
                .setMerging(group.stateMachine.isMergeRunning());
        from.send(group.createMessage().setAppendReply(reply));
    }
}
