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
    private final RetainedLog retainedLog;
    private final StateMachine stateMachine;
    private final Supplier<@Nullable Leader> leadership;
    private final LongSupplier replicatedIndexes;

    /** Some replica must merge, so later entries are of no use to it until it does. */
    private boolean backlogDropped;

    private long highestReplicatedIndex;

    LogCompactor(
            GroupIdentity identity,
            PersistentState state,
            RetainedLog retainedLog,
            StateMachine stateMachine,
            Supplier<@Nullable Leader> leadership,
            LongSupplier replicatedIndexes) {
        this.identity = identity;
        this.state = state;
        this.retainedLog = retainedLog;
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

    /** Estimates the size of the entries that a replica lacks, and that only the storage has. */
    public long getDiskBacklogBytes() {
        return retainedLog.getSizeBytes();
    }

    /** Returns the number of entries that {@link #getDiskBacklogBytes} covers. */
    public long countDiskBacklogEntries() {
        return retainedLog.countEntries();
    }

    /** Returns the position from which the storage should stay readable, or {@link Long#MAX_VALUE}. */
    public long getRetainedPosition() {
        return retainedLog.getFirstPosition();
    }

    /** Notes that the entries in memory were replayed from {@code position} of the storage on. */
    public void markReplayStart(long position) {
        retainedLog.releaseThrough(log.getBaseIndex());
        retainedLog.addMark(position, log.getBaseIndex());
    }

    /** Returns the memory that the applied entries take. */
    public long countRetainedBytes() {
        long appliedIndex = getAppliedIndex();
        return log.countBytes(log.getBaseIndex(), appliedIndex)
                + (appliedIndex - log.getBaseIndex()) * EntryRing.ROW_BYTES;
    }

    /**
     * Appends the hard state, the base and the unapplied entries again. Once the state machine's present state is
     * durable, the host may truncate the records from before this call, which end at {@code position}.
     */
    public void beginCheckpoint(long position) {
        retainedLog.addMark(position, getAppliedIndex());
        state.rewriteAfter(state.describeBase(getAppliedIndex()));
    }

    /** Drops applied entries from memory, except up to {@code shareBytes}, or more for a follower that is catching up. */
    public void compactLog(long shareBytes) {
        Leader leader = leadership.get();
        long retainedBytes = Math.max(shareBytes, leader != null ? leader.getRetentionBytes() : 0);
        long appliedIndex = getAppliedIndex();
        long replicatedIndex = replicatedIndexes.getAsLong();
        long unneededIndex = Math.max(log.getBaseIndex(), Math.min(appliedIndex, replicatedIndex));
        long baseIndex = log.findFirstIndexWithin(unneededIndex, appliedIndex, retainedBytes);
        retainedLog.releaseThrough(Math.min(appliedIndex, replicatedIndex));
        retainedLog.addEntriesThrough(baseIndex);
        log.compactThrough(baseIndex);
        log.getTermHistory().removeBefore(replicatedIndex);
        backlogDropped = backlogDropped
                && replicatedIndex <= highestReplicatedIndex
                && replicatedIndex < log.getLastIndex()
                && !(leader != null && leader.hasMergingFollower());
        // A new leader does not know the position of an absent follower.
        highestReplicatedIndex = Math.max(highestReplicatedIndex, replicatedIndex);
        if (backlogDropped) {
            retainedLog.discardEntries();
        }
    }

    /** Keeps no entries in the storage for other replicas, until the one furthest behind advances or merges. */
    public void dropBacklog() {
        backlogDropped = true;
        retainedLog.discardEntries();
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
