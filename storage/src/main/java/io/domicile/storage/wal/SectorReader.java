package io.domicile.storage.wal;

import java.nio.ByteBuffer;

/** Reads the sectors of a log through a buffer of one transfer, for mostly ascending offsets. */
final class SectorReader {
    private final SegmentFiles files;
    private final LogSettings settings;
    private final Sectors sectors;
    private final ByteBuffer buffer;
    private final long endOffset;
    private long bufferOffset;

    SectorReader(SegmentFiles files, LogSettings settings, long endOffset) {
        this.files = files;
        this.settings = settings;
        this.sectors = new Sectors(settings);
        this.buffer = ByteBuffer.allocate(settings.getTransferBytes()).limit(0);
        this.endOffset = endOffset;
    }

    long getEndOffset() {
        return endOffset;
    }

    Sectors.State classifySector(long offset) {
        return sectors.classifySector(buffer, loadSector(offset), offset);
    }

    Sectors.State classifyBlock(long offset) {
        return sectors.classifyBlock(buffer, loadSector(offset), offset);
    }

    int getChainChecksum(long blockOffset) {
        return sectors.getChainChecksum(buffer, loadSector(blockOffset));
    }

    long getBatchOffset(long offset) {
        return sectors.getBatchOffset(buffer, loadSector(offset), offset);
    }

    long getWrittenOffset(long offset) {
        return sectors.getWrittenOffset(buffer, loadSector(offset), offset);
    }

    void readBlock(long offset, Block target) {
        target.copyFromSectors(buffer, loadSector(offset));
    }

    /** Appends as much of a legacy sector's payload as fits to {@code target}. */
    void readLegacyPayload(long offset, ByteBuffer target) {
        int byteCount = Math.min(target.remaining(), settings.sectorBytes() - Sectors.LEGACY_HEADER_BYTES);
        target.put(buffer.array(), loadSector(offset) + Sectors.LEGACY_HEADER_BYTES, byteCount);
    }

    /** Returns the index in the buffer of the sector at {@code offset}. The rest of its block follows it. */
    private int loadSector(long offset) {
        if (offset < bufferOffset || offset >= bufferOffset + buffer.limit()) {
            bufferOffset = offset - offset % settings.blockBytes();
            files.read(bufferOffset, buffer.clear().limit((int) Math.min(buffer.capacity(), endOffset - bufferOffset)));
        }
        return (int) (offset - bufferOffset);
    }
}
