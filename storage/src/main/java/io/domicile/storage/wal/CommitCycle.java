package io.domicile.storage.wal;

/** Times the commits of a log, which has no clock of its own. Unless noted, the commit thread calls it. */
public interface CommitCycle {
    /** Makes each commit a task of its own, which starts at once, and whose completion leads to the next flush. */
    CommitCycle SINGLE_COMMITS = _ -> false;

    /** Is called once, before the first commit. */
    default void prepareThread() {}

    /** Is called on the shard's thread after it has published records, whose commit may wait for {@code delayMillis}. */
    default void requestCommit(int delayMillis) {}

    /** Is called on the shard's thread at the end of each flush. */
    default void notifyFlush() {}

    /** Waits until the next commit is due. The commit thread's task ends if no records have been published by then. */
    default void awaitCommit() {}

    default void beginCommit() {}

    /** Is called between a commit's last write and its sync. */
    default void beginSync() {}

    /** Is called once a commit is durable. To continue the task, it makes the shard flush soon, and returns true. */
    boolean finishCommit(int recordCount);
}
