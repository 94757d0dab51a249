package io.domicile.core.replica;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.state.PartitionApplier;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;

/** What a partition asks of the parts of the shard that are built on it. */
public interface PartitionListener extends PartitionApplier.RewritePreparer {
    /** This replica needs the customer at {@code minSequence} or later, and no log is delivering it. */
    void requestCopy(Partition partition, Digest digest, long minSequence);

    /** Like {@link #requestCopy}, for a customer for which a request waits. */
    void requestAwaitedCopy(Partition partition, Digest digest, long minSequence);

    /** Like {@link #requestCopy}, but also on a full disk, where only a copy without records is installed. */
    void requestTombstone(Partition partition, Digest digest, long minSequence);

    void requestMerge(Partition partition, RemoteReplica leader);

    boolean isMerging(Partition partition);

    boolean isMergeRunning(Partition partition);

    /** Returns whether an operator has accepted the loss of whatever {@code partition} has forgotten. */
    boolean isRecoveryCommanded(Partition partition);

    /** The customer's generation has risen, so any contents of a lower one must be erased. */
    void notifyGeneration(Digest digest, int generation);

    /** A tombstone has covered contents that this replica stored. */
    void requestPurge();

    /** Releases the applied entries that exceed the memory for retained logs. */
    void compactLogs();

    /** Returns {@link Checkpointer#getMaxApplyBytes}. */
    long getMaxApplyBytes();

    /** The replica has replaced {@code previous} by {@code header}, whose placement may differ. */
    void notifyPlacementChange(Digest digest, CustomerHeader previous, CustomerHeader header);

    /** The log holds contents of the customer that no tombstone covers. */
    void requestFullPurge(Digest digest);

    /** The placement of a customer with unfinished moves has changed. */
    void notifyMoveChange(Digest digest);

    /** This replica has started to serve one of the groups of {@code partition}. */
    void notifyLeadership(Partition partition);

    /** The replica has left this shard, and its data is about to be removed. */
    void notifyRemoval(Partition partition);

    /** See {@link LogRetention#hasBacklogCapacity}. */
    boolean hasBacklogCapacity();

    /** See {@link LogRetention#defersBacklogs}. */
    boolean defersBacklogs();

    /** See {@link LogRetention#getLaggingGroupCount}. */
    int getLaggingGroupCount();
}
