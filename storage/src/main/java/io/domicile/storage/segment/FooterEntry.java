package io.domicile.storage.segment;

import io.domicile.protocol.Digest;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A verified entry of a segment's footer, which names an extent or is a {@link Descriptor}. It holds no contents.
 *
 * <p>Layout: checksum (4 bytes), length (4), kind (4), generation (4), digest (16), body, and padding to a multiple of
 * 8. The checksum includes the segment's id, so an entry is invalid in any other segment.
 */
final class FooterEntry {
    static final int HEADER_BYTES = 32;
    static final int EXTENT_ENTRY_BYTES = HEADER_BYTES + Long.BYTES;
    static final int KIND_EXTENT = 1;
    static final int KIND_DESCRIPTOR = 2;

    private static final int LENGTH_OFFSET = 4;
    private static final int KIND_OFFSET = 8;
    private static final int GENERATION_OFFSET = 12;
    private static final int DIGEST_OFFSET = 16;

    private final byte[] bytes;
    private final int offset;

    private FooterEntry(byte[] bytes, int offset) {
        this.bytes = bytes;
        this.offset = offset;
    }

    /** Returns an entry without a checksum, positioned at its body. */
    static ByteBuffer allocateEntry(int kind, Digest digest, int generation, int bodyBytes) {
        ByteBuffer buffer = ByteBuffer.allocate(Address.alignUp(HEADER_BYTES + bodyBytes));
        buffer.putInt(0).putInt(buffer.capacity()).putInt(kind).putInt(generation);
        return buffer.putLong(digest.high()).putLong(digest.low());
    }

    static void setChecksum(byte[] entry, long segmentId) {
        ByteBuffer.wrap(entry).putInt(computeChecksum(entry, 0, entry.length, segmentId));
    }

    /** Returns null if no intact entry of this segment starts at {@code offset}. */
    static @Nullable FooterEntry parseAt(byte[] bytes, int offset, long segmentId) {
        if (bytes.length - offset < HEADER_BYTES) {
            return null;
        }
        FooterEntry entry = new FooterEntry(bytes, offset);
        int lengthBytes = entry.getLengthBytes();
        boolean intact = (entry.getKind() == KIND_EXTENT || entry.getKind() == KIND_DESCRIPTOR)
                && lengthBytes >= EXTENT_ENTRY_BYTES
                && lengthBytes <= bytes.length - offset
                && Bytes.getInt(bytes, offset) == computeChecksum(bytes, offset, lengthBytes, segmentId);
        return intact ? entry : null;
    }

    /** Passes the intact entries to {@code consumer}, newest first, and returns whether all entries were intact. */
    static boolean parseFooter(byte[] footer, long segmentId, Consumer<FooterEntry> consumer) {
        boolean intact = true;
        for (int offset = 0; offset < footer.length; ) {
            FooterEntry entry = parseAt(footer, offset, segmentId);
            if (entry == null) {
                intact = false;
                offset += Address.ALIGNMENT_BYTES;
            } else {
                consumer.accept(entry);
                offset += entry.getLengthBytes();
            }
        }
        return intact;
    }

    /** Returns the entry's offset in the array from which it was parsed. */
    int getOffset() {
        return offset;
    }

    int getLengthBytes() {
        return Bytes.getInt(bytes, offset + LENGTH_OFFSET);
    }

    int getKind() {
        return Bytes.getInt(bytes, offset + KIND_OFFSET);
    }

    int getGeneration() {
        return Bytes.getInt(bytes, offset + GENERATION_OFFSET);
    }

    Digest getDigest() {
        return new Digest(
                Bytes.getLong(bytes, offset + DIGEST_OFFSET),
                Bytes.getLong(bytes, offset + DIGEST_OFFSET + Long.BYTES));
    }

    long getExtentAddress() {
        return Bytes.getLong(bytes, offset + HEADER_BYTES);
    }

    ByteBuffer getBody() {
        return ByteBuffer.wrap(bytes, offset + HEADER_BYTES, getLengthBytes() - HEADER_BYTES);
    }

    private static int computeChecksum(byte[] bytes, int offset, int lengthBytes, long segmentId) {
        return Bytes.computeChecksum(bytes, offset + LENGTH_OFFSET, offset + lengthBytes) ^ Long.hashCode(segmentId);
    }
}
