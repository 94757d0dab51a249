package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;

/** Decides which disks may receive entries. A disk must first be recorded as a holder, so that erasure can reach it. */
public interface HolderAdmission {
    /** Returns whether the present disk of {@code replica} may receive entries. */
    boolean isHolder(Replica replica);

    /** Returns whether this replica has evidence that its disk is a holder. */
    boolean isLocalHolder();

    /** Notes that {@code replica} has reported {@link #isLocalHolder} in its present session. */
    void confirmHolder(Replica replica);
}
