package io.domicile.storage.wal;

/**
 * The sizes of a log. The first three are part of its format.
 *
 * @param sectorBytes the unit that has its own checksum; the device must write it atomically, or a torn tail may be
 *     reported as damage
 * @param blockBytes the alignment of frames; a commit never writes a block that holds durable records
 * @param segmentBytes the size of one file
 * @param reserveBytes the preallocated space that a full disk leaves for the records of checkpoints
 * @param headroomBytes the space that is preallocated beyond the reserve, so that commits do not wait for allocation
 * @param maxSpareBytes truncated segments are recycled until this much is preallocated, and deleted after that
 */
public record LogSettings(
        int sectorBytes, int blockBytes, int segmentBytes, long reserveBytes, long headroomBytes, long maxSpareBytes) {
    private static final int MIN_SECTOR_BYTES = 32;

    public static final LogSettings DEFAULT = new LogSettings(512, 4096, 4 << 20, 8 << 20, 16 << 20, 128 << 20);

    /** Small enough for many simulated nodes, and for every run to cross segment boundaries. */
    public static final LogSettings SIMULATION = new LogSettings(64, 128, 8192, 8192, 8192, 32_768);

    public LogSettings {
        if (sectorBytes < MIN_SECTOR_BYTES
                || Integer.bitCount(sectorBytes) != 1
                || Integer.bitCount(blockBytes) != 1
                || Integer.bitCount(segmentBytes) != 1
                || blockBytes < sectorBytes
                || segmentBytes < blockBytes) {
            throw new IllegalArgumentException(
                    "sectorBytes " + sectorBytes + ", blockBytes " + blockBytes + " and segmentBytes " + segmentBytes
                            + " must be ascending powers of two from " + MIN_SECTOR_BYTES);
        }
        if (reserveBytes < 0 || headroomBytes < 0 || maxSpareBytes < reserveBytes + headroomBytes) {
            throw new IllegalArgumentException("reserveBytes " + reserveBytes + " and headroomBytes " + headroomBytes
                    + " must not be negative, nor their sum exceed maxSpareBytes " + maxSpareBytes);
        }
    }

    /** Returns the size of the buffers for bulk reads and writes. */
    int getTransferBytes() {
        return Math.clamp(1 << 20, blockBytes, segmentBytes);
    }

    /** Returns the space that a frame takes, with its header, checksums and padding. */
    long getFrameBytes(long payloadBytes) {
        long sectorCount = Math.ceilDiv(Frame.HEADER_BYTES + payloadBytes, sectorBytes - Sectors.HEADER_BYTES);
        return alignToBlock(sectorCount * sectorBytes);
    }

    long alignToBlock(long offset) {
        return Math.ceilDiv(offset, blockBytes) * blockBytes;
    }

    long getSegmentStart(long offset) {
        return offset - offset % segmentBytes;
    }
}
