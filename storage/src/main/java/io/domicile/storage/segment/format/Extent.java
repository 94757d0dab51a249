package io.domicile.storage.segment.format;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A contiguous, self-describing key range of one run: the unit that is located, copied and erased.
 *
 * <p>Its metadata comes first: a fixed header, a table with each block's end offset, checksum and key end offset, a
 * Bloom filter, each block's first key, and since format 3 the highest version (8 bytes). The blocks follow. An
 * instance holds the metadata, and maybe the blocks.
 */
public final class Extent {
    static final int MAGIC = 0xD0E87E01;
    static final int HEADER_BYTES = 44;
    static final int CHECKSUM_OFFSET = 4;
    static final int DIGEST_OFFSET = 8;
    static final int GENERATION_OFFSET = 24;
    static final int LENGTH_OFFSET = 28;
    static final int METADATA_LENGTH_OFFSET = 32;
    static final int BLOCK_COUNT_OFFSET = 36;
    static final int FILTER_LENGTH_OFFSET = 40;
    static final int ROW_BYTES = 12;
    static final int ROW_CHECKSUM_OFFSET = 4;
    static final int ROW_KEY_END_OFFSET = 8;

    private final byte[] bytes;
    private final int startOffset;
    private final int loadedBytes;

    /** Wraps a prefix of an extent for which {@link #hasValidMetadata} is true. */
    public Extent(byte[] bytes, int startOffset, int loadedBytes) {
        this.bytes = bytes;
        this.startOffset = startOffset;
        this.loadedBytes = loadedBytes;
    }

    public Extent(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    /** Returns the unverified metadata length of the extent at {@code offset}. */
    public static int peekMetadataLength(byte[] bytes, int offset) {
        return Bytes.getInt(bytes, offset + METADATA_LENGTH_OFFSET);
    }

    public static boolean hasValidMetadata(byte[] bytes, int offset) {
        if (bytes.length - offset < HEADER_BYTES || Bytes.getInt(bytes, offset) != MAGIC) {
            return false;
        }
        int metadataBytes = peekMetadataLength(bytes, offset);
        return metadataBytes >= HEADER_BYTES
                && metadataBytes <= bytes.length - offset
                && Bytes.getInt(bytes, offset + CHECKSUM_OFFSET)
                        == Bytes.computeChecksum(bytes, offset + DIGEST_OFFSET, offset + metadataBytes);
    }

    /** Returns whether an extent of {@code lengthBytes} starts at {@code offset}, and matches its checksums. */
    public static boolean isIntact(byte[] bytes, int offset, int lengthBytes, boolean checksBlocks) {
        Extent extent = new Extent(bytes, offset, 0);
        boolean intact = hasValidMetadata(bytes, offset) && extent.getLengthBytes() == lengthBytes;
        for (int blockIndex = 0; intact && checksBlocks && blockIndex < extent.getBlockCount(); blockIndex++) {
            intact = extent.isBlockIntact(blockIndex, bytes, offset + extent.getBlockStart(blockIndex));
        }
        return intact;
    }

    /** Returns the block if it was loaded with the metadata. */
    public @Nullable Block findLoadedBlock(int blockIndex) {
        int endOffset = getBlockEnd(blockIndex);
        return endOffset > loadedBytes
                ? null
                : new Block(bytes, startOffset + getBlockStart(blockIndex), startOffset + endOffset);
    }

    public Digest getDigest() {
        return new Digest(
                Bytes.getLong(bytes, startOffset + DIGEST_OFFSET),
                Bytes.getLong(bytes, startOffset + DIGEST_OFFSET + Long.BYTES));
    }

    public int getGeneration() {
        return Bytes.getInt(bytes, startOffset + GENERATION_OFFSET);
    }

    public int getLengthBytes() {
        return Bytes.getInt(bytes, startOffset + LENGTH_OFFSET);
    }

    public int getBlockCount() {
        return Bytes.getInt(bytes, startOffset + BLOCK_COUNT_OFFSET);
    }

    public int getBlockStart(int blockIndex) {
        return blockIndex == 0 ? peekMetadataLength(bytes, startOffset) : getBlockEnd(blockIndex - 1);
    }

    public int getBlockEnd(int blockIndex) {
        return Bytes.getInt(bytes, startOffset + getRowOffset(blockIndex));
    }

    /** Returns whether the block that starts at {@code offset} of {@code source} matches its checksum. */
    public boolean isBlockIntact(int blockIndex, byte[] source, int offset) {
        int endOffset = offset + getBlockEnd(blockIndex) - getBlockStart(blockIndex);
        return Bytes.getInt(bytes, startOffset + getRowOffset(blockIndex) + ROW_CHECKSUM_OFFSET)
                == Bytes.computeChecksum(source, offset, endOffset);
    }

    /** Returns an upper bound of the versions of the records and deletions. */
    public long getHighestVersion() {
        int offset = getKeyEnd(getBlockCount() - 1);
        return offset == getBlockStart(0) ? Long.MAX_VALUE : Bytes.getLong(bytes, startOffset + offset);
    }

    public Slice getMetadata() {
        return new Slice().wrap(bytes, startOffset, peekMetadataLength(bytes, startOffset));
    }

    public int getFilterBytes() {
        return Bytes.getInt(bytes, startOffset + FILTER_LENGTH_OFFSET);
    }

    public void copyFilter(ByteBuffer target) {
        target.put(bytes, startOffset + getRowOffset(getBlockCount()), getFilterBytes());
    }

    public boolean mayContainKey(int keyHash) {
        return BloomFilter.mayContainKey(
                ByteBuffer.wrap(bytes), startOffset + getRowOffset(getBlockCount()), getFilterBytes(), keyHash);
    }

    /** Returns whether the first key of the block is greater than {@code key}. */
    public boolean startsAfter(int blockIndex, byte[] key) {
        return compareFirstKey(blockIndex, key) > 0;
    }

    public int compareFirstKey(int blockIndex, byte[] key) {
        int keyOffset = blockIndex == 0 ? getKeysOffset() : getKeyEnd(blockIndex - 1);
        return Arrays.compareUnsigned(
                bytes, startOffset + keyOffset, startOffset + getKeyEnd(blockIndex), key, 0, key.length);
    }

    /** Returns the last block that does not start after {@code key}, or the first block if there is none. */
    public int findBlock(byte[] key) {
        int low = 0;
        int high = getBlockCount() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (startsAfter(middle, key)) {
                high = middle - 1;
            } else {
                low = middle;
            }
        }
        return low;
    }

    /** Returns the first key if the extent is too large to have a second record, or else null. */
    public byte @Nullable [] findOnlyKey() {
        return getBlockEnd(0) - getBlockStart(0) > SegmentStoreSettings.MAX_EXTENT_BYTES + Integer.BYTES
                ? copyFirstKey(0)
                : null;
    }

    public byte[] copyFirstKey(int blockIndex) {
        int keyOffset = blockIndex == 0 ? getKeysOffset() : getKeyEnd(blockIndex - 1);
        return Arrays.copyOfRange(bytes, startOffset + keyOffset, startOffset + getKeyEnd(blockIndex));
    }

    private int getKeysOffset() {
        return getRowOffset(getBlockCount()) + getFilterBytes();
    }

    private int getKeyEnd(int blockIndex) {
        return Bytes.getInt(bytes, startOffset + getRowOffset(blockIndex) + ROW_KEY_END_OFFSET);
    }

    private static int getRowOffset(int blockIndex) {
        return HEADER_BYTES + ROW_BYTES * blockIndex;
    }
}
