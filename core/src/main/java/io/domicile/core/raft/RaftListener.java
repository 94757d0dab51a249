package io.domicile.core.raft;

/** Observes one replica's role changes and events. */
public interface RaftListener {
    /** This replica has won an election, and is about to append the first entry of its term. */
    void notifyElection();

    /** The leader changed, or this replica's leadership advanced: a first commit, new support or a cancelled transfer. */
    void notifyLeadershipChange();

    /** This replica stopped leading, so its uncommitted entries have an unknown outcome. */
    void notifyStepDown();

    /** An event needs the replica's timers, so the host must call {@link RaftGroup#resume} now if it has suspended it. */
    void requestTicks();

    /** The replica may have something to send, so the host must call {@link RaftGroup#flush} at the end of the batch. */
    void requestFlush();

    /** The replica has a backlog to apply or to send, so the host must call {@link RaftGroup#runBacklogSlice} until it returns false. */
    void requestBacklogSlices();

    void countEvent(RaftEvent event);
}
