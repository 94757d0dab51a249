package io.domicile.storage.segment.file;

import io.domicile.storage.disk.Disk;

/** A recent measurement of the free space, so that the shard's thread rarely makes a system call for it. */
public final class DiskSpace {
    /** Kept free for the cleaner and for the checkpoints of erasures, which release space. */
    private static final int RESERVED_SEGMENT_COUNT = 3;

    /** The store has no clock. Heartbeats alone make this many calls within about two seconds. */
    private static final int CALLS_PER_MEASUREMENT = 128;

    private final Disk disk;
    private final SegmentFiles files;
    private final long segmentBytes;
    private volatile long usableBytes;
    private volatile long spareBytes;
    /** The argument of the last {@link #hasRoomFor} that measured. */
    private long measuredByteCount;

    private int callCount;

    public DiskSpace(Disk disk, SegmentFiles files, int segmentBytes) {
        this.disk = disk;
        this.files = files;
        this.segmentBytes = segmentBytes;
        measureSpace();
    }

    /** Called by steps. */
    public void measureSpace() {
        usableBytes = disk.getUsableBytes();
        spareBytes = files.getSpareCount() * segmentBytes;
    }

    public boolean hasRoomFor(long byteCount) {
        long requiredBytes = byteCount + RESERVED_SEGMENT_COUNT * segmentBytes - spareBytes;
        // Other writers may fill the disk while changes accumulate and no step runs.
        if (usableBytes < requiredBytes
                || ++callCount % CALLS_PER_MEASUREMENT == 0
                || Math.abs(byteCount - measuredByteCount) > segmentBytes / 4) {
            usableBytes = disk.getUsableBytes();
            measuredByteCount = byteCount;
        }
        return usableBytes >= requiredBytes;
    }

    public long getUsableBytes() {
        return usableBytes;
    }

    public long queryUsableBytes() {
        return disk.getUsableBytes();
    }
}
