package io.domicile.client;

import java.util.Locale;

/** Why a request failed. With every code except {@link #OUTCOME_UNKNOWN}, the request has no effect, now or later. */
public enum ErrorCode {
    INVALID_ARGUMENT(false),
    PERMISSION_DENIED(false),
    TOO_LARGE(false),
    RECORD_NOT_FOUND(false),
    CUSTOMER_NOT_FOUND(false),
    CUSTOMER_EXISTS(false),
    MOVE_IN_PROGRESS(false),
    /** A legal hold forbids the erasure, the purge or the move. */
    HOLD_ACTIVE(false),
    CONDITION_FAILED(false),
    /** The change feed lacks changes after the cursor. Repeat the read with {@link GapPolicy#ACCEPT} to continue without them. */
    FEED_GAP(false),
    IDEMPOTENCY_MISMATCH(false),
    /** The idempotency key belongs to a write that {@code backup restore} has undone. */
    WRITE_UNDONE(false),
    /** Send the request again from the hinted jurisdiction, with the same idempotency key. */
    WRONG_JURISDICTION(false),
    /** The customer's records are damaged on every replica, until an operator restores or erases it. */
    RECORDS_DAMAGED(false),
    OVERLOADED(true),
    MOVING(true),
    UNAVAILABLE(true),
    /** The write may or may not take effect. Retry it with the same idempotency key. */
    OUTCOME_UNKNOWN(true);

    private final boolean retryable;

    ErrorCode(boolean retryable) {
        this.retryable = retryable;
    }

    /** Returns whether the same request may succeed later from the same client. */
    public boolean isRetryable() {
        return retryable;
    }

    /** Returns the name that the HTTP API and the command line use, such as {@code condition_failed}. */
    public String getCodeName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
