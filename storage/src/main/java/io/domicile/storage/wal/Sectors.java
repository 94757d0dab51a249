package io.domicile.storage.wal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * Encodes and classifies sectors, for one thread. A sector starts with its checksum, its ordinal (from 1) in the batch
 * that wrote it, and the number that its segment had then. Formats 2 and 3 lack the segment number.
 *
 * <p>From format 5 on, the bits above the ordinals of each pair of sectors hold the previous block's
 * {@linkplain Block#computeChainChecksum chain checksum}. It is 0 if it is unknown.
 *
 * <p>A torn write leaves each sector zero, stale or current, and only in the last batch. So any other sector, or a
 * current one from a batch after a gap, proves corruption.
 */
final class Sectors {
    /** What a sector holds. A block has the state that all its sectors share, and is otherwise {@link #CORRUPT}. */
    enum State {
        ZERO,
        /** It was written at its present offset. */
        CURRENT,
        /** It was written at a lower offset, before its segment was recycled. */
        STALE,
        /** It was written at its present offset, in format 2 or 3. */
        LEGACY,
        UNREADABLE,
        CORRUPT;

        boolean hasFragments() {
            return this == CURRENT || this == STALE;
        }
    }

    static final int HEADER_BYTES = 3 * Integer.BYTES;
    static final int LEGACY_HEADER_BYTES = 2 * Integer.BYTES;

    /** Stands for each byte of an unreadable sector. */
    static final byte UNREADABLE_BYTE = -1;

    private static final int ORDINAL_BIT_COUNT = 20;
    private static final int ORDINAL_MASK = (1 << ORDINAL_BIT_COUNT) - 1;

    /** The sign bit stays zero. */
    private static final int CHAIN_BITS_PER_SECTOR = Integer.SIZE - 1 - ORDINAL_BIT_COUNT;

    static final int CHAIN_CHECKSUM_MASK = (1 << (2 * CHAIN_BITS_PER_SECTOR)) - 1;

    private static final int ORDINAL_INDEX = Integer.BYTES;
    private static final int SEGMENT_NUMBER_INDEX = 2 * Integer.BYTES;

    /** Distinguishes the checksums of this format from those of formats 2 and 3. */
    private static final int CHECKSUM_MASK = 0xD0A1_0004;

    private final CRC32C checksum = new CRC32C();
    private final LogSettings settings;
    private final int sectorBytes;

    Sectors(LogSettings settings) {
        this.settings = settings;
        this.sectorBytes = settings.sectorBytes();
    }

    /** Writes the header of the sector at {@code index} in {@code buffer}, which will be stored at {@code offset}. */
    void writeHeader(ByteBuffer buffer, int index, long offset, long batchOffset, int chainChecksum) {
        int ordinal = (int) Objects.checkIndex((offset - batchOffset) / sectorBytes, ORDINAL_MASK) + 1;
        int chainBits = offset / sectorBytes % 2 == 0 ? chainChecksum : chainChecksum >>> CHAIN_BITS_PER_SECTOR;
        buffer.putInt(index + ORDINAL_INDEX, ((chainBits << ORDINAL_BIT_COUNT) & Integer.MAX_VALUE) | ordinal);
        buffer.putInt(index + SEGMENT_NUMBER_INDEX, (int) (offset / settings.segmentBytes()));
        updateChecksum(buffer, index, offset);
    }

    /** Makes a current or stale sector valid again after a change of its payload. */
    void updateChecksum(ByteBuffer buffer, int index, long offset) {
        buffer.putInt(index, computeChecksum(buffer, index) ^ getChecksumMask(getWrittenOffset(buffer, index, offset)));
    }

    /** Gives a sector a header that is neither zero nor valid. */
    static void markCorrupt(ByteBuffer buffer, int index) {
        buffer.putInt(index + ORDINAL_INDEX, -1);
    }

    State classifySector(ByteBuffer buffer, int index, long offset) {
        if (buffer.getInt(index + ORDINAL_INDEX) <= 0) {
            if (isFilledWith(buffer.array(), index, index + sectorBytes, (byte) 0)) {
                return State.ZERO;
            }
            return isFilledWith(buffer.array(), index, index + sectorBytes, UNREADABLE_BYTE)
                    ? State.UNREADABLE
                    : State.CORRUPT;
        }
        int mask = buffer.getInt(index) ^ computeChecksum(buffer, index);
        long writtenOffset = getWrittenOffset(buffer, index, offset);
        if (writtenOffset >= 0 && writtenOffset <= offset && mask == getChecksumMask(writtenOffset)) {
            return writtenOffset == offset ? State.CURRENT : State.STALE;
        }
        return mask == Long.hashCode(offset) ? State.LEGACY : State.CORRUPT;
    }

    State classifyBlock(ByteBuffer buffer, int index, long offset) {
        State state = classifySector(buffer, index, offset);
        int segmentNumber = buffer.getInt(index + SEGMENT_NUMBER_INDEX);
        for (int distance = sectorBytes; distance < settings.blockBytes(); distance += sectorBytes) {
            if (classifySector(buffer, index + distance, offset + distance) != state
                    || (state == State.STALE
                            && buffer.getInt(index + distance + SEGMENT_NUMBER_INDEX) != segmentNumber)) {
                return State.CORRUPT;
            }
        }
        return state;
    }

    /** Returns the offset that a current or stale sector had when it was written. Segment numbers wrap around. */
    long getWrittenOffset(ByteBuffer buffer, int index, long offset) {
        int ageInSegments = (int) (offset / settings.segmentBytes()) - buffer.getInt(index + SEGMENT_NUMBER_INDEX);
        return offset - (long) ageInSegments * settings.segmentBytes();
    }

    /** Returns the offset at which the batch of a current or legacy sector started. */
    long getBatchOffset(ByteBuffer buffer, int index, long offset) {
        return offset - ((buffer.getInt(index + ORDINAL_INDEX) & ORDINAL_MASK) - 1L) * sectorBytes;
    }

    /** Returns the chain checksum that the current block at {@code index} has stored for its predecessor. */
    int getChainChecksum(ByteBuffer buffer, int index) {
        int lowBits = buffer.getInt(index + ORDINAL_INDEX) >>> ORDINAL_BIT_COUNT;
        int highBits = buffer.getInt(index + sectorBytes + ORDINAL_INDEX) >>> ORDINAL_BIT_COUNT;
        return (highBits << CHAIN_BITS_PER_SECTOR) | lowBits;
    }

    /** All bytes of a nonempty range equal {@code value} if the first one does, and each equals its successor. */
    static boolean isFilledWith(byte[] bytes, int fromIndex, int toIndex, byte value) {
        return bytes[fromIndex] == value && Arrays.equals(bytes, fromIndex, toIndex - 1, bytes, fromIndex + 1, toIndex);
    }

    /** Includes the offset, so that a misdirected write is invalid. */
    private static int getChecksumMask(long writtenOffset) {
        return Long.hashCode(writtenOffset) ^ CHECKSUM_MASK;
    }

    private int computeChecksum(ByteBuffer buffer, int index) {
        checksum.reset();
        checksum.update(buffer.array(), index + ORDINAL_INDEX, sectorBytes - ORDINAL_INDEX);
        return (int) checksum.getValue();
    }
}
