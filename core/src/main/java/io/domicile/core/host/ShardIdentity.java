package io.domicile.core.host;

import io.domicile.protocol.Topology;
import java.util.List;

/**
 * Which shard this is, and how far its disk can be trusted.
 *
 * @param diskId {@link #INITIAL_DISK_ID} if the disk was formatted with the cluster, otherwise random
 * @param untrusted the disk is empty or may be an old copy, so the shard recovers before it votes or answers
 * @param retiredDiskIds this node's earlier disks, whose destruction an operator has attested
 */
public record ShardIdentity(
        Topology topology, int nodeId, int shardIndex, long diskId, boolean untrusted, List<Long> retiredDiskIds) {
    /** The disks with this id form the first holder set of every partition. */
    public static final long INITIAL_DISK_ID = 1;
}
