package io.domicile.storage;

/** The kinds of log records, in the order in which they stop as a log on a full disk uses up its preallocated space. */
public enum LogPriority {
    /** What an idle shard writes too. */
    PERIODIC(0),
    /** The deletion of expired records that no request waits for. It frees no space before a checkpoint. */
    EXPIRY(0),
    /** The start of an erasure. */
    ERASURE(1),
    /** A write that a leader has admitted, or the end of an erasure or a move. It stops at the log's reserve. */
    ADMITTED_CHANGE(2),
    /** Also a small change that releases a lock. */
    CATALOG_EDIT(3),
    /** Votes, starts and checkpoints. */
    CONTROL(4);

    /** It is part of the wire format. No peer checks for {@link #PERIODIC}, so {@link #EXPIRY} shares its level. */
    public final int level;

    LogPriority(int level) {
        this.level = level;
    }
}
