package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a group's replicas should be. It may be ahead of the group's membership, or behind it. */
public interface ReplicaDirectory {
    /** Returns an immutable list of the assigned replicas, the local one included. The highest id of each region should become its voter. */
    List<Replica> getListed();

    /** Returns whether {@code replicaId} will never be listed again. Any listed replica should then replace it. */
    boolean hasLeft(int replicaId);

    /** Returns the restart in progress, or null. {@link #getListed} includes its participants. */
    @Nullable
    GroupRestart findRestart();

    /** Returns the name of {@code region} for diagnostics. */
    String getRegionName(int region);
}
