package io.domicile.client;

import java.util.OptionalLong;

/**
 * Options of a re-home, a move or an erasure.
 *
 * @param idempotencyKey repeating the request with this key returns the first result; empty for none
 * @param expectedEpoch the request fails with {@code condition_failed} unless the customer has this epoch
 */
public record PlacementOptions(Contents idempotencyKey, OptionalLong expectedEpoch) {
    public static final PlacementOptions DEFAULT = new PlacementOptions(Contents.EMPTY, OptionalLong.empty());

    public PlacementOptions {
        if (expectedEpoch.orElse(1) < 1) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the expected epoch must be at least 1, not " + expectedEpoch.orElseThrow());
        }
    }

    /** Returns options with the idempotency key of {@code options}. */
    public static PlacementOptions of(RequestOptions options) {
        return new PlacementOptions(options.idempotencyKey(), OptionalLong.empty());
    }

    public static PlacementOptions withIdempotencyKey(String idempotencyKey) {
        return of(RequestOptions.withIdempotencyKey(idempotencyKey));
    }

    public PlacementOptions withExpectedEpoch(long epoch) {
        return new PlacementOptions(idempotencyKey, OptionalLong.of(epoch));
    }
}
