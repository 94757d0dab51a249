package io.domicile.storage.wal;

/** Times the commits of a log, which has no clock of its own. Unless noted, the commit thread calls it. */
public interface CommitCycle {
    /** Makes each commit a task of its own, whose completion leads to the next flush. */
    CommitCycle SINGLE_COMMITS = (_, _) -> false;

    /** Is called once, before the first commit. */
    default void prepareThread() {}

    /** Is called on the shard's thread, after each flush has passed its records to the commit thread. */
    default void notifyFlush() {}

    default void beginCommit() {}

    /**
     * Is called once a commit is durable. To keep the commit thread running, it makes the shard flush soon, waits until
     * the next commit is due, and returns true.
     *
     * @param hasPendingRecords more records were flushed during the commit
     */
    boolean finishCommit(int recordCount, boolean hasPendingRecords);
}
