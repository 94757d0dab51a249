package io.domicile.core.raft;

import io.domicile.core.peer.RemoteReplica;

/** What a Raft group needs from its partition. */
public interface StateMachine {
    /** Applies the entries up to the group's commit index. */
    void applyCommitted(RaftGroup group);

    /** Returns the index up to which every entry has taken effect. */
    long getAppliedIndex(RaftGroup group);

    /** Returns {@code entry}, without its contents if a tombstone covers them. */
    LogEntry filterErased(LogEntry entry);

    /** Returns whether the peer's disk is in the holder set of all three groups, so that it may receive data. */
    boolean isHolder(RemoteReplica peer);

    /** The leader no longer has the entries that this replica needs. */
    void requestMerge(RemoteReplica leader);

    boolean isMerging();

    /** Returns whether an operator has accepted the loss of whatever this replica has forgotten. */
    boolean isRecoveryOrdered();

    /** Returns whether any of the partition's logs has an entry, which only a holder receives. */
    boolean hasReceivedEntries();

    /** Returns whether a merge has started, as opposed to waiting for that of another partition. */
    boolean isMergeRunning();

    /** The leader changed, or this replica's leadership advanced: it got support or ended a handover. */
    void notifyLeadershipChange(RaftGroup group);

    /** This replica stopped leading, so its uncommitted entries have an unknown outcome. */
    void notifyStepDown(RaftGroup group);
}
