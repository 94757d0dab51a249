package io.domicile.core.raft;

import static io.domicile.core.raft.Invariants.checkInvariant;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets the host bound one group's log, in memory and on disk, and reports the sizes by which the host decides that. */
public final class LogCompactor {
    private final GroupIdentity identity;
    private final PersistentState state;
    private final RaftLog log;
    private final StateMachine stateMachine;
    private final Supplier<@Nullable Leader> leadership;
    private final LongSupplier replicatedIndexes;
    private boolean backlogDropped;

    LogCompactor(
            GroupIdentity identity,
            PersistentState state,
            StateMachine stateMachine,
            Supplier<@Nullable Leader> leadership,
            LongSupplier replicatedIndexes) {
        this.identity = identity;
        this.state = state;
        this.stateMachine = stateMachine;
        this.leadership = leadership;
        this.replicatedIndexes = replicatedIndexes;
        log = state.getLog();
    }

    /** Returns the size of the entries that a checkpoint would append. */
    public long countUnappliedBytes() {
        return log.countBytes(stateMachine.getAppliedIndex(), log.getLastIndex()) + stateMachine.getDetachedBytes();
    }

    /** Returns the size of the committed entries that have not taken effect. */
    public long countHeldBytes() {
        return log.countBytes(stateMachine.getAppliedIndex(), log.getCommitIndex()) + stateMachine.getDetachedBytes();
    }

    /** Returns the size of the entries above the commit index. */
    public long countUncommittedBytes() {
        return log.countBytes(log.getCommitIndex(), log.getLastIndex());
    }

    /** Returns a counter that rises by the memory of each appended entry. */
    public long countAppendedBytes() {
        return log.getAppendedBytes() + log.getLastIndex() * EntryRing.ROW_BYTES;
    }

    /** Returns the memory that the applied entries take. */
    public long countRetainedBytes() {
        long appliedIndex = getAppliedIndex();
        return log.countBytes(log.getBaseIndex(), appliedIndex)
                + (appliedIndex - log.getBaseIndex()) * EntryRing.ROW_BYTES;
    }

    /**
     * Appends the hard state, the base and the unapplied entries again. Once the state machine's present state is
     * durable, the host may truncate the records from before this call.
     */
    public void beginCheckpoint() {
        state.rewriteAfter(state.describeBase(getAppliedIndex()));
    }

    /** Drops applied entries from memory, except up to {@code shareBytes}, or more for a follower that is catching up. */
    public void compactLog(long shareBytes) {
        Leader leader = leadership.get();
        long retainedBytes = Math.max(shareBytes, leader != null ? leader.getRetentionBytes() : 0);
        long appliedIndex = getAppliedIndex();
        long replicatedIndex = replicatedIndexes.getAsLong();
        long unneededIndex = Math.max(log.getBaseIndex(), Math.min(appliedIndex, replicatedIndex));
        log.compactThrough(log.findFirstIndexWithin(unneededIndex, appliedIndex, retainedBytes));
        log.getTermHistory().removeBefore(replicatedIndex);
        // A new leader does not know the position of an absent follower, but its log starts no later than its
        // predecessor's.
        backlogDropped = log.getBaseIndex() > unneededIndex || (backlogDropped && log.getBaseIndex() > replicatedIndex);
    }

    /** Returns false from when {@link #compactLog} has dropped entries that a replica lacks, until that one is merging. */
    public boolean hasCompleteBacklog() {
        Leader leader = leadership.get();
        return !backlogDropped || (leader != null && leader.hasMergingFollower());
    }

    long getAppliedIndex() {
        long appliedIndex = stateMachine.getAppliedIndex();
        checkInvariant(
                appliedIndex <= log.getCommitIndex(),
                identity,
                "applied index %d is above commit index %d",
                appliedIndex,
                log.getCommitIndex());
        return appliedIndex;
    }
}
