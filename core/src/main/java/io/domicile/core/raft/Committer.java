package io.domicile.core.raft;

/** Raises the commit index, and passes the newly committed entries to the state machine. */
final class Committer {
    private final RaftLog log;
    private final StateMachine stateMachine;

    Committer(RaftLog log, StateMachine stateMachine) {
        this.log = log;
        this.stateMachine = stateMachine;
    }

    /** Does nothing if {@code index} is already committed, since messages can carry an old commit index. */
    void advanceCommitIndex(long index) {
        if (index > log.getCommitIndex()) {
            log.setCommitIndex(index);
            stateMachine.applyCommitted();
        }
    }
}
