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
     * Removes the header of each valid sector from a range of {@code bytes}, and returns the range's new end. All other
     * bytes are kept, so that nothing that is not part of the log escapes the search.
     *
     * @param logOffset the log offset of the byte at {@code fromIndex}, which starts a sector
     */
    public static int removeHeaders(byte[] bytes, int fromIndex, int toIndex, long logOffset) {
        int sectorBytes = LogSettings.DEFAULT.sectorBytes();
        Sectors sectors = new Sectors(sectorBytes);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int endIndex = fromIndex;
        for (int index = fromIndex; index < toIndex; index += sectorBytes) {
            int byteCount = Math.min(sectorBytes, toIndex - index);
            boolean valid = byteCount == sectorBytes && sectors.isValid(buffer, index, logOffset + index - fromIndex);
            int headerBytes = valid ? Sectors.HEADER_BYTES : 0;
            System.arraycopy(bytes, index + headerBytes, bytes, endIndex, byteCount - headerBytes);
            endIndex += byteCount - headerBytes;
        }
        return endIndex;
    }
}
