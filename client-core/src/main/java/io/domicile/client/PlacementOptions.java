package io.domicile.client;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Options of a re-home, a move or an erasure.
 *
 * @param idempotencyKey repeating the request with this key returns the first result; empty for none
 * @param expectedEpoch the request fails with {@code condition_failed} unless the customer has this epoch
 * @param age how long the request has waited before this call, for example in a queue. It fails with
 *     {@code move_in_progress} if it would undo a placement command that took effect meanwhile.
 */
public record PlacementOptions(Contents idempotencyKey, OptionalLong expectedEpoch, Duration age) {
    public static final PlacementOptions DEFAULT =
            new PlacementOptions(Contents.EMPTY, OptionalLong.empty(), Duration.ZERO);

    public PlacementOptions {
        if (expectedEpoch.orElse(1) < 1) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the expected epoch must be at least 1, not " + expectedEpoch.orElseThrow());
        }
        if (age.isNegative()) {
            throw new DomicileException(ErrorCode.INVALID_ARGUMENT, "age must not be negative, but is " + age);
        }
    }

    /** Returns options with the idempotency key of {@code options}. */
    public static PlacementOptions of(RequestOptions options) {
        return new PlacementOptions(options.idempotencyKey(), OptionalLong.empty(), Duration.ZERO);
    }

    public static PlacementOptions withIdempotencyKey(String idempotencyKey) {
        return of(RequestOptions.withIdempotencyKey(idempotencyKey));
    }

    public PlacementOptions withExpectedEpoch(long epoch) {
        return new PlacementOptions(idempotencyKey, OptionalLong.of(epoch), age);
    }
}
