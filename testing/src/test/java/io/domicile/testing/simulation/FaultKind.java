package io.domicile.testing.simulation;

/** The faults that a run can draw. */
enum FaultKind {
    /** The process ends; the page cache survives. */
    KILL,
    /** Unsynced writes are lost or torn. */
    POWER_LOSS,
    /** A power loss, or sometimes a kill, between two writes or syncs of one background task. */
    POWER_LOSS_IN_TASK,
    /** A power loss, and another while the next start repairs the files. */
    POWER_LOSS_IN_RECOVERY,
    JURISDICTION_POWER_LOSS,
    /** The node hands its leaderships over, then restarts. */
    SHUTDOWN,
    PAUSE,
    /** A pause during which the monotonic clock stands still. */
    SUSPENSION,
    CLIENT_PAUSE,
    /** A region and its clients are cut off from everything else. */
    REGION_PARTITION,
    /** A node cannot send, or cannot receive. */
    ONE_WAY_PARTITION,
    /** Random directed links inside a jurisdiction are cut, those of clients included. */
    PARTIAL_PARTITION,
    /** Random directed links between two jurisdictions are cut. */
    BORDER_PARTITION,
    /** A jurisdiction's frames are delayed, lost, repeated and reordered. */
    NETWORK_NOISE,
    /** The same on all borders only, so that the messages of a move overtake each other while both ends are healthy. */
    BORDER_NOISE,
    /** All borders have little bandwidth, so a chunk can arrive long after its move was decided. */
    SLOW_BORDER,
    /** Links between the nodes of one jurisdiction have little bandwidth. */
    SLOW_LINKS,
    /** The wall clock of one machine, or of a whole jurisdiction, is wrong by up to days. */
    WALL_CLOCK_STEP,
    /** Minutes or hours pass at once, so that request ids and idempotency keys expire. */
    TIME_JUMP,
    DISK_STALL,
    DISK_FULL,
    SYNC_FAILURE,
    /** Consecutive reads fail, in a running node or during a start, although the disk has lost nothing. */
    TRANSIENT_READ_ERRORS,
    DISK_CORRUPTION,
    /** Bits flip in the stored records of a running node. */
    RECORD_CORRUPTION,
    /** The same on all nodes of a jurisdiction, where each customer is damaged in one region. */
    MULTI_NODE_RECORD_CORRUPTION,
    /** Sectors cannot be read until they are overwritten. */
    READ_ERRORS,
    /** Two nodes of a jurisdiction each get corrupt bytes or an unreadable sector in a store footer. */
    TWO_DAMAGED_DISKS,
    /** The node gets an empty disk. The old one is retired at once or later. */
    DISK_REPLACEMENT,
    /** The disk is rolled back, and the node knows that it may be. */
    FLAGGED_RESTORE,
    /** The disk is rolled back, which only peers and witnesses can see. */
    UNFLAGGED_RESTORE,
    /** The node starts on a copy whose files were read at different times. */
    NON_ATOMIC_COPY,
    /** The files of a store vanish or are rolled back, beside an intact log. */
    STORE_LOSS,
    /** The node gets an empty disk, and then alternates between its two disks without a flag. */
    REPLACED_DISK_RETURN,
    /**
     * Up to all data directories of a jurisdiction are copied, so they are untrusted although nothing is lost.
     * An operator runs {@code region recover} if that is needed.
     */
    DIRECTORY_COPY;

    /** Returns whether the fault destroys or distrusts durable state. Those kinds are listed last. */
    boolean losesState() {
        return compareTo(DISK_CORRUPTION) >= 0;
    }
}
