package io.domicile.storage.segment.format;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Collects copies of sorted records in reusable buffers, and encodes them as an {@link Extent} of {@link Block}s. */
public final class ExtentBuilder {
    private static final int INTS_PER_ROW = 2;

    private final int maxBlockBytes;
    private final ProtoWriter blocks = new ProtoWriter();
    private final ProtoWriter firstKeys = new ProtoWriter();
    private final ProtoWriter keyHashes = new ProtoWriter();

    /** For each finished block, its end offset in the blocks and that of its first key in {@link #firstKeys}. */
    private final IntArrayList rows = new IntArrayList();

    /** Of the records in the open block, relative to its start. */
    private final IntArrayList recordEndOffsets = new IntArrayList();

    /** A record that precedes {@link #blocks} and was not copied. */
    private @Nullable EncodedRecord uncopiedRecord;

    private int blockOffset;
    private int recordBytes;
    private long highestVersion;

    public ExtentBuilder(int maxBlockBytes) {
        this.maxBlockBytes = maxBlockBytes;
    }

    /** Returns the space that {@code record} takes in a block. */
    public static int computeRecordBytes(EncodedRecord record) {
        return record.getLengthBytes() + Integer.BYTES;
    }

    /** Returns the sum of {@link #computeRecordBytes} over the added records. */
    public int getRecordBytes() {
        return recordBytes;
    }

    public void addRecord(EncodedRecord record) {
        int blockBytes = getBlocksBytes() - blockOffset + Integer.BYTES * recordEndOffsets.size();
        if (blockBytes + computeRecordBytes(record) > maxBlockBytes) {
            finishBlock();
        }
        int offset = blocks.reserveBytes(record.getLengthBytes());
        record.writeTo(getArray(blocks), offset);
        addMetadata(record);
    }

    /** Makes {@code record} the only one of an empty builder, without a copy. It must stay valid until {@link #clear}. */
    public void setOnlyRecord(EncodedRecord record) {
        uncopiedRecord = record;
        addMetadata(record);
    }

    private void addMetadata(EncodedRecord record) {
        if (recordEndOffsets.isEmpty()) {
            int keyOffset = firstKeys.reserveBytes(record.getKeyLength());
            record.writeKeyTo(getArray(firstKeys), keyOffset);
        }
        recordEndOffsets.add(getBlocksBytes() - blockOffset);
        int hashOffset = keyHashes.reserveBytes(Integer.BYTES);
        Bytes.putInt(getArray(keyHashes), hashOffset, record.hashKey());
        recordBytes += computeRecordBytes(record);
        highestVersion = Math.max(highestVersion, record.getVersion());
    }

    /** Ends an extent of at least one record, and returns its length. */
    public int finishExtent() {
        finishBlock();
        return getMetadataBytes() + getBlocksBytes();
    }

    /** Writes the finished extent into a range of zeros. */
    public void writeTo(Digest digest, int generation, byte[] target, int offset) {
        int metadataBytes = getMetadataBytes();
        int keysOffset = metadataBytes - Long.BYTES - firstKeys.getLength();
        int filterBytes = getFilterBytes();
        Bytes.putInt(target, offset, Extent.MAGIC);
        Bytes.putDigest(target, offset + Extent.DIGEST_OFFSET, digest);
        Bytes.putInt(target, offset + Extent.GENERATION_OFFSET, generation);
        Bytes.putInt(target, offset + Extent.LENGTH_OFFSET, metadataBytes + getBlocksBytes());
        Bytes.putInt(target, offset + Extent.METADATA_LENGTH_OFFSET, metadataBytes);
        Bytes.putInt(target, offset + Extent.BLOCK_COUNT_OFFSET, rows.size() / INTS_PER_ROW);
        Bytes.putInt(target, offset + Extent.FILTER_LENGTH_OFFSET, filterBytes);
        int blockStart = offset + metadataBytes;
        if (uncopiedRecord != null) {
            uncopiedRecord.writeTo(target, blockStart);
        }
        blocks.getSlice().copyTo(target, blockStart + getBlocksBytes() - blocks.getLength());
        for (int index = 0; index < rows.size(); index += INTS_PER_ROW) {
            int rowOffset = offset + Extent.HEADER_BYTES + Extent.ROW_BYTES * (index / INTS_PER_ROW);
            int blockEnd = offset + metadataBytes + rows.getInt(index);
            Bytes.putInt(target, rowOffset, blockEnd - offset);
            Bytes.putInt(
                    target,
                    rowOffset + Extent.ROW_CHECKSUM_OFFSET,
                    Bytes.computeChecksum(target, blockStart, blockEnd));
            Bytes.putInt(target, rowOffset + Extent.ROW_KEY_END_OFFSET, keysOffset + rows.getInt(index + 1));
            blockStart = blockEnd;
        }
        byte[] hashes = getArray(keyHashes);
        for (int hashOffset = 0; hashOffset < keyHashes.getLength(); hashOffset += Integer.BYTES) {
            BloomFilter.addKey(
                    target, offset + keysOffset - filterBytes, filterBytes, Bytes.getInt(hashes, hashOffset));
        }
        firstKeys.getSlice().copyTo(target, offset + keysOffset);

        Bytes.putLong(target, offset + metadataBytes - Long.BYTES, highestVersion);
        int checksum = Bytes.computeChecksum(target, offset + Extent.DIGEST_OFFSET, offset + metadataBytes);
        Bytes.putInt(target, offset + Extent.CHECKSUM_OFFSET, checksum);
    }

    /** Overwrites the records with zeros, and starts a new extent. */
    public void clear() {
        blocks.clear();
        firstKeys.clear();
        keyHashes.clear();
        uncopiedRecord = null;
        rows.clear();
        recordEndOffsets.clear();
        blockOffset = 0;
        recordBytes = 0;
        highestVersion = 0;
    }

    private void finishBlock() {
        if (recordEndOffsets.isEmpty()) {
            return;
        }
        recordEndOffsets.add(recordEndOffsets.size());
        int tableOffset = blocks.reserveBytes(Integer.BYTES * recordEndOffsets.size());
        byte[] bytes = getArray(blocks);
        for (int index = 0; index < recordEndOffsets.size(); index++) {
            Bytes.putInt(bytes, tableOffset + Integer.BYTES * index, recordEndOffsets.getInt(index));
        }
        rows.add(getBlocksBytes());
        rows.add(firstKeys.getLength());
        recordEndOffsets.clear();
        blockOffset = blocks.getLength();
    }

    private int getBlocksBytes() {
        return (uncopiedRecord == null ? 0 : uncopiedRecord.getLengthBytes()) + blocks.getLength();
    }

    private int getFilterBytes() {
        return BloomFilter.computeSizeBytes(keyHashes.getLength() / Integer.BYTES);
    }

    private int getMetadataBytes() {
        return Extent.HEADER_BYTES
                + Extent.ROW_BYTES * (rows.size() / INTS_PER_ROW)
                + getFilterBytes()
                + firstKeys.getLength()
                + Long.BYTES;
    }

    private static byte[] getArray(ProtoWriter buffer) {
        return buffer.getSlice().getArray();
    }
}
