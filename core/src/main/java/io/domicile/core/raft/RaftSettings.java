package io.domicile.core.raft;

/**
 * The sizes and times of a group.
 *
 * @param supportMillis how long a follower refuses other candidates after a claim; equal on all replicas
 * @param chunkBytes the size of the entries in one append
 * @param retainedLogBytes the size of the applied entries that a leader keeps for a follower that is merging
 * @param minCatchUpBytesPerSecond the least rate at which a busy leader shrinks the backlog of a lagging follower
 * @param backlogEntryCount the committed entries above which a replica applies them in slices, not in one event
 */
public record RaftSettings(
        long supportMillis,
        int chunkBytes,
        long retainedLogBytes,
        long minCatchUpBytesPerSecond,
        int backlogEntryCount) {}
