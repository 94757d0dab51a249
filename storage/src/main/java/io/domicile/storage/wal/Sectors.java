package io.domicile.storage.wal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Encodes and classifies sectors, for one thread. A sector starts with its checksum and its ordinal (from 1) in the
 * batch that wrote it.
 *
 * <p>A torn write leaves each sector either zero or valid, and only in the last batch. So a sector that is neither, or
 * a valid one from a batch after a gap, proves corruption.
 */
final class Sectors {
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Stands for each byte of an unreadable sector, which is then neither zero nor valid. */
    static final byte UNREADABLE_BYTE = -1;

    private final CRC32C checksum = new CRC32C();
    private final byte[] zeros;
    private final int sectorBytes;

    Sectors(int sectorBytes) {
        this.sectorBytes = sectorBytes;
        this.zeros = new byte[sectorBytes];
    }

    /** Writes the header of the sector at {@code index} in {@code buffer}, which will be stored at {@code offset}. */
    void writeHeader(ByteBuffer buffer, int index, long offset, long batchOffset) {
        buffer.putInt(index + Integer.BYTES, Math.toIntExact((offset - batchOffset) / sectorBytes + 1));
        buffer.putInt(index, computeChecksum(buffer, index, offset));
    }

    /**
     * Zeroes the part of the sector's payload that lies from {@code fromIndex} to {@code toIndex} of {@code buffer}, and
     * updates the checksum. A corrupt sector stays invalid. Returns whether any of those bytes was not zero.
     */
    boolean clearRange(ByteBuffer buffer, int index, long offset, int fromIndex, int toIndex) {
        int startIndex = Math.max(fromIndex, index + HEADER_BYTES);
        int endIndex = Math.min(toIndex, index + sectorBytes);
        if (startIndex >= endIndex
                || Arrays.equals(buffer.array(), startIndex, endIndex, zeros, 0, endIndex - startIndex)) {
            return false;
        }
        boolean valid = isValid(buffer, index, offset);
        Arrays.fill(buffer.array(), startIndex, endIndex, (byte) 0);
        int newChecksum = computeChecksum(buffer, index, offset);
        buffer.putInt(index, valid ? newChecksum : ~newChecksum);
        return true;
    }

    boolean isZero(ByteBuffer buffer, int index) {
        return Arrays.equals(buffer.array(), index, index + sectorBytes, zeros, 0, sectorBytes);
    }

    boolean isUnreadable(ByteBuffer buffer, int index) {
        return IntStream.range(index, index + sectorBytes)
                .allMatch(byteIndex -> buffer.get(byteIndex) == UNREADABLE_BYTE);
    }

    boolean isValid(ByteBuffer buffer, int index, long offset) {
        return buffer.getInt(index + Integer.BYTES) > 0
                && buffer.getInt(index) == computeChecksum(buffer, index, offset);
    }

    /** Returns the offset at which the batch of a valid sector started. */
    long getBatchOffset(ByteBuffer buffer, int index, long offset) {
        return offset - (buffer.getInt(index + Integer.BYTES) - 1L) * sectorBytes;
    }

    /** Includes the offset, so that a misdirected write or a swapped file is invalid. */
    private int computeChecksum(ByteBuffer buffer, int index, long offset) {
        checksum.reset();
        checksum.update(buffer.array(), index + Integer.BYTES, sectorBytes - Integer.BYTES);
        return (int) checksum.getValue() ^ Long.hashCode(offset);
    }
}
