package io.domicile.core.raft;

/**
 * Raises the commit index, and passes the newly committed entries to the state machine. A long range of them is a
 * <em>backlog</em>, through which the commit index advances in slices that the host schedules.
 */
final class Committer {
    private static final int SLICE_ENTRY_COUNT = 32;

    private final RaftSettings settings;
    private final RaftLog log;
    private final StateMachine stateMachine;
    private final RaftListener listener;

    /** The entries of the log up to this index are committed in the group. */
    private long backlogEndIndex;

    Committer(RaftSettings settings, RaftLog log, StateMachine stateMachine, RaftListener listener) {
        this.settings = settings;
        this.listener = listener;
        this.log = log;
        this.stateMachine = stateMachine;
    }

    boolean hasBacklog() {
        return backlogEndIndex > log.getCommitIndex();
    }

    /** Returns an index up to which every entry has taken effect. */
    long getEffectiveIndex() {
        return stateMachine.hasDetachedEntries() ? 0 : stateMachine.getAppliedIndex();
    }

    boolean hasLongBacklog() {
        return backlogEndIndex - log.getCommitIndex() > settings.backlogEntryCount();
    }

    /** Forgets the backlog, which the next leader confirms again. */
    void clearBacklog() {
        backlogEndIndex = 0;
    }

    /** Commits the entries up to {@code index}. Of a backlog, it commits at most {@code immediateCount} entries in this call. */
    void commitEntries(long index, long immediateCount) {
        if (!hasBacklog() && index - log.getCommitIndex() <= settings.backlogEntryCount()) {
            advanceCommitIndexInSlices(index);
        } else {
            commitBacklog(index, immediateCount);
        }
    }

    /** Like {@link #commitEntries}, for entries that are part of a backlog however few they are. */
    void commitBacklog(long index, long immediateCount) {
        backlogEndIndex = Math.max(backlogEndIndex, index);
        long entryCount = Math.min(immediateCount, settings.backlogEntryCount());
        advanceCommitIndexInSlices(Math.min(backlogEndIndex, log.getCommitIndex() + entryCount));
        if (hasBacklog()) {
            listener.requestBacklogSlices();
        }
    }

    /** Returns whether it has committed entries of the backlog, and more remain. */
    boolean commitBacklogSlice() {
        long previousIndex = log.getCommitIndex();
        int entryCount = Math.min(SLICE_ENTRY_COUNT, settings.backlogEntryCount());
        advanceCommitIndexInSlices(Math.min(backlogEndIndex, previousIndex + entryCount));
        return hasBacklog() && log.getCommitIndex() > previousIndex;
    }

    /** Does the same as {@link #advanceCommitIndex}, in batches, as far as the state machine allows. The caller repeats it later. */
    private void advanceCommitIndexInSlices(long index) {
        while (index > log.getCommitIndex()) {
            long maxBytes = stateMachine.getMaxBatchBytes();
            long endIndex = index;
            if (log.countBytes(log.getCommitIndex(), index) >= maxBytes) {
                endIndex = log.getCommitIndex();
                while (log.countBytes(log.getCommitIndex(), endIndex) < maxBytes) {
                    endIndex++;
                }
            }
            if (endIndex == log.getCommitIndex()) {
                return;
            }
            advanceCommitIndex(endIndex);
        }
    }

    /** Does nothing if {@code index} is already committed, since messages can carry an old commit index. */
    void advanceCommitIndex(long index) {
        if (index > log.getCommitIndex()) {
            log.setCommitIndex(index);
            stateMachine.applyCommitted();
        }
    }
}
