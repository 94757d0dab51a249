package io.domicile.core.runtime;

import io.domicile.core.host.ShardIdentity;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.NodeFeatures;
import java.util.List;

/** Which shard this is, and where it is in the newest topology that it knows. */
public final class LocalShard {
    private final ShardIdentity identity;
    private final String nodeName;
    private Topology topology;
    private Topology.Location location;

    public LocalShard(ShardIdentity identity) {
        this.identity = identity;
        topology = identity.topology();
        location = topology.locateNode(identity.nodeId());
        nodeName = topology.getNode(identity.nodeId()).name();
    }

    public int getNodeId() {
        return identity.nodeId();
    }

    public String getNodeName() {
        return nodeName;
    }

    public int getShardIndex() {
        return identity.shardIndex();
    }

    public long getDiskId() {
        return identity.diskId();
    }

    /** Returns this node's earlier disks, whose destruction an operator has attested. */
    public List<Long> getRetiredDiskIds() {
        return identity.retiredDiskIds();
    }

    public Topology getTopology() {
        return topology;
    }

    public Topology.Jurisdiction getJurisdiction() {
        return location.jurisdiction();
    }

    /** Returns whether the formats of feature level {@code level} may be written and sent. */
    public boolean isLevelActive(int level) {
        return getJurisdiction().features().active().level() >= level;
    }

    public NodeFeatures encodeFeatures() {
        return getJurisdiction().features().encode(FeatureSet.getSupported(topology));
    }

    public int getRegion() {
        return location.regionIndex();
    }

    /** Adopts each jurisdiction's map that is newer than the known one. */
    public void mergeTopology(Topology update) {
        for (Topology.Jurisdiction jurisdiction : update.jurisdictions()) {
            topology = topology.withJurisdiction(jurisdiction);
        }
        location = topology.locateNode(identity.nodeId());
    }

    @Override
    public String toString() {
        return nodeName + "/" + identity.shardIndex();
    }
}
