package io.domicile.transport;

import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import java.util.List;

/** The current topology of a node. Event loops call it, so it must be thread-safe and must not block. */
public interface TopologySource {
    Topology getTopology();

    /** A source may know of revocations that {@link #getTopology} does not have yet. */
    default boolean isRevoked(Identity peer) {
        return peer.isRevoked(getTopology());
    }

    /** Returns whether the node has a trusted replica. Otherwise its disk may have lost maps. */
    default boolean hasTrustedReplica() {
        return false;
    }

    /** Receives the features that an authenticated node of the same jurisdiction has stored. */
    default void offerFeatures(FeatureState features) {}

    /** Receives maps from an authenticated node. A source whose topology is fixed ignores them. */
    default void offerMaps(List<Topology.Jurisdiction> maps) {}
}
