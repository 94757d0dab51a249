package io.domicile.client.internal;

/**
 * The limits of one {@link ClientCore}.
 *
 * @param maxOutstandingBytes bounds the encoded size of all unfinished requests
 * @param maxCachedCustomers bounds the cache of homes and residence confirmations, at 32 bytes each
 */
public record ClientSettings(
        long requestTimeoutMillis, int maxOutstandingRequests, long maxOutstandingBytes, int maxCachedCustomers) {
    public static final ClientSettings DEFAULT = new ClientSettings(4_500, 100_000, 256 << 20, 1 << 19);
}
