package io.domicile.storage.segment;

import io.domicile.storage.disk.Disk;

/** The free space as of the last step, so that the shard's thread makes a system call only when space is short. */
final class DiskSpace {
    /** Kept free for the cleaner and for the checkpoints of erasures, which release space. */
    private static final int RESERVED_SEGMENT_COUNT = 3;

    private final Disk disk;
    private final SegmentFiles files;
    private final long segmentBytes;
    private volatile long usableBytes;
    private volatile long spareBytes;

    DiskSpace(Disk disk, SegmentFiles files, int segmentBytes) {
        this.disk = disk;
        this.files = files;
        this.segmentBytes = segmentBytes;
        measureSpace();
    }

    /** Called by steps. */
    void measureSpace() {
        usableBytes = disk.getUsableBytes();
        spareBytes = files.getSpareCount() * segmentBytes;
    }

    boolean hasRoomFor(long byteCount) {
        long requiredBytes = byteCount + RESERVED_SEGMENT_COUNT * segmentBytes - spareBytes;
        return usableBytes >= requiredBytes || disk.getUsableBytes() >= requiredBytes;
    }

    long queryUsableBytes() {
        return disk.getUsableBytes();
    }
}
