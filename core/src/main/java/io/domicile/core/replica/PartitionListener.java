package io.domicile.core.replica;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.protocol.Digest;

/** What a partition, its Raft groups and its removal ask of the parts of the shard that are built on them. */
public interface PartitionListener extends Partition.Listener {
    void requestMerge(Partition partition, RemoteReplica leader);

    boolean isMerging(Partition partition);

    /** Returns whether an operator has accepted the loss of whatever {@code partition} has forgotten. */
    boolean isRecoveryCommanded(Partition partition);

    /** Releases the applied entries that exceed the memory for retained logs. */
    void compactLogs();

    /** Returns {@link Checkpointer#getMaxApplyBytes}. */
    long getMaxApplyBytes();

    /** The log holds contents of the customer that no tombstone covers. */
    void requestFullPurge(Digest digest);

    /** The replica has left this shard, and its data is about to be removed. */
    void notifyRemoval(Partition partition);

    /** See {@link LogRetention#hasBacklogCapacity}. */
    boolean hasBacklogCapacity();

    /** See {@link LogRetention#defersBacklogs}. */
    boolean defersBacklogs();

    /** See {@link LogRetention#getLaggingGroupCount}. */
    int getLaggingGroupCount();
}
