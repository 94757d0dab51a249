package io.domicile.core.raft;

/**
 * The entries that a leader has read back from its {@link LogStorage} for one follower, until that acknowledges them. The
 * host offers the group's stored entries in the order of their appends, from {@link #getPosition} or earlier.
 */
public interface BacklogBuffer {
    /** Returns the node of the follower. */
    int getNodeId();

    /** Returns a position of the storage from which it has all entries that follow this buffer, which is not closed. */
    long getPosition();

    /** Returns whether requests take precedence, because no commit waits for the follower. */
    boolean isPaced();

    boolean isClosed();

    long getSizeBytes();

    /** Returns whether the next entry is no longer in the group's memory. */
    boolean needsStoredEntry();

    /** The storage also has repeated entries, and uncommitted ones that a later leader replaced. Their terms identify the latter. */
    boolean isNextEntry(long index, long term);

    /** Copies an entry for which {@link #isNextEntry} holds. */
    void addEntry(LogEntry entry);

    /** Reports that the storage cannot provide the next entry. The follower then merges. */
    void reportFailure();

    long getLastIndex();
}
