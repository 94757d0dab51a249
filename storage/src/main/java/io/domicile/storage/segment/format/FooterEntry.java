package io.domicile.storage.segment.format;

import io.domicile.protocol.Digest;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A verified entry of a segment's footer, which names an extent or is a {@link Descriptor}. It holds no contents.
 *
 * <p>Layout: checksum (4 bytes), length (4), kind (4), generation (4), digest (16), body, and padding to a multiple of
 * 8. The checksum includes the segment's id, so an entry is invalid in any other segment.
 */
public final class FooterEntry {
    /** The condition of a footer. */
    public enum Integrity {
        INTACT,
        /** Every entry is known, but the bytes on the device are damaged. */
        CORRECTED,
        ENTRIES_LOST
    }

    public static final int HEADER_BYTES = 32;
    public static final int EXTENT_ENTRY_BYTES = HEADER_BYTES + Long.BYTES;
    public static final int KIND_EXTENT = 1;
    public static final int KIND_DESCRIPTOR = 2;
    public static final int KIND_PARITY = 3;

    /** The generator of CRC32C, in the bit order of its shift register. */
    private static final int POLYNOMIAL = 0x82F63B78;

    private static final int LENGTH_OFFSET = 4;
    private static final int KIND_OFFSET = 8;
    private static final int GENERATION_OFFSET = 12;
    private static final int DIGEST_OFFSET = 16;

    private final byte[] bytes;
    private final int offset;

    private FooterEntry(byte[] bytes, int offset) {
        this.bytes = bytes;
        this.offset = offset;
    }

    /** Writes the header of an entry, without its checksum, and returns the offset of its body. */
    static int writeHeader(byte[] target, int offset, int kind, Digest digest, int generation, int lengthBytes) {
        Bytes.putInt(target, offset + LENGTH_OFFSET, lengthBytes);
        Bytes.putInt(target, offset + KIND_OFFSET, kind);
        Bytes.putInt(target, offset + GENERATION_OFFSET, generation);
        Bytes.putDigest(target, offset + DIGEST_OFFSET, digest);
        return offset + HEADER_BYTES;
    }

    /** Writes the entry that names the extent at {@code address}, without its checksum. */
    public static void writeExtentEntry(byte[] target, int offset, Digest digest, int generation, long address) {
        Bytes.putLong(
                target, writeHeader(target, offset, KIND_EXTENT, digest, generation, EXTENT_ENTRY_BYTES), address);
    }

    public static void setChecksum(byte[] bytes, int offset, long segmentId) {
        Bytes.putInt(bytes, offset, computeChecksum(bytes, offset, peekLength(bytes, offset), segmentId));
    }

    /** Returns null if no intact entry of this segment starts at {@code offset}. */
    public static @Nullable FooterEntry parseAt(byte[] bytes, int offset, long segmentId) {
        FooterEntry entry = wrapPlausibleEntry(bytes, offset);
        boolean intact = entry != null
                && Bytes.getInt(bytes, offset) == computeChecksum(bytes, offset, entry.getLengthBytes(), segmentId);
        return intact ? entry : null;
    }

    /** Does the same as {@link #parseAt} for an entry of any segment whose id is below {@code segmentId}. */
    public static @Nullable FooterEntry parseStaleAt(byte[] bytes, int offset, long segmentId) {
        FooterEntry entry = wrapPlausibleEntry(bytes, offset);
        if (entry == null) {
            return null;
        }
        int staleId = Bytes.getInt(bytes, offset) ^ computeChecksum(bytes, offset, entry.getLengthBytes(), 0);
        return staleId > 0 && staleId < segmentId ? entry : null;
    }

    /** Returns an entry that {@link #skipIntactEntries} has passed. */
    public static FooterEntry wrapIntactEntry(byte[] bytes, int offset) {
        return new FooterEntry(bytes, offset);
    }

    private static @Nullable FooterEntry wrapPlausibleEntry(byte[] bytes, int offset) {
        FooterEntry entry = new FooterEntry(bytes, offset);
        boolean plausible = bytes.length - offset >= HEADER_BYTES
                && entry.getKind() >= KIND_EXTENT
                && entry.getKind() <= KIND_PARITY
                && entry.hasValidLength();
        return plausible ? entry : null;
    }

    /** Returns the offset of the first damaged entry from {@code fromOffset} on, or the length of {@code footer}. */
    public static int skipIntactEntries(byte[] footer, int fromOffset, long segmentId) {
        int offset = fromOffset;
        while (parseAt(footer, offset, segmentId) != null) {
            offset += peekLength(footer, offset);
        }
        return offset;
    }

    /** Returns the unverified length of the entry at {@code offset}. */
    static int peekLength(byte[] bytes, int offset) {
        return Bytes.getInt(bytes, offset + LENGTH_OFFSET);
    }

    /**
     * Does the same as {@link #parseAt} where an entry is known to start, and corrects one flipped bit in {@code bytes}.
     * The Hamming distance of CRC32C is at least 4, so two flipped bits of the checksummed range never appear as one.
     */
    public static @Nullable FooterEntry parseOrCorrectAt(byte[] bytes, int offset, long segmentId) {
        FooterEntry entry = parseAt(bytes, offset, segmentId);
        if (entry != null || bytes.length - offset < HEADER_BYTES) {
            return entry;
        }
        int bitIndex = new FooterEntry(bytes, offset).locateFlippedBit(segmentId);
        entry = bitIndex < 0 ? null : parseWithFlippedBit(bytes, offset, segmentId, bitIndex);
        // A wrong length changes the checksummed range, so the checksum does not locate it.
        for (int index = 0; entry == null && index < Integer.SIZE; index++) {
            entry = parseWithFlippedBit(bytes, offset, segmentId, LENGTH_OFFSET * Byte.SIZE + index);
        }
        return entry;
    }

    /** Passes the intact and the corrected entries to {@code consumer}, newest first. */
    public static Integrity parseFooter(byte[] footer, long segmentId, Consumer<FooterEntry> consumer) {
        Integrity integrity = Integrity.INTACT;
        boolean startsEntry = true;
        for (int offset = 0; offset < footer.length; ) {
            FooterEntry entry = parseAt(footer, offset, segmentId);
            if (entry == null && startsEntry) {
                entry = parseOrCorrectAt(footer, offset, segmentId);
                integrity = entry == null || integrity == Integrity.ENTRIES_LOST
                        ? Integrity.ENTRIES_LOST
                        : Integrity.CORRECTED;
            }
            startsEntry = entry != null;
            if (entry == null) {
                offset += Address.ALIGNMENT_BYTES;
            } else {
                consumer.accept(entry);
                offset += entry.getLengthBytes();
            }
        }
        return integrity;
    }

    /** Returns the entry's offset in the array from which it was parsed. */
    public int getOffset() {
        return offset;
    }

    public int getLengthBytes() {
        return peekLength(bytes, offset);
    }

    public int getKind() {
        return Bytes.getInt(bytes, offset + KIND_OFFSET);
    }

    public int getGeneration() {
        return Bytes.getInt(bytes, offset + GENERATION_OFFSET);
    }

    public Digest getDigest() {
        return new Digest(getDigestHigh(), getDigestLow());
    }

    public long getDigestHigh() {
        return Bytes.getLong(bytes, offset + DIGEST_OFFSET);
    }

    public long getDigestLow() {
        return Bytes.getLong(bytes, offset + DIGEST_OFFSET + Long.BYTES);
    }

    byte[] getArray() {
        return bytes;
    }

    public long getExtentAddress() {
        return Bytes.getLong(bytes, offset + HEADER_BYTES);
    }

    ByteBuffer getBody() {
        return ByteBuffer.wrap(bytes, offset + HEADER_BYTES, getLengthBytes() - HEADER_BYTES);
    }

    private boolean hasValidLength() {
        return getLengthBytes() >= EXTENT_ENTRY_BYTES && getLengthBytes() <= bytes.length - offset;
    }

    /**
     * Returns the index in the entry of the one bit that explains its checksum mismatch, or -1. A CRC is linear, so the
     * syndrome of a flipped bit is the value of a register that held only that bit, after all remaining shifts.
     */
    private int locateFlippedBit(long segmentId) {
        if (!hasValidLength()) {
            return -1;
        }
        int syndrome = Bytes.getInt(bytes, offset) ^ computeChecksum(bytes, offset, getLengthBytes(), segmentId);
        if (Integer.bitCount(syndrome) == 1) {
            return Integer.numberOfTrailingZeros(Integer.reverseBytes(syndrome));
        }
        int register = 1;
        for (int bitIndex = getLengthBytes() * Byte.SIZE - 1; bitIndex >= KIND_OFFSET * Byte.SIZE; bitIndex--) {
            register = (register >>> 1) ^ ((register & 1) == 0 ? 0 : POLYNOMIAL);
            if (register == syndrome) {
                return bitIndex;
            }
        }
        return -1;
    }

    /** Leaves the bit flipped only if the entry is then intact. Bit 0 is the lowest of the entry's first byte. */
    private static @Nullable FooterEntry parseWithFlippedBit(byte[] bytes, int offset, long segmentId, int bitIndex) {
        int byteOffset = offset + bitIndex / Byte.SIZE;
        byte originalByte = bytes[byteOffset];
        bytes[byteOffset] = (byte) (originalByte ^ (1 << (bitIndex % Byte.SIZE)));
        FooterEntry entry = parseAt(bytes, offset, segmentId);
        if (entry == null) {
            bytes[byteOffset] = originalByte;
        }
        return entry;
    }

    private static int computeChecksum(byte[] bytes, int offset, int lengthBytes, long segmentId) {
        return Bytes.computeChecksum(bytes, offset + LENGTH_OFFSET, offset + lengthBytes) ^ Long.hashCode(segmentId);
    }
}
