package io.domicile.storage.segment.index;

import io.domicile.storage.segment.table.PageMemory;
import java.util.stream.IntStream;

/**
 * Eight unsigned integers without their leading zero bytes, in little-endian order. A separate {@code int} has their <em>lengths</em>,
 * in 4 bits each. Unlike varints they need no branches. The 8 bytes behind them must be accessible.
 *
 * <p>A field of 8 bytes can be followed by a <em>suffix</em>: a further, rarely present integer of up to 7 bytes.
 */
final class PackedFields {
    static final int FIELD_COUNT = 8;
    static final long MAX_SUFFIX = -1L >>> Byte.SIZE;

    private static final int LENGTH_BITS = 4;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
    private static final int LOW_NIBBLES = 0x0F0F_0F0F;
    private static final int BYTE_SUM_MULTIPLIER = 0x0101_0101;

    /** By length: the bits of a field. */
    private static final long[] MASKS = IntStream.rangeClosed(0, LENGTH_MASK)
            .mapToLong(length -> length < Long.BYTES ? (1L << (length * Byte.SIZE)) - 1 : -1)
            .toArray();

    private PackedFields() {}

    static int computeLengths(long[] fields) {
        int lengths = 0;
        for (int index = 0; index < FIELD_COUNT; index++) {
            lengths |= (Long.BYTES - Long.numberOfLeadingZeros(fields[index]) / Byte.SIZE) << (index * LENGTH_BITS);
        }
        return lengths;
    }

    /** Returns {@code lengths} with room for {@code suffix}, which is at most {@link #MAX_SUFFIX}, behind field {@code index}. */
    static int addSuffixLength(int lengths, int index, long suffix) {
        int shift = index * LENGTH_BITS;
        int length = 2 * Long.BYTES - Long.numberOfLeadingZeros(suffix) / Byte.SIZE;
        return suffix == 0 ? lengths : (lengths & ~(LENGTH_MASK << shift)) | (length << shift);
    }

    static long readSuffix(PageMemory memory, long address, int lengths, int index) {
        int suffixBytes = getSuffixBytes(lengths, index);
        return suffixBytes <= 0 ? 0 : memory.getLong(getSuffixAddress(address, lengths, index)) & MASKS[suffixBytes];
    }

    /** Follows {@link #writeFields}, and changes no other byte. */
    static void writeSuffix(PageMemory memory, long address, int lengths, int index, long suffix) {
        if (suffix != 0) {
            long suffixAddress = getSuffixAddress(address, lengths, index);
            memory.putLong(
                    suffixAddress, (memory.getLong(suffixAddress) & ~MASKS[getSuffixBytes(lengths, index)]) | suffix);
        }
    }

    private static int getSuffixBytes(int lengths, int index) {
        return ((lengths >>> (index * LENGTH_BITS)) & LENGTH_MASK) - Long.BYTES;
    }

    private static long getSuffixAddress(long address, int lengths, int index) {
        return address + sumLengths(lengths & ((1 << (index * LENGTH_BITS)) - 1)) + Long.BYTES;
    }

    static int sumLengths(int lengths) {
        int pairSums = (lengths & LOW_NIBBLES) + ((lengths >>> LENGTH_BITS) & LOW_NIBBLES);
        return (pairSums * BYTE_SUM_MULTIPLIER) >>> (Integer.SIZE - Byte.SIZE);
    }

    static long readField(PageMemory memory, long address, int lengths, int index) {
        int shift = index * LENGTH_BITS;
        return memory.getLong(address + sumLengths(lengths & ((1 << shift) - 1)))
                & MASKS[(lengths >>> shift) & LENGTH_MASK];
    }

    static void readFields(PageMemory memory, long address, int lengths, long[] fields) {
        long fieldAddress = address;
        int remainingLengths = lengths;
        for (int index = 0; index < FIELD_COUNT; index++) {
            int length = remainingLengths & LENGTH_MASK;
            fields[index] = memory.getLong(fieldAddress) & MASKS[length];
            fieldAddress += length;
            remainingLengths >>>= LENGTH_BITS;
        }
    }

    /** Changes no byte behind the fields. */
    static void writeFields(PageMemory memory, long address, int lengths, long[] fields) {
        long followingBytes = memory.getLong(address + sumLengths(lengths));
        long fieldAddress = address;
        for (int index = 0; index < FIELD_COUNT; index++) {
            memory.putLong(fieldAddress, fields[index]);
            fieldAddress += (lengths >>> (index * LENGTH_BITS)) & LENGTH_MASK;
        }
        memory.putLong(fieldAddress, followingBytes);
    }
}
