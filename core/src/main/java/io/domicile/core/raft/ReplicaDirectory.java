package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;
import java.util.List;

/** Where a group's replicas should be. It may be ahead of the group's membership, or behind it. */
public interface ReplicaDirectory {
    /** Returns an immutable list of the assigned replicas, the local one included. The highest id of each region should become its voter. */
    List<Replica> getListed();

    /** Returns the name of {@code region} for diagnostics. */
    String getRegionName(int region);
}
