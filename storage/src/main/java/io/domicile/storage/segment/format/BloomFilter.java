package io.domicile.storage.segment.format;

import java.nio.ByteBuffer;

/** A Bloom filter inside a range of bytes, with about 0.3% false positives. Key hashes are CRC32C values. */
public final class BloomFilter {
    private static final int BITS_PER_KEY = 12;
    private static final int PROBE_COUNT = 7;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private BloomFilter() {}

    static int computeSizeBytes(int keyCount) {
        return Address.alignUp(Math.ceilDiv(keyCount * BITS_PER_KEY, Byte.SIZE));
    }

    static void addKey(byte[] bytes, int offset, int sizeBytes, int keyHash) {
        long state = keyHash;
        for (int probe = 0; probe < PROBE_COUNT; probe++) {
            state = advanceState(state);
            int bitIndex = selectBit(state, sizeBytes);
            bytes[offset + (bitIndex >>> 3)] |= (byte) (1 << (bitIndex & 7));
        }
    }

    public static boolean mayContainKey(ByteBuffer bytes, int offset, int sizeBytes, int keyHash) {
        long state = keyHash;
        for (int probe = 0; probe < PROBE_COUNT; probe++) {
            state = advanceState(state);
            int bitIndex = selectBit(state, sizeBytes);
            if ((bytes.get(offset + (bitIndex >>> 3)) & (1 << (bitIndex & 7))) == 0) {
                return false;
            }
        }
        return true;
    }

    private static long advanceState(long state) {
        return (state + 1) * MULTIPLIER;
    }

    private static int selectBit(long state, int sizeBytes) {
        return (int) (((state >>> Integer.SIZE) * sizeBytes * Byte.SIZE) >>> Integer.SIZE);
    }
}
