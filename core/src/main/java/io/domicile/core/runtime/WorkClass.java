package io.domicile.core.runtime;

/** A kind of background work on a shard's loop, with the share of the loop's time that it gets under any load. */
public enum WorkClass {
    /** Copies without which a group cannot commit. They get three times as much time as everything else. */
    QUORUM_RECOVERY(0.75),

    /** Work for which requests wait: the cutover of a move, and the copy of a customer with a gap or with damage. */
    REQUEST_BLOCKING(0.2),

    /** The requests of customers who would otherwise take most of the loop. */
    HOT_CUSTOMERS(0.15),
    /**
     * Their small decides, for which other customers are locked. The share serves about 20,000 per second on a busy loop, which is
     * twice the rate at which a customer becomes hot.
     */
    HOT_DECIDERS(0.35),

    /** The loop's part of checkpoints, purges and cleaning. */
    STORE_MAINTENANCE(0.08),

    /** The missed log entries of a replica that no quorum needs. The shard raises this share by its load. */
    BACKLOG(0.1),

    /** Merges and rebuilds of such a replica. */
    CATCH_UP(0.1),

    /** The scan for a partition's non-residents, during which clients send probes. */
    RESIDENCE_FILTER(0.1),

    MOVE(0.05),
    LISTING(0.05),

    /** The deletion of expired records that no request reads. */
    EXPIRY(0.05),
    /** The change feed must keep up with the writes of all three homes. */
    FEED(0.2),

    /** Records that were read ahead. They save time only over the following seconds, so a backlog of requests comes first. */
    CACHE_FILL(0.03),

    SCRUB(0.01);

    private final double minShare;

    WorkClass(double minShare) {
        this.minShare = minShare;
    }

    double getMinShare() {
        return minShare;
    }
}
