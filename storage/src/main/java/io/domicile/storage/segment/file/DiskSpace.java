package io.domicile.storage.segment.file;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.Segment;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A recent measurement of the free space, so that the shard's thread rarely makes a system call for it. */
public final class DiskSpace {
    /** Kept free for the cleaner and for the checkpoints of erasures, which release space. */
    private static final int RESERVED_SEGMENT_COUNT = 3;

    /** The reserve of purges has room for this many of the largest descriptor, since an erasure changes its header several times. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 4;

    private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Disk disk;
    private final SegmentFiles files;
    private final long segmentBytes;

    /** The room for extents and descriptors in an empty segment. */
    private final long capacityBytes;

    private final LongSupplier nanoClock;
    private volatile long usableBytes;
    private volatile long spareBytes;

    /** What the removal of all customers would append. */
    private volatile long removalBytes;

    private volatile long maxDescriptorBytes;

    /** The spares that large descriptors add to the reserve of purges. They are no room for changes. */
    private volatile long extraSpareCount;

    /** The argument of the last {@link #hasRoomFor} that measured. */
    private long measuredByteCount;

    private long measuredNanos;
    private boolean hasCleaningSpare;

    /** The least free space for which a job waits, or {@link Long#MAX_VALUE}. */
    private long awaitedBytes = Long.MAX_VALUE;

    public DiskSpace(Disk disk, SegmentFiles files, int segmentBytes, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        measuredNanos = nanoClock.getAsLong();
        this.disk = disk;
        this.files = files;
        this.segmentBytes = segmentBytes;
        capacityBytes = Segment.computeCapacityBytes(segmentBytes);
        measureSpace();
    }

    /** Called by steps. */
    public void measureSpace() {
        usableBytes = disk.getUsableBytes();
        spareBytes = files.getSpareCount() * segmentBytes;
    }

    /** Sizes the reserve of purges. */
    public void setCustomerCount(int customerCount) {
        long newRemovalBytes = (long) Descriptor.REMOVAL_BYTES * customerCount;
        if (newRemovalBytes != removalBytes) {
            removalBytes = newRemovalBytes;
            updateRequiredSpareCount();
        }
    }

    /** Sizes the reserve of purges. */
    public void setMaxDescriptorBytes(long byteCount) {
        long newMaxBytes = Math.min(byteCount, capacityBytes);
        if (newMaxBytes != maxDescriptorBytes) {
            maxDescriptorBytes = newMaxBytes;
            AppendEstimate descriptors = new AppendEstimate(RESERVED_DESCRIPTOR_COUNT * newMaxBytes, newMaxBytes);
            extraSpareCount = Math.max(0, descriptors.countSegments(0, capacityBytes) - 1);
            updateRequiredSpareCount();
        }
    }

    /** Once the commits of purges have filled the other spares, the cleaner needs this one to reclaim them. */
    public void reserveCleaningSpare() {
        hasCleaningSpare = true;
        if (removalBytes != 0) {
            updateRequiredSpareCount();
        }
    }

    public boolean hasCleaningSpare() {
        return hasCleaningSpare;
    }

    private void updateRequiredSpareCount() {
        files.setRequiredSpareCount(
                Math.toIntExact(getPurgeReserve().countSegments(0, capacityBytes)) + (hasCleaningSpare ? 1 : 0));
    }

    /** Returns the space for the descriptors of erasures, and of a drain, which removes every customer. */
    public AppendEstimate getPurgeReserve() {
        long descriptorBytes = Math.max(segmentBytes / 2, RESERVED_DESCRIPTOR_COUNT * maxDescriptorBytes);
        return new AppendEstimate(descriptorBytes + removalBytes, maxDescriptorBytes);
    }

    public boolean hasRoomFor(long byteCount) {
        long requiredBytes = computeRequiredBytes(byteCount);
        // Other writers may fill the disk while changes accumulate and no step runs.
        if (usableBytes < requiredBytes
                || nanoClock.getAsLong() - measuredNanos >= MEASUREMENT_INTERVAL_NANOS
                || Math.abs(byteCount - measuredByteCount) > segmentBytes / 4) {
            usableBytes = disk.getUsableBytes();
            measuredByteCount = byteCount;
            measuredNanos = nanoClock.getAsLong();
        }
        return usableBytes >= requiredBytes;
    }

    /** Like {@link #hasRoomFor}, but leaves only one segment of the reserve. */
    public boolean fitsBesidePurges(long byteCount) {
        return hasRoomFor(byteCount - (RESERVED_SEGMENT_COUNT - 1) * segmentBytes);
    }

    /** Does the same as {@link #hasRoomFor} with the latest measurement, which is recent right after a step. */
    public boolean hadRoomFor(long byteCount) {
        return usableBytes >= computeRequiredBytes(byteCount);
    }

    /** Returns the free space of the latest measurement without the reserves, which can be negative. */
    public long getRoomBytes() {
        return usableBytes - Math.max(0, computeRequiredBytes(0));
    }

    private long computeRequiredBytes(long byteCount) {
        return byteCount + (RESERVED_SEGMENT_COUNT + extraSpareCount) * segmentBytes + removalBytes - spareBytes;
    }

    /** Returns how many more spares {@code appends} need. The result can be negative. */
    public long countMissingSpares(AppendEstimate appends, long freeHeadBytes) {
        return appends.countSegments(freeHeadBytes, capacityBytes) - files.getSpareCount();
    }

    /** Returns whether {@code appends} fit into one empty segment. */
    public boolean fitsSegment(AppendEstimate appends) {
        return appends.byteCount() <= capacityBytes;
    }

    /** Like {@link #checkFreeBytes}, for what {@code appends} need beyond the spares. */
    public boolean checkSegmentSpace(AppendEstimate appends, long freeHeadBytes) {
        // An item above the capacity enlarges its file, which no spare pays for.
        long enlargementBytes = appends.maxItemBytes() > capacityBytes ? appends.byteCount() : 0;
        return checkFreeBytes(
                Math.max(0, countMissingSpares(appends, freeHeadBytes)) * segmentBytes + enlargementBytes);
    }

    /** Returns whether the disk has {@code requiredBytes}. Otherwise the caller waits for {@link #hasAwaitedSpace}. No step may be in progress. */
    public boolean checkFreeBytes(long requiredBytes) {
        if (requiredBytes <= 0 || queryUsableBytes() >= requiredBytes) {
            return true;
        }
        awaitedBytes = Math.min(awaitedBytes, requiredBytes);
        return false;
    }

    /** Returns whether a {@link #checkFreeBytes} that failed since {@link #clearAwaitedSpace} would succeed now. */
    public boolean hasAwaitedSpace() {
        return awaitedBytes != Long.MAX_VALUE && queryUsableBytes() >= awaitedBytes;
    }

    public void clearAwaitedSpace() {
        awaitedBytes = Long.MAX_VALUE;
    }

    public long getUsableBytes() {
        return usableBytes;
    }

    public long queryUsableBytes() {
        return disk.getUsableBytes();
    }
}
