package io.domicile.storage.segment.format;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Collects copies of sorted records in reusable buffers, and encodes them as an {@link Extent} of {@link Block}s. */
public final class ExtentBuilder {
    private static final int INTS_PER_ROW = Extent.ROW_BYTES / Integer.BYTES;

    private final int maxBlockBytes;
    private final ProtoWriter blocks = new ProtoWriter();
    private final ProtoWriter firstKeys = new ProtoWriter();
    private final ProtoWriter keyHashes = new ProtoWriter();

    /** The table rows of the finished blocks, with offsets into {@link #blocks} and {@link #firstKeys}. */
    private final IntArrayList rows = new IntArrayList();

    /** Of the records in the open block, relative to its start. */
    private final IntArrayList recordEndOffsets = new IntArrayList();

    private int blockOffset;
    private int recordBytes;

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
        int blockBytes = blocks.getLength() - blockOffset + Integer.BYTES * recordEndOffsets.size();
        if (blockBytes + computeRecordBytes(record) > maxBlockBytes) {
            finishBlock();
        }
        if (recordEndOffsets.isEmpty()) {
            int keyOffset = firstKeys.reserveBytes(record.getKeyLength());
            record.writeKeyTo(getArray(firstKeys), keyOffset);
        }
        int offset = blocks.reserveBytes(record.getLengthBytes());
        record.writeTo(getArray(blocks), offset);
        recordEndOffsets.add(blocks.getLength() - blockOffset);
        int hashOffset = keyHashes.reserveBytes(Integer.BYTES);
        Bytes.putInt(getArray(keyHashes), hashOffset, record.hashKey());
        recordBytes += computeRecordBytes(record);
    }

    /** Ends an extent of at least one record, and returns its length. */
    public int finishExtent() {
        finishBlock();
        return getMetadataBytes() + blocks.getLength();
    }

    /** Writes the finished extent into a range of zeros. */
    public void writeTo(Digest digest, int generation, byte[] target, int offset) {
        int metadataBytes = getMetadataBytes();
        int keysOffset = metadataBytes - firstKeys.getLength();
        int filterBytes = getFilterBytes();
        Bytes.putInt(target, offset, Extent.MAGIC);
        Bytes.putDigest(target, offset + Extent.DIGEST_OFFSET, digest);
        Bytes.putInt(target, offset + Extent.GENERATION_OFFSET, generation);
        Bytes.putInt(target, offset + Extent.LENGTH_OFFSET, metadataBytes + blocks.getLength());
        Bytes.putInt(target, offset + Extent.METADATA_LENGTH_OFFSET, metadataBytes);
        Bytes.putInt(target, offset + Extent.BLOCK_COUNT_OFFSET, rows.size() / INTS_PER_ROW);
        Bytes.putInt(target, offset + Extent.FILTER_LENGTH_OFFSET, filterBytes);
        for (int index = 0; index < rows.size(); index += INTS_PER_ROW) {
            int rowOffset = offset + Extent.HEADER_BYTES + Integer.BYTES * index;
            Bytes.putInt(target, rowOffset, metadataBytes + rows.getInt(index));
            Bytes.putInt(target, rowOffset + Extent.ROW_CHECKSUM_OFFSET, rows.getInt(index + 1));
            Bytes.putInt(target, rowOffset + Extent.ROW_KEY_END_OFFSET, keysOffset + rows.getInt(index + 2));
        }
        byte[] hashes = getArray(keyHashes);
        for (int hashOffset = 0; hashOffset < keyHashes.getLength(); hashOffset += Integer.BYTES) {
            BloomFilter.addKey(
                    target, offset + keysOffset - filterBytes, filterBytes, Bytes.getInt(hashes, hashOffset));
        }
        firstKeys.getSlice().copyTo(target, offset + keysOffset);
        blocks.getSlice().copyTo(target, offset + metadataBytes);
        int checksum = Bytes.computeChecksum(target, offset + Extent.DIGEST_OFFSET, offset + metadataBytes);
        Bytes.putInt(target, offset + Extent.CHECKSUM_OFFSET, checksum);
    }

    /** Overwrites the records with zeros, and starts a new extent. */
    public void clear() {
        blocks.clear();
        firstKeys.clear();
        keyHashes.clear();
        Arrays.fill(rows.elements(), 0, rows.size(), 0);
        rows.clear();
        recordEndOffsets.clear();
        blockOffset = 0;
        recordBytes = 0;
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
        rows.add(blocks.getLength());
        rows.add(Bytes.computeChecksum(bytes, blockOffset, blocks.getLength()));
        rows.add(firstKeys.getLength());
        recordEndOffsets.clear();
        blockOffset = blocks.getLength();
    }

    private int getFilterBytes() {
        return BloomFilter.computeSizeBytes(keyHashes.getLength() / Integer.BYTES);
    }

    private int getMetadataBytes() {
        return Extent.HEADER_BYTES + Integer.BYTES * rows.size() + getFilterBytes() + firstKeys.getLength();
    }

    private static byte[] getArray(ProtoWriter buffer) {
        return buffer.getSlice().getArray();
    }
}
