package io.domicile.core.replica;

import io.domicile.protocol.wire.Holder;

/** A holder without its replica, so that equal ones of many partitions coincide. */
public record HolderDisk(int nodeId, long diskId, boolean isRetired, boolean isReleased) {
    public HolderDisk(Holder holder) {
        this(holder.getNodeId(), holder.getDiskId(), holder.getRetired(), holder.hasRelease());
    }

    /** Omits the release. */
    public Holder toHolder() {
        return Holder.newBuilder()
                .setNodeId(nodeId)
                .setDiskId(diskId)
                .setRetired(isRetired)
                .build();
    }
}
