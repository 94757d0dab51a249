package io.domicile.storage.segment.format;

import java.nio.ByteBuffer;

/**
 * The layout and usage of one segment file: a header, extents that grow forward, zeros, and a footer that grows
 * backward from the end.
 */
public final class Segment {
    /** The bounds of the data and of the footer. */
    public record Bounds(int dataEnd, int footerStart) {}

    public static final int HEADER_BYTES = 16;
    private static final int MAGIC = 0xD05E6001;

    /** Numbers the file. It is reused after the file has been overwritten with zeros. */
    public final int slot;
    /** Orders the segments by age. It is never reused. */
    public final long id;

    public final int sizeBytes;
    public int dataEnd;
    public int footerStart;
    /** As of the last commit, whose {@link FooterParity} ends the data. Any thread may read it. */
    public volatile Bounds committedBounds;

    public long liveBytes;
    public int entryCount;
    public int liveEntryCount;
    /** Extents of imports and merges that no descriptor lists yet, which the cleaner therefore cannot move. */
    public int pinCount;

    /** The size of the descriptors in other segments that an evacuation rewrites, and the {@link #liveEntryCount} when it was measured. */
    public long outsideDescriptorBytes;

    public int measuredEntryCount;

    public Segment(int slot, long id, int sizeBytes, int dataEnd, int footerStart) {
        this.slot = slot;
        this.id = id;
        this.sizeBytes = sizeBytes;
        this.dataEnd = dataEnd;
        this.footerStart = footerStart;
        this.committedBounds = new Bounds(dataEnd, footerStart);
    }

    /** Returns the {@link #getFreeBytes} of a segment of {@code sizeBytes} that has only its header. */
    public static int computeCapacityBytes(int sizeBytes) {
        return sizeBytes - HEADER_BYTES - FooterParity.getReservedBytes(sizeBytes);
    }

    public void writeHeader(byte[] target, int offset) {
        ByteBuffer.wrap(target, offset, HEADER_BYTES)
                .putInt(MAGIC)
                .putInt(Manifest.FORMAT_VERSION)
                .putLong(id);
    }

    /** Returns the id in the header at the start of {@code bytes}, or 0 if there is no header of a supported format. */
    public static long parseId(byte[] bytes) {
        boolean valid = bytes.length >= HEADER_BYTES
                && Bytes.getInt(bytes, 0) == MAGIC
                && Manifest.isSupportedVersion(Bytes.getInt(bytes, Integer.BYTES));
        return valid ? Bytes.getLong(bytes, 2 * Integer.BYTES) : 0;
    }

    /** Returns the room for extents and footer entries, which is negative in a full segment. */
    public int getFreeBytes() {
        return footerStart - dataEnd - FooterParity.getReservedBytes(sizeBytes);
    }

    public long getDeadBytes() {
        int overheadBytes = HEADER_BYTES + FooterParity.getEntryBytes(sizeBytes);
        return Math.max(0, dataEnd - overheadBytes + (long) (sizeBytes - footerStart) - liveBytes);
    }

    public int getDeadEntryCount() {
        return entryCount - liveEntryCount;
    }

    /** Counts an extent as live if {@code delta} is 1, and no longer if it is -1. */
    public void countExtent(long address, int delta) {
        liveBytes += (long) delta * (Address.alignUp(Address.getLength(address)) + FooterEntry.EXTENT_ENTRY_BYTES);
        liveEntryCount += delta;
    }

    /** Counts a descriptor as live if {@code delta} is 1, and no longer if it is -1. */
    public void countDescriptor(long address, int delta) {
        liveBytes += (long) delta * Address.getLength(address);
        liveEntryCount += delta;
    }
}
