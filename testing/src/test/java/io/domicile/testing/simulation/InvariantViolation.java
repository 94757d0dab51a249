package io.domicile.testing.simulation;

/** A failed check. It is an Error, so that no product code catches it. */
final class InvariantViolation extends AssertionError {
    private static final long serialVersionUID = 1;

    /** The property that a check protects. */
    enum Invariant {
        ONE_HOME,
        ONE_LEADER,
        REPLICAS_AGREE,
        COMMIT_TIME,
        CLOSED_TIME,
        MERGE,
        DURABILITY,
        RESIDENCY,
        NO_CONTENTS_IN_LOGS,
        ERASURE,
        RECEIPT,
        MEMBERSHIP,
        UPGRADE,
        PROTOCOL,
        WAKE_UP,
        RECOVERY,
        /** A restored customer is served only with all records of one restore. */
        RESTORE,
        /** A quarantined customer is not served, does not move and keeps its records. No quarantine is needless. */
        QUARANTINE,
        /** The served balances add up, apart from the customers whom the product has named. */
        BALANCES,
        /** No idempotency key takes effect twice, and its answer agrees with the records. */
        IDEMPOTENCY,
        /** Whatever drops a decision, a link or a key records that, and no node takes the absence for proof. */
        EVIDENCE,
        HOLD,
        EXPIRY,
        LISTING,
        FEED,
        BACKUP,
        LIVENESS,
        HISTORY
    }

    private final Invariant invariant;

    InvariantViolation(Invariant invariant, String detail) {
        super(invariant + ": " + detail);
        this.invariant = invariant;
    }

    Invariant getInvariant() {
        return invariant;
    }
}
