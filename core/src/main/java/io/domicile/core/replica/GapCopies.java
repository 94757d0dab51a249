package io.domicile.core.replica;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.state.HeldChanges;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Decides when a gap in a customer's history is filled by a copy from a peer instead of another log. */
public final class GapCopies {
    /** How long a gap may stay open before the customer is copied from a peer. */
    public static final long COPY_DELAY_MILLIS = 60;

    /** The same while the replica catches up and serves nobody. Its three logs are then seconds apart. */
    private static final long CATCH_UP_COPY_DELAY_MILLIS = 5_000;

    private final LocalClock clock;
    private final List<RaftGroup> groups;
    private final HeldChanges heldChanges;

    GapCopies(LocalClock clock, List<RaftGroup> groups, HeldChanges heldChanges) {
        this.clock = clock;
        this.groups = groups;
        this.heldChanges = heldChanges;
    }

    /** Visits each customer whose gap has stayed open, with the sequence number that its copy needs. */
    void visitDueCopies(ObjLongConsumer<Digest> visitor) {
        if (heldChanges.getAll().isEmpty()) {
            return;
        }
        boolean isCatchingUp = groups.stream().allMatch(group -> group.getLeader() == null)
                && groups.stream().anyMatch(group -> group.getRemoteLeader() != null && !group.isCaughtUpFollower());
        long nowMillis = clock.getNowMillis();
        long beforeMillis = nowMillis - (isCatchingUp ? CATCH_UP_COPY_DELAY_MILLIS : COPY_DELAY_MILLIS);

        // A scrubbed change waits for a tombstone, which is small to copy and may be at the end of a long backlog.
        heldChanges.visitNextGaps(beforeMillis, nowMillis - COPY_DELAY_MILLIS, visitor);
    }
}
