package io.domicile.core.routing;

import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.WaitList;
import io.domicile.protocol.Digest;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits the uncommitted bytes of the large transaction parts that a shard proposes. If the disks fill, those must fit into the
 * preallocated space of every replica's log: a refused entry would block its group, and with it the release of every lock.
 */
public final class LargePartLimiter {
    private static final long MAX_UNCOMMITTED_BYTES = 1 << 20;

    /** The leaders in three regions can each have two such parts in flight, and a log stores each part twice. */
    private static final int HEADROOM_FACTOR = 12;

    private final ShardHealth health;
    private final Set<Digest> waitingDigests = new LinkedHashSet<>();
    private long uncommittedBytes;

    public LargePartLimiter(ShardHealth health) {
        this.health = health;
    }

    /** Returns whether a large part of {@code partBytes} may be proposed now. Otherwise its task must wait. */
    public boolean tryAdmitPart(OwnedCustomer customer, long partBytes) {
        if (uncommittedBytes >= MAX_UNCOMMITTED_BYTES) {
            waitingDigests.add(customer.getDigest());
            return false;
        }
        return health.hasLogHeadroomFor(HEADROOM_FACTOR * partBytes);
    }

    /** Counts {@code partBytes} until the customer's last proposal has ended. */
    public void trackProposal(OwnedCustomer customer, long partBytes) {
        WaitList waitList = customer.getPartition().getApplier().getWaitList();
        uncommittedBytes += partBytes;
        customer.awaitPending(_ -> {
            uncommittedBytes -= partBytes;
            waitingDigests.forEach(waitList::wake);
            waitingDigests.clear();
        });
    }
}
