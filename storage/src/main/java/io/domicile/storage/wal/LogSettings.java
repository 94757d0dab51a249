package io.domicile.storage.wal;

/**
 * The sizes of a log. The first three are part of its format.
 *
 * @param sectorBytes the unit that has its own checksum; the device must write it atomically, or a torn tail may be
 *     reported as damage
 * @param blockBytes the alignment of batches; a commit never writes a block that holds durable records
 * @param segmentBytes the size of one file
 * @param reserveBytes the preallocated space that a full disk leaves for the records of checkpoints
 * @param headroomBytes the space that is preallocated beyond the reserve, so that commits do not wait for allocation
 * @param maxSpareBytes truncated segments are recycled until this much is preallocated, and deleted after that
 * @param workingSetBytes on a disk with ample space they are also recycled until the whole log has this size, which it
 *     would soon reach again
 */
public record LogSettings(
        int sectorBytes,
        int blockBytes,
        int segmentBytes,
        long reserveBytes,
        long headroomBytes,
        long maxSpareBytes,
        long workingSetBytes) {
    private static final int MIN_SECTOR_BYTES = 64;

    public static final LogSettings DEFAULT = new LogSettings(512, 4096, 4 << 20, 8 << 20, 16 << 20, 96 << 20);

    /** Small enough for many simulated nodes, and for every run to cross segment boundaries. */
    public static final LogSettings SIMULATION = new LogSettings(64, 128, 8192, 8192, 8192, 32_768, 81_920);

    public LogSettings {
        if (sectorBytes < MIN_SECTOR_BYTES
                || Integer.bitCount(sectorBytes) != 1
                || Integer.bitCount(blockBytes) != 1
                || Integer.bitCount(segmentBytes) != 1
                || blockBytes <= sectorBytes
                || segmentBytes < blockBytes) {
            throw new IllegalArgumentException(
                    "sectorBytes " + sectorBytes + ", blockBytes " + blockBytes + " and segmentBytes " + segmentBytes
                            + " must be ascending powers of two from " + MIN_SECTOR_BYTES);
        }
        if (blockBytes > Block.MAX_BLOCK_BYTES || segmentBytes / blockBytes > 1 << OwnerIndex.BLOCK_INDEX_BITS) {
            throw new IllegalArgumentException("blockBytes " + blockBytes + " must be at most " + Block.MAX_BLOCK_BYTES
                    + ", and segmentBytes " + segmentBytes + " at most 2^" + OwnerIndex.BLOCK_INDEX_BITS + " blocks");
        }
        if (reserveBytes < 0 || headroomBytes < 0 || maxSpareBytes < reserveBytes + headroomBytes) {
            throw new IllegalArgumentException("reserveBytes " + reserveBytes + " and headroomBytes " + headroomBytes
                    + " must not be negative, nor their sum exceed maxSpareBytes " + maxSpareBytes);
        }
    }

    /** Creates settings without a working set. */
    public LogSettings(
            int sectorBytes,
            int blockBytes,
            int segmentBytes,
            long reserveBytes,
            long headroomBytes,
            long maxSpareBytes) {
        this(sectorBytes, blockBytes, segmentBytes, reserveBytes, headroomBytes, maxSpareBytes, 0);
    }

    /** Returns these settings for a shard whose log is truncated from {@code checkpointBytes} on. */
    public LogSettings fitToCheckpoints(long checkpointBytes) {
        return new LogSettings(
                sectorBytes,
                blockBytes,
                segmentBytes,
                reserveBytes,
                headroomBytes,
                maxSpareBytes,
                checkpointBytes * 3 / 2);
    }

    LogSettings multiplySpareSpace(int factor) {
        return new LogSettings(
                sectorBytes,
                blockBytes,
                segmentBytes,
                factor * reserveBytes,
                factor * headroomBytes,
                factor * maxSpareBytes,
                factor * workingSetBytes);
    }

    /** Returns the size of the buffers for bulk reads and writes. */
    int getTransferBytes() {
        return Math.clamp(256 << 10, blockBytes, segmentBytes);
    }

    /** Returns the size of a commit's largest write. It exceeds a transfer, because writers wait for it. */
    int getCommitBufferBytes() {
        return Math.clamp(1 << 20, blockBytes, segmentBytes);
    }

    /** Returns how many fragments of one owner an erasure overwrites before it defers the rest: 128 by default. */
    int getMaxUndeferredFragments() {
        return segmentBytes / blockBytes / 8;
    }

    /** Returns the size of the segments that share an {@link IndexFile}: 64 MiB by default. */
    long getIndexFileSpanBytes() {
        int blockCount = segmentBytes / blockBytes;
        return (long) segmentBytes
                * Math.min(Math.max(2, blockCount / 64), (1 << OwnerIndex.BLOCK_INDEX_BITS) / blockCount);
    }

    int getQueueChunkBytes() {
        return getTransferBytes() / 4;
    }

    int getBlockPayloadBytes() {
        return blockBytes - blockBytes / sectorBytes * Sectors.HEADER_BYTES;
    }

    /**
     * Returns an upper bound of the space that one batch of {@code queuedBytes} takes. Each block boundary costs at most
     * the header of one more fragment.
     */
    long getMaxEncodedBytes(long queuedBytes, boolean hasContents) {
        long blockCount = Math.ceilDiv(
                queuedBytes - Block.CONTENTS_HEADER_BYTES,
                getBlockPayloadBytes() - Block.getHeaderBytes(hasContents ? Block.CONTENTS : 0));
        return Math.max(0, blockCount) * blockBytes;
    }

    long alignToBlock(long offset) {
        return Math.ceilDiv(offset, blockBytes) * blockBytes;
    }

    long getSegmentStart(long offset) {
        return offset & -segmentBytes;
    }
}
