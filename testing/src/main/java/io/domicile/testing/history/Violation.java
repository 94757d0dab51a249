package io.domicile.testing.history;

/**
 * A broken promise in one customer's history.
 *
 * @param callId the call at which the check failed
 */
public record Violation(Kind kind, String customerId, long callId, String detail) {
    /** The property that does not hold. */
    public enum Kind {
        /** No order of the calls agrees with their results and with real time. */
        NOT_LINEARIZABLE,
        /** No valid order was found within the search budget, but one may exist. */
        SEARCH_EXHAUSTED,
        /** Two writes have the same version. */
        REPEATED_VERSION,
        /** A read saw a version that only a failed, repeated or nonexistent write can have made. */
        UNEXPLAINED_VERSION,
        /** Calls with one idempotency key, or two creations of one customer, succeeded independently. */
        APPLIED_TWICE,
        /** One part of a transaction across customers was missing after another was visible. */
        NOT_ATOMIC,
        /** No order of the transactions of all customers agrees with their versions and with real time. */
        NOT_SERIALIZABLE,
        /** A balance differs from the sum of its payments. */
        MONEY_NOT_CONSERVED
    }
}
