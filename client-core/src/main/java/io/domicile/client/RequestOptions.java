package io.domicile.client;

import io.domicile.protocol.IdempotencyKeys;

/**
 * Options of one request. It is an interface because Java then refuses a call of the static {@link #withIdempotencyKey} on an
 * instance, which would discard that instance's options.
 */
public sealed interface RequestOptions {
    Values DEFAULT = new Values(Contents.EMPTY, false);
    Values QUORUM_READ = new Values(Contents.EMPTY, true);

    /** Returns the default options with {@code idempotencyKey}, which must not be empty. */
    static Values withIdempotencyKey(String idempotencyKey) {
        return DEFAULT.withKey(idempotencyKey);
    }

    /** For writes: repeating the request with this key returns the first result. Empty for none. */
    Contents idempotencyKey();

    /** For reads: confirm leadership with a quorum instead of the lease, at the cost of a round trip. */
    boolean quorumRead();

    /** The request fails with {@link ErrorCode#TOO_LARGE}, without effect, instead of reading more. 0 for no limit. */
    int maxReadBytes();

    /** The request counts neither for nor against a re-home that follows traffic. */
    boolean keepHome();

    /** Returns these options with {@code newIdempotencyKey}, which must not be empty. */
    Values withKey(String newIdempotencyKey);

    Values withMaxReadBytes(int newMaxReadBytes);

    Values withKeepHome(boolean newKeepHome);

    /** The only implementation. */
    record Values(Contents idempotencyKey, boolean quorumRead, int maxReadBytes, boolean keepHome)
            implements RequestOptions {
        public Values {
            if (maxReadBytes < 0) {
                throw new IllegalArgumentException("maxReadBytes must not be negative: " + maxReadBytes);
            } else if (IdempotencyKeys.isAmbiguous(idempotencyKey.toByteString().toStringUtf8())) {
                throw new DomicileException(
                        ErrorCode.INVALID_ARGUMENT, IdempotencyKeys.describeAmbiguity("the idempotency key"));
            }
        }

        public Values(Contents idempotencyKey, boolean quorumRead) {
            this(idempotencyKey, quorumRead, 0, false);
        }

        /** Equals {@link #withKey}, so the order of the calls in a chain does not matter. */
        public Values withIdempotencyKey(String newIdempotencyKey) {
            return withKey(newIdempotencyKey);
        }

        @Override
        public Values withKey(String newIdempotencyKey) {
            if (newIdempotencyKey.isEmpty()) {
                throw new DomicileException(
                        ErrorCode.INVALID_ARGUMENT, "the idempotency key is empty; omit it for no deduplication");
            }
            return new Values(Contents.ofUtf8(newIdempotencyKey), quorumRead, maxReadBytes, keepHome);
        }

        @Override
        public Values withMaxReadBytes(int newMaxReadBytes) {
            return new Values(idempotencyKey, quorumRead, newMaxReadBytes, keepHome);
        }

        @Override
        public Values withKeepHome(boolean newKeepHome) {
            return new Values(idempotencyKey, quorumRead, maxReadBytes, newKeepHome);
        }
    }
}
