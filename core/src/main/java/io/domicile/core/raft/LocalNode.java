package io.domicile.core.raft;

/** The condition of the process that hosts a replica. */
public interface LocalNode {
    /** Returns whether the node is a good choice as a leader. One that is not transfers its leadership. */
    boolean isHealthy();

    boolean isShuttingDown();

    /** Returns whether the node serves so many requests that a burst of other work would delay them. */
    boolean isBusy();

    /** Returns the number of groups that share this one's links and retain many entries for another replica. */
    int getLaggingGroupCount();

    /** Returns whether an operator has accepted the loss of whatever this replica has forgotten. */
    boolean isRecoveryCommanded();
}
