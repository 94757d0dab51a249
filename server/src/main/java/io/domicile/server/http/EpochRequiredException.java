package io.domicile.server.http;

/** A re-home, a move or an erasure has no {@code expected_epoch}. */
final class EpochRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final long currentEpoch;

    EpochRequiredException(long currentEpoch) {
        super(
                "the request needs the customer's epoch; repeat it with ?expected_epoch=" + currentEpoch,
                null,
                false,
                false);
        this.currentEpoch = currentEpoch;
    }

    long getCurrentEpoch() {
        return currentEpoch;
    }
}
