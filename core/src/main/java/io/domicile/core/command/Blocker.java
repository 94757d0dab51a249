package io.domicile.core.command;

/** A state of a customer that keeps some commands from running. If several block a command, the first one decides. */
public enum Blocker {
    /** A recovery has not finished its search, so the records may contain half of a transaction across customers. */
    SEARCH_PENDING,
    /** The search has yet to read the mark of the customer's rollback. */
    ROLLBACK_NOT_SEARCHED,
    /** An inbound move has copied the customer, and only its source knows whether it has committed. */
    PREPARED,
    /** The jurisdiction has no header for the id. */
    UNUSED_ID,
    /** A recovery has found no records of a customer who has no other home. */
    LOST,
    /** The customer was erased, or resides in another jurisdiction. */
    ABSENT,
    /** The records are damaged here, and another replica may still repair them. */
    REPAIR_PENDING,
    QUARANTINED,
    /** A recovery has returned the records to an earlier state, which a change must accept first. */
    ROLLED_BACK,
    /** That acceptance waits for an intent. An intent can be stuck, so it blocks only the commands that need records. */
    ROLLED_BACK_AND_LOCKED,
    LOCKED_FOR_READS,
    /** A pending write precedes a deadline that has passed, so a read must see it. */
    OVERDUE_WRITE,
    LOCKED_FOR_WRITES,
    /** The customer has an intent or an open decision. It refuses new ones while the command waits. */
    OPEN_TRANSACTIONS,
    /** An outbound move is copying the last changes. */
    FROZEN,
    /** The group has as many uncommitted changes as the version offset of the next leader covers. */
    VERSION_LIMIT;

    private static final Blocker[] BY_ORDINAL = values();

    /** Returns the first blocker in {@code mask}, which must not be 0. */
    static Blocker getFirst(int mask) {
        return BY_ORDINAL[Integer.numberOfTrailingZeros(mask)];
    }

    int getMask() {
        return 1 << ordinal();
    }
}
