package io.domicile.storage.wal;

import java.nio.ByteBuffer;

/** Removes the headers that interrupt the records in a log's files, so that a byte search sees the records whole. */
public final class SectorHeaders {
    public static final long NOT_A_SEGMENT = -1;

    private SectorHeaders() {}

    /** Returns the log offset at which the file starts, or {@link #NOT_A_SEGMENT}. */
    public static long parseSegmentOffset(String fileName) {
        return SegmentFiles.isSegmentName(fileName) ? SegmentFiles.parseOffset(fileName) : NOT_A_SEGMENT;
    }

    /**
     * Removes the headers at the start of each valid sector from a range of {@code bytes}, and returns the range's new end. All other
     * bytes are kept, so that nothing that is not part of the log escapes the search.
     *
     * @param logOffset the log offset of the byte at {@code fromIndex}, which starts a sector
     */
    public static int removeHeaders(byte[] bytes, int fromIndex, int toIndex, long logOffset) {
        int sectorBytes = LogSettings.DEFAULT.sectorBytes();
        Sectors sectors = new Sectors(LogSettings.DEFAULT);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int endIndex = fromIndex;
        for (int index = fromIndex; index < toIndex; index += sectorBytes) {
            int byteCount = Math.min(sectorBytes, toIndex - index);
            Sectors.State state = byteCount == sectorBytes
                    ? sectors.classifySector(buffer, index, logOffset + index - fromIndex)
                    : Sectors.State.CORRUPT;
            int headerBytes = switch (state) {
                case CURRENT, STALE ->
                    Sectors.HEADER_BYTES + countContinuationBytes(buffer, index, logOffset + index - fromIndex);
                case LEGACY -> Sectors.LEGACY_HEADER_BYTES;
                case ZERO, UNREADABLE, CORRUPT -> 0;
            };
            System.arraycopy(bytes, index + headerBytes, bytes, endIndex, byteCount - headerBytes);
            endIndex += byteCount - headerBytes;
        }
        return endIndex;
    }

    /** Returns the size of the fragment header with which a block continues a record of the previous block. */
    private static int countContinuationBytes(ByteBuffer buffer, int index, long offset) {
        int flags = buffer.getChar(index + Sectors.HEADER_BYTES);
        return offset % LogSettings.DEFAULT.blockBytes() == 0 && (flags & Block.FIRST) == 0
                ? Block.getHeaderBytes(flags)
                : 0;
    }
}
