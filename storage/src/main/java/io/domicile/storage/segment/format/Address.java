package io.domicile.storage.segment.format;

/**
 * Packs the location of an extent or a footer entry into a {@code long}. From the top: a flag for the first extent of
 * a run (1 bit), the segment's slot (16), the offset in units of 8 bytes (23) and the length (24).
 */
public final class Address {
    public static final long NONE = 0;
    public static final int ALIGNMENT_BYTES = 8;
    public static final int SLOT_COUNT = 1 << 16;
    public static final int MAX_SEGMENT_BYTES = ALIGNMENT_BYTES << 23;
    static final int MAX_LENGTH_BYTES = (1 << 24) - 1;

    private Address() {}

    public static long pack(boolean startsRun, int slot, int offset, int lengthBytes) {
        if (lengthBytes > MAX_LENGTH_BYTES) {
            throw new IllegalStateException("lengthBytes " + lengthBytes + " exceeds " + MAX_LENGTH_BYTES);
        }
        return (startsRun ? Long.MIN_VALUE : 0) | (long) slot << 47 | (long) (offset >>> 3) << 24 | lengthBytes;
    }

    public static boolean startsRun(long address) {
        return address < 0;
    }

    public static int getSlot(long address) {
        return (int) (address >>> 47) & (SLOT_COUNT - 1);
    }

    public static int getOffset(long address) {
        return ((int) (address >>> 24) << 3) & (MAX_SEGMENT_BYTES - 1);
    }

    public static int getLength(long address) {
        return (int) address & MAX_LENGTH_BYTES;
    }

    public static int alignUp(int byteCount) {
        return (byteCount + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
    }
}
