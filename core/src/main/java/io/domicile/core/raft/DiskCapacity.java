package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Membership;

/** Flow control by disk space. It affects progress, never safety. */
public interface DiskCapacity {
    /** Returns whether this follower may store entries with contents from {@code leader}. It is asked once per append. */
    boolean acceptsContents(Membership membership, Replica leader);

    /** Returns whether the log has space beyond its reserve. */
    boolean hasLogCapacity();

    /** Returns whether the log has space for {@code entry}, which has contents. */
    boolean hasLogCapacityFor(LogEntry entry);

    /** Returns whether {@code leader} can commit a change only if this follower stores it in its log's reserve. */
    boolean mayUseLogReserve(Membership membership, Replica leader);

    /** Returns whether no follower has space, so that no other leader could commit what this one cannot. */
    boolean blocksCommit(Membership membership);
}
