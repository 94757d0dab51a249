package io.domicile.core.raft;

/** Raises the commit index, and passes the newly committed entries to the state machine. */
final class Committer {
    private final RaftLog log;
    private final StateMachine stateMachine;

    Committer(RaftLog log, StateMachine stateMachine) {
        this.log = log;
        this.stateMachine = stateMachine;
    }

    /** Does the same as {@link #advanceCommitIndex}, in batches, as far as the state machine allows. The caller repeats it later. */
    void advanceCommitIndexInSlices(long index) {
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
