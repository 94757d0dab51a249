package io.domicile.client;

/**
 * Options of one request.
 *
 * @param idempotencyKey for writes: repeating the request with this key returns the first result; empty for none
 * @param quorumRead for reads: confirm leadership with a quorum instead of the lease, at the cost of a round trip
 * @param maxReadBytes fail with {@link ErrorCode#TOO_LARGE}, without effect, instead of reading more; 0 for no limit
 * @param keepHome the request counts neither for nor against a re-home that follows traffic
 */
public record RequestOptions(Contents idempotencyKey, boolean quorumRead, int maxReadBytes, boolean keepHome) {
    public static final RequestOptions DEFAULT = new RequestOptions(Contents.EMPTY, false);
    public static final RequestOptions QUORUM_READ = new RequestOptions(Contents.EMPTY, true);

    public RequestOptions {
        if (maxReadBytes < 0) {
            throw new IllegalArgumentException("maxReadBytes must not be negative: " + maxReadBytes);
        }
    }

    public RequestOptions(Contents idempotencyKey, boolean quorumRead) {
        this(idempotencyKey, quorumRead, 0, false);
    }

    public RequestOptions withMaxReadBytes(int newMaxReadBytes) {
        return new RequestOptions(idempotencyKey, quorumRead, newMaxReadBytes, keepHome);
    }

    public RequestOptions withKeepHome(boolean newKeepHome) {
        return new RequestOptions(idempotencyKey, quorumRead, maxReadBytes, newKeepHome);
    }

    public static RequestOptions withIdempotencyKey(String idempotencyKey) {
        return new RequestOptions(Contents.ofUtf8(idempotencyKey), false);
    }
}
