package io.domicile.storage;

/** The kinds of log records, in the order in which they stop as a log on a full disk uses up its preallocated space. */
public enum LogPriority {
    /** What an idle shard writes too. */
    PERIODIC(0),
    /** A large part of a transaction across customers, which needs its size again to release its lock. */
    LARGE_PART(0),
    /** The deletion of expired records that no request waits for, and an automatic re-home. Neither frees space before a checkpoint. */
    EXPIRY(0),
    /** The deletion of expired records that a request waits for. Heartbeats report it in a field of its own. */
    REQUESTED_EXPIRY(1),
    /** The start of an erasure. */
    ERASURE(1),
    /** A write that a leader has admitted, or the end of an erasure or a move. It stops at the log's reserve. */
    ADMITTED_CHANGE(2),
    /** Also a change that releases a lock. It may use the space of {@link WriteAheadLog#addIntentBytes}. */
    CATALOG_EDIT(3),
    /** Votes, starts and checkpoints. */
    CONTROL(4);

    /** It is part of the wire format. Later priorities share the levels of release 0.4.0. */
    public final int level;

    LogPriority(int level) {
        this.level = level;
    }
}
