package io.domicile.storage.wal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The payloads of one block's sectors, with a cursor over their fragments. A record is one or more fragments, followed
 * by those of its contents. No fragment crosses a block boundary, so a block can be attributed and erased by itself,
 * even after the blocks before it were overwritten.
 *
 * <p>A fragment starts with its flags and its length (2 bytes, zero for padding), and the index of its stream (1). With {@link #CONTENTS}, the owner's
 * digest (16), the generation (4) and a checksum of the data (4) follow. An erasure zeroes that checksum and the data.
 */
final class Block {
    static final int FIRST = 1 << 15;
    static final int LAST = 1 << 14;
    static final int CONTENTS = 1 << 13;
    static final int MAX_BLOCK_BYTES = 1 << 13;

    static final int RECORD_HEADER_BYTES = Character.BYTES + Byte.BYTES;
    static final int CONTENTS_HEADER_BYTES = RECORD_HEADER_BYTES + 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final int LENGTH_MASK = MAX_BLOCK_BYTES - 1;
    private static final int DIGEST_INDEX = RECORD_HEADER_BYTES;
    private static final int GENERATION_INDEX = DIGEST_INDEX + 2 * Long.BYTES;
    private static final int CHECKSUM_INDEX = GENERATION_INDEX + Integer.BYTES;

    private final CRC32C checksum = new CRC32C();
    private final int sectorBytes;
    private final byte[] bytes;
    private final ByteBuffer fields;
    private int flags;
    private int headerIndex;
    private int dataIndex;
    private int endIndex;

    Block(LogSettings settings) {
        sectorBytes = settings.sectorBytes();
        bytes = new byte[settings.getBlockPayloadBytes()];
        fields = ByteBuffer.wrap(bytes);
    }

    /** Copies the payloads from the sectors at {@code index}, and moves the cursor before the first fragment. */
    void copyFromSectors(ByteBuffer buffer, int index) {
        int payloadBytes = sectorBytes - Sectors.HEADER_BYTES;
        for (int from = index + Sectors.HEADER_BYTES, to = 0;
                to < bytes.length;
                from += sectorBytes, to += payloadBytes) {
            System.arraycopy(buffer.array(), from, bytes, to, payloadBytes);
        }
        endIndex = 0;
    }

    void copyToSectors(ByteBuffer buffer, int index) {
        int payloadBytes = sectorBytes - Sectors.HEADER_BYTES;
        for (int from = 0, to = index + Sectors.HEADER_BYTES;
                from < bytes.length;
                from += payloadBytes, to += sectorBytes) {
            System.arraycopy(bytes, from, buffer.array(), to, payloadBytes);
        }
    }

    /** Moves the cursor before the first fragment. */
    void rewindCursor() {
        endIndex = 0;
    }

    /** Removes all fragments, so that no contents stay in memory. */
    void clear() {
        Arrays.fill(bytes, (byte) 0);
        endIndex = 0;
    }

    /**
     * Returns a checksum of the bytes that no erasure changes, which covers all earlier blocks through
     * {@code previousChecksum}. It moves the cursor to the last fragment.
     */
    int computeChainChecksum(int previousChecksum) {
        checksum.reset();
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            checksum.update(previousChecksum >>> shift);
        }
        rewindCursor();
        while (nextFragment()) {
            checksum.update(bytes, headerIndex, hasFlag(CONTENTS) ? CHECKSUM_INDEX : endIndex - headerIndex);
        }
        return (int) checksum.getValue() & Sectors.CHAIN_CHECKSUM_MASK;
    }

    /** Moves the cursor to the next fragment, and returns false if there is none. */
    boolean nextFragment() {
        int field = endIndex + RECORD_HEADER_BYTES <= bytes.length ? fields.getChar(endIndex) : 0;
        if (field == 0 || (field & LENGTH_MASK) > getFreeBytes(field)) {
            return false;
        }
        advanceCursor(field);
        return true;
    }

    /** Returns whether only zeros follow the cursor. If not after the last fragment, the block is malformed. */
    boolean isRemainderZero() {
        return endIndex == bytes.length || Sectors.isFilledWith(bytes, endIndex, bytes.length, (byte) 0);
    }

    /** Returns the room for the data of another fragment with {@code newFlags}. It may be negative. */
    int getFreeBytes(int newFlags) {
        return bytes.length - endIndex - getHeaderBytes(newFlags);
    }

    /** Appends a fragment and moves the cursor to it. The caller fills in its data. */
    void addFragment(int streamIndex, int newFlags, int lengthBytes) {
        fields.putChar(endIndex, (char) (newFlags | lengthBytes)).put(endIndex + Character.BYTES, (byte) streamIndex);
        advanceCursor(newFlags | lengthBytes);
    }

    /** Completes a fragment of contents whose data is filled in. */
    void sealContents(long digestHigh, long digestLow, int generation) {
        fields.putLong(headerIndex + DIGEST_INDEX, digestHigh)
                .putLong(headerIndex + DIGEST_INDEX + Long.BYTES, digestLow)
                .putInt(headerIndex + GENERATION_INDEX, generation)
                .putInt(headerIndex + CHECKSUM_INDEX, computeChecksum());
    }

    boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    int getStreamIndex() {
        return Byte.toUnsignedInt(bytes[headerIndex + Character.BYTES]);
    }

    byte[] getArray() {
        return bytes;
    }

    int getDataIndex() {
        return dataIndex;
    }

    int getDataBytes() {
        return endIndex - dataIndex;
    }

    int getUsedBytes() {
        return endIndex;
    }

    long getDigestHigh() {
        return fields.getLong(headerIndex + DIGEST_INDEX);
    }

    long getDigestLow() {
        return fields.getLong(headerIndex + DIGEST_INDEX + Long.BYTES);
    }

    int getGeneration() {
        return fields.getInt(headerIndex + GENERATION_INDEX);
    }

    /** Returns false once an erasure of the fragment has begun. */
    boolean areContentsIntact() {
        return fields.getInt(headerIndex + CHECKSUM_INDEX) == computeChecksum();
    }

    boolean areContentsErased() {
        return Sectors.isFilledWith(bytes, headerIndex + CHECKSUM_INDEX, endIndex, (byte) 0);
    }

    void eraseContents() {
        Arrays.fill(bytes, headerIndex + CHECKSUM_INDEX, endIndex, (byte) 0);
    }

    private void advanceCursor(int field) {
        flags = field & ~LENGTH_MASK;
        headerIndex = endIndex;
        dataIndex = headerIndex + getHeaderBytes(flags);
        endIndex = dataIndex + (field & LENGTH_MASK);
    }

    static int getHeaderBytes(int flags) {
        return (flags & CONTENTS) == 0 ? RECORD_HEADER_BYTES : CONTENTS_HEADER_BYTES;
    }

    private int computeChecksum() {
        checksum.reset();
        checksum.update(bytes, dataIndex, getDataBytes());
        return (int) checksum.getValue();
    }
}
