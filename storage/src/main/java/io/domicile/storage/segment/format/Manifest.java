package io.domicile.storage.segment.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A commit point: the segments of the store and how much of each is durable. Anything else in the directory is the
 * remainder of an interrupted write, and anything invalid within these ranges is corruption.
 *
 * @param commitNumber orders the two copies
 * @param purgedSegmentId the erasures that descriptors in segments with a lower id demand are complete
 * @param segments in ascending order of id
 */
public record Manifest(long commitNumber, long nextSegmentId, long purgedSegmentId, List<Segment> segments) {
    /** The version of all formats of the store. */
    static final int FORMAT_VERSION = 5;

    public static final Manifest EMPTY = new Manifest(0, 1, 0, List.of());

    /**
     * Version 1 has no {@link FooterParity}, and no flag for a damaged customer. Before version 3, deletions and extents
     * have no version, and descriptors no delta floor. Before version 4, a header has no mark for lost changes.
     * Before version 5, it has no commit time, work or quarantine reasons.
     */
    private static final int OLDEST_FORMAT_VERSION = 1;

    private static final int MAGIC = 0xD03A2F01;
    private static final int LENGTH_OFFSET = 8;
    private static final int HEADER_BYTES = 40;
    private static final int ROW_BYTES = 24;

    static boolean isSupportedVersion(int formatVersion) {
        return formatVersion >= OLDEST_FORMAT_VERSION && formatVersion <= FORMAT_VERSION;
    }

    public static int computeSizeBytes(int segmentCount) {
        return HEADER_BYTES + ROW_BYTES * segmentCount;
    }

    /** Returns null if the bytes are torn or corrupt. */
    public static @Nullable Manifest decode(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES || buffer.getInt() != MAGIC) {
            return null;
        }
        int checksum = buffer.getInt();
        int lengthBytes = buffer.getInt();
        if (lengthBytes < HEADER_BYTES
                || lengthBytes > bytes.length
                || checksum != Bytes.computeChecksum(bytes, LENGTH_OFFSET, lengthBytes)) {
            return null;
        }
        int formatVersion = buffer.getInt();
        if (!isSupportedVersion(formatVersion)) {
            throw new IllegalStateException("The record store has format version " + formatVersion
                    + ", but this release supports only versions " + OLDEST_FORMAT_VERSION + " to " + FORMAT_VERSION);
        }
        Manifest manifest = new Manifest(buffer.getLong(), buffer.getLong(), buffer.getLong(), new ArrayList<>());
        while (buffer.position() < lengthBytes) {
            manifest.segments.add(
                    new Segment(buffer.getInt(), buffer.getLong(), buffer.getInt(), buffer.getInt(), buffer.getInt()));
        }
        return manifest;
    }

    public byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(computeSizeBytes(segments.size()));
        buffer.putInt(MAGIC).putInt(0).putInt(buffer.capacity()).putInt(FORMAT_VERSION);
        buffer.putLong(commitNumber).putLong(nextSegmentId).putLong(purgedSegmentId);
        for (Segment segment : segments) {
            buffer.putInt(segment.slot).putLong(segment.id).putInt(segment.sizeBytes);
            buffer.putInt(segment.dataEnd).putInt(segment.footerStart);
        }
        return buffer.putInt(Integer.BYTES, Bytes.computeChecksum(buffer.array(), LENGTH_OFFSET, buffer.capacity()))
                .array();
    }
}
