package io.domicile.bench.check;

/** A wrong answer or a broken promise. {@code detail} holds no contents. */
public record Violation(Kind kind, String detail) {
    /** The class of a violation. */
    public enum Kind {
        CORRUPT_VALUE,
        STALE_READ,
        VERSION_REGRESSION,
        LOST_WRITE,
        REPEATED_WRITE,
        UNCOMMITTED_READ,
        WRONG_CONDITION,
        WRONG_BALANCE,
        WRONG_SCAN,
        WRONG_FEED,
        WRONG_JURISDICTION,
        WRONG_PLACEMENT,
        UNEXPECTED_ERROR,
        UNVERIFIED_CUSTOMER,
        UNFINISHED_MOVE,
        INVALID_RECEIPT,
        FOREIGN_COPY,
        WRITE_WITHOUT_QUORUM
    }
}
