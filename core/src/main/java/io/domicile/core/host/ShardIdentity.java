package io.domicile.core.host;

import io.domicile.protocol.Topology;
import java.util.List;

/**
 * Which shard this is, and how far its disk can be trusted.
 *
 * @param diskId random, except that release 0.1.0 gave id 1 to every disk of a new cluster
 * @param untrusted the disk is empty or may be an old copy, so the shard recovers before it votes or answers
 * @param retiredDiskIds this node's earlier disks, whose destruction an operator has attested
 */
public record ShardIdentity(
        Topology topology, int nodeId, int shardIndex, long diskId, boolean untrusted, List<Long> retiredDiskIds) {}
