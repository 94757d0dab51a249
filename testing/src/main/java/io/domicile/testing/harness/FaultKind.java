package io.domicile.testing.harness;

/** The faults that the harness injects into one jurisdiction. */
enum FaultKind {
    /** SIGKILL, and a start after a while. */
    KILL,
    /** SIGSTOP, and SIGCONT after a while. */
    PAUSE,
    /** SIGTERM, and a start as soon as the process has exited. */
    RESTART,
    /** The node starts on a new, empty disk that retires the old one. */
    WIPE,
    /** The node starts on an old copy of its data directory, without a flag. */
    RESTORE,
    /** The node starts with one flipped bit in one file. */
    CORRUPT,
    /** A region's nodes die, and its links drop all bytes without a reset. */
    REGION_LOSS,
    /** The nodes of two regions are killed, and sometimes those of all three. */
    TWO_REGIONS_DOWN,
    /** A region's nodes reach no other node, but still reach clients. */
    SYMMETRIC_PARTITION,
    /** A region either cannot send to the others, or cannot receive from them. */
    ONE_WAY_PARTITION,
    /** Two regions cannot reach each other, but both reach the third. */
    PARTIAL_PARTITION,
    /** Other jurisdictions cannot reach a region or the whole jurisdiction, in one direction or both. */
    BORDER_PARTITION,
    /** Every connection of a region's nodes goes silent for good. New ones work after the fault. */
    SILENT_LOSS;

    boolean losesState() {
        return this == WIPE || this == RESTORE || this == CORRUPT;
    }

    boolean isNetworkFault() {
        return compareTo(SYMMETRIC_PARTITION) >= 0;
    }
}
