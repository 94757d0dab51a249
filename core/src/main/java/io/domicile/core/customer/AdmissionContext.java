package io.domicile.core.customer;

import io.domicile.protocol.wire.Placement;

/** What the admission of a command must know about a customer. */
public interface AdmissionContext {
    Placement getPlacement();

    /** Returns whether this jurisdiction has ever stored a header for the customer's id. */
    boolean hasHeader();

    /** Returns whether this replica's records of the customer are damaged. */
    boolean hasDamagedRecords();

    /** Returns whether the records are damaged on every replica. */
    boolean hasLostRecords();

    /** Returns whether a restore can continue from the records that an unfinished one has left. */
    boolean hasResumableRestore();

    /** Returns whether a transaction across customers may have committed, and is not applied here. */
    boolean isLockedForReads();

    /** Returns whether a transaction across customers has a lock that is pending, or whose release is not applied. */
    boolean isLockedForWrites();

    /** Returns whether a pending write depends on a record that may have expired before the request's arrival. */
    boolean hasOverdueWrite();

    /** Returns whether a further version could equal one that the leader of a later term issues. */
    boolean isAtVersionLimit();

    /**
     * Returns whether the customer has no intent and no open decision, so that its records may leave. Otherwise it refuses
     * new transactions across customers for a time.
     */
    boolean tryDrainTransactions();
}
