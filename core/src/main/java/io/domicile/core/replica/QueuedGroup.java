package io.domicile.core.replica;

import io.domicile.core.raft.RaftGroup;

/** The work of a Raft group that its shard defers, so that it runs in a batch with that of other groups. */
interface QueuedGroup {
    /** Flushes the group, which has just been taken from the queue, and returns it. */
    RaftGroup flushGroup();

    /** Passes the committed entries that are not applied to the {@link EntryPrefetcher}. */
    void announceDeferredEntries();

    void applyDeferredEntries();
}
