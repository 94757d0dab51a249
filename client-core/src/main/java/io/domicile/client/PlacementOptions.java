package io.domicile.client;

import java.util.OptionalLong;

/** Options of a re-home, a move or an erasure. It is an interface for the same reason as {@link RequestOptions}. */
public sealed interface PlacementOptions {
    Values DEFAULT = new Values(Contents.EMPTY, OptionalLong.empty());

    /** Returns options with the idempotency key of {@code options}. */
    static Values of(RequestOptions options) {
        return new Values(options.idempotencyKey(), OptionalLong.empty());
    }

    /** Returns the default options with {@code idempotencyKey}, which must not be empty. */
    static Values withIdempotencyKey(String idempotencyKey) {
        return DEFAULT.withKey(idempotencyKey);
    }

    /** Repeating the request with this key returns the first result. Empty for none. */
    Contents idempotencyKey();

    /** The request fails with {@code condition_failed} unless the customer has this epoch. */
    OptionalLong expectedEpoch();

    /** Returns these options with {@code newIdempotencyKey}, which must not be empty. */
    Values withKey(String newIdempotencyKey);

    Values withExpectedEpoch(long epoch);

    /** The only implementation. */
    record Values(Contents idempotencyKey, OptionalLong expectedEpoch) implements PlacementOptions {
        public Values {
            if (expectedEpoch.orElse(1) < 1) {
                throw new DomicileException(
                        ErrorCode.INVALID_ARGUMENT,
                        "the expected epoch must be at least 1, not " + expectedEpoch.orElseThrow());
            }
        }

        /** Equals {@link #withKey}, so the order of the calls in a chain does not matter. */
        public Values withIdempotencyKey(String newIdempotencyKey) {
            return withKey(newIdempotencyKey);
        }

        @Override
        public Values withKey(String newIdempotencyKey) {
            return new Values(
                    RequestOptions.withIdempotencyKey(newIdempotencyKey).idempotencyKey(), expectedEpoch);
        }

        @Override
        public Values withExpectedEpoch(long epoch) {
            return new Values(idempotencyKey, OptionalLong.of(epoch));
        }
    }
}
