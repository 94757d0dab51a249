package io.domicile.protocol;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.BloomFilter;

/** A Bloom filter of digests. Up to its capacity, less than 1% of the other digests match. Its hashes are part of the wire format. */
public final class DigestFilter {
    /** Bounds the time in which a shard copies and sends a filter. */
    private static final int MAX_BYTES = 512 << 10;

    private static final int MIN_BYTES = 512;
    private static final int BITS_PER_DIGEST = 10;
    private static final int HASH_COUNT = 7;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final byte[] bits;
    private long digestCount;

    private DigestFilter(byte[] bits, long digestCount) {
        this.bits = bits;
        this.digestCount = digestCount;
    }

    /** Returns an empty filter for {@code capacity} digests, within the limits on its size. */
    public static DigestFilter createEmpty(long capacity) {
        long byteCount = capacity * BITS_PER_DIGEST / Byte.SIZE + 1;
        return new DigestFilter(new byte[(int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, byteCount))], 0);
    }

    /** Copies {@code message}, whose bits are not empty. */
    public static DigestFilter fromMessage(BloomFilter message) {
        return new DigestFilter(message.getBits().toByteArray(), message.getDigestCount());
    }

    public BloomFilter toMessage() {
        return BloomFilter.newBuilder()
                .setBits(ByteString.copyFrom(bits))
                .setDigestCount(digestCount)
                .build();
    }

    public void addDigest(long digestHigh, long digestLow) {
        digestCount += mayContain(digestHigh, digestLow) ? 0 : 1;
        long hash = digestHigh ^ digestLow;
        for (int round = 0; round < HASH_COUNT; round++) {
            hash *= HASH_MULTIPLIER;
            int bitIndex = getBitIndex(hash);
            bits[bitIndex >>> 3] |= (byte) (1 << (bitIndex & 7));
        }
    }

    public boolean mayContain(long digestHigh, long digestLow) {
        long hash = digestHigh ^ digestLow;
        for (int round = 0; round < HASH_COUNT; round++) {
            hash *= HASH_MULTIPLIER;
            int bitIndex = getBitIndex(hash);
            if ((bits[bitIndex >>> 3] & (1 << (bitIndex & 7))) == 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns the number of added digests that did not match before. */
    public long getDigestCount() {
        return digestCount;
    }

    /** Returns whether the filter exceeds its capacity, and a larger one is possible. */
    public boolean needsResize() {
        return digestCount * BITS_PER_DIGEST > (long) bits.length * Byte.SIZE && bits.length < MAX_BYTES;
    }

    private int getBitIndex(long hash) {
        return (int) (((hash >>> 32) * bits.length * Byte.SIZE) >>> 32);
    }
}
