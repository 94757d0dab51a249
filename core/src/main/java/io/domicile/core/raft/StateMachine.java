package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;
import org.jspecify.annotations.Nullable;

/** The state to which one replica applies its committed entries. A merge takes the role of Raft's snapshot. */
public interface StateMachine {
    /** Applies the entries up to {@link RaftGroup#getCommitIndex}, which has risen. */
    void applyCommitted();

    /** Returns the size at which the next batch of committed entries ends. It is 0 while they must wait. */
    long getMaxBatchBytes();

    /** Returns whether there is memory for more entries that this replica cannot apply at once. */
    boolean hasBacklogCapacity();

    /** Returns the sum of {@link LogCompactor#countHeldBytes} over the groups that share this replica's memory. */
    long countShardHeldBytes();

    /** Returns whether a busy leader should pause the missed entries for which no commit waits. */
    boolean defersBacklog();

    /** Returns the index up to which every entry has taken effect, or is detached. */
    long getAppliedIndex();

    /**
     * Takes over the committed entries that cannot take effect yet, so that the log may drop them. It need not keep those
     * up to {@code redundantIndex}, which two other regions have logged and applied.
     */
    void detachHeldEntries(long redundantIndex);

    /** Returns the size of this group's detached entries. */
    long getDetachedBytes();

    /** Returns whether any group of this state machine has detached entries. */
    boolean hasDetachedEntries();

    /**
     * Returns whether a committed entry has arrived without its contents, and no copy from a peer has replaced it yet. That covers
     * the processed entries of all groups of this state machine, and those of this group up to {@code committedIndex}.
     */
    boolean lacksContents(long committedIndex);

    /** Returns whether a committed entry of any group of this state machine cannot be applied until the disk has more space. */
    boolean isBlockedByDiskSpace();

    /**
     * Returns null, or an entry to store instead of {@code entry}. That differs only in its payload, is not longer, and
     * shares no bytes with it.
     */
    @Nullable
    LogEntry filterEntry(LogEntry entry);

    /** Is told that the uncommitted entries from {@code index} on are about to leave the log. */
    void notifyTruncation(long index);

    /** Returns an index from {@code firstIndex} on whose entry was provably never committed, or {@link Long#MAX_VALUE}. */
    long findDiscardedIndex(long firstIndex);

    /** Is told that a recovery may commit this log without a quorum that has logged it. It may call {@link RaftGroup#replaceEntry}. */
    default void prepareForcedCommit() {}

    /** Starts to copy the state of {@code leader}, whose log lacks needed entries. It ends in {@link RaftGroup#raiseBase}. */
    void requestMerge(Replica leader);

    /** Returns whether a merge is queued or running. */
    boolean isMerging();

    boolean isMergeRunning();
}
