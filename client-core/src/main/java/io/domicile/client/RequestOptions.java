package io.domicile.client;

/**
 * Options of one request.
 *
 * @param idempotencyKey for writes: repeating the request with this key returns the first result; empty for none
 * @param quorumRead for reads: confirm leadership with a quorum instead of the lease, at the cost of a round trip
 */
public record RequestOptions(Contents idempotencyKey, boolean quorumRead) {
    public static final RequestOptions DEFAULT = new RequestOptions(Contents.EMPTY, false);
    public static final RequestOptions QUORUM_READ = new RequestOptions(Contents.EMPTY, true);

    public static RequestOptions withIdempotencyKey(String idempotencyKey) {
        return new RequestOptions(Contents.ofUtf8(idempotencyKey), false);
    }
}
