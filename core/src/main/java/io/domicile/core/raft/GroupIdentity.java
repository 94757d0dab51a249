package io.domicile.core.raft;

import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Replica;

/**
 * Names one replica of one group.
 *
 * @param home the region in which the group prefers its leader
 * @param ranksAscending whether the region after {@code home} ranks second as a candidate, or the one before it
 */
public record GroupIdentity(int partition, int home, Replica localReplica, boolean ranksAscending) {
    int getReplicaId() {
        return localReplica.id();
    }

    int getRegion() {
        return localReplica.region();
    }

    /** Returns the rank of the candidates of {@code region}. Of two with equal logs, the lower rank proceeds. */
    int getRank(int region) {
        return Math.floorMod(ranksAscending ? region - home : home - region, Topology.REGION_COUNT);
    }

    @Override
    public String toString() {
        return "replica " + localReplica.id() + " of group " + partition + "/" + home;
    }
}
