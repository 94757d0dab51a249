package io.domicile.storage.segment.run;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.UnreadableRangeException;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.Address;
import java.nio.ByteBuffer;

/**
 * Reads bytes of extents for one thread, and tracks whether they are in the page cache. A trial or a non-blocking read
 * checks each range. Of the other reads only a sample is checked, and they copy from the mapping. After a miss the source
 * is <em>cold</em>: those reads use system calls, and their callers are expected to try them first.
 */
public final class ExtentSource {
    /** A trial or a non-blocking read found that its range is not in the page cache. */
    public static final class MissException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public final long address;
        public final int offset;
        public final int lengthBytes;

        MissException(long address, int offset, int lengthBytes) {
            super(null, null, false, false);
            this.address = address;
            this.offset = offset;
            this.lengthBytes = lengthBytes;
        }
    }

    /** A check is a system call, which costs as much as several reads. */
    private static final int READS_PER_SAMPLE = 64;

    /** The source is cold until this many checks in a row have found their range in the page cache. */
    private static final int WARM_HIT_COUNT = 4096;

    /** A non-blocking read checks a whole extent up to this size, which covers its caller's further reads of it. */
    private static final int MAX_CHECKED_EXTENT_BYTES = 8 << 10;

    private static final int MAX_CHECKED_EXTENT_COUNT = 8;

    private final SegmentFiles files;

    /** The addresses of the extents that were in the page cache since reads became non-blocking. */
    private final long[] checkedExtents = new long[MAX_CHECKED_EXTENT_COUNT];

    private int checkedExtentCount;
    private boolean isNonBlocking;
    private int readCount;
    private int hitCount;
    private boolean inTrial;

    /** The trials since the last miss. Those that the record cache answers make no check, but must end the trials too. */
    private int trialCount;

    private volatile boolean hasMissed;

    public ExtentSource(SegmentFiles files) {
        this.files = files;
    }

    public boolean isCold() {
        return hitCount < WARM_HIT_COUNT && trialCount < WARM_HIT_COUNT;
    }

    /** Returns whether a check has missed since the source was last warm. Any thread may call it. */
    public boolean hasMissed() {
        return hasMissed;
    }

    /** In a trial, a read that would wait for the disk throws {@link MissException}. */
    public void setInTrial(boolean newInTrial) {
        inTrial = newInTrial;
        trialCount += newInTrial ? 1 : 0;
    }

    /** A non-blocking read that would wait for the disk throws {@link MissException}. */
    public void setNonBlocking(boolean newIsNonBlocking) {
        isNonBlocking = newIsNonBlocking;
        checkedExtentCount = 0;
    }

    public boolean isNonBlocking() {
        return isNonBlocking;
    }

    /** Returns whether the caller's reads probably repeat those of a trial, or are one. */
    public boolean expectsTrials() {
        return !isNonBlocking && isCold();
    }

    /** Fills {@code target} from {@code offset} of the extent at {@code address}, and returns it. */
    public Slice readBytes(long address, int offset, Slice target) {
        int lengthBytes = target.getLength();
        DiskFile file = files.getFile(Address.getSlot(address));
        boolean isCached;
        if (isNonBlocking && Address.getLength(address) <= MAX_CHECKED_EXTENT_BYTES) {
            isCached = checkExtentOnce(file, address);
        } else if (isNonBlocking
                || inTrial
                || (hitCount < WARM_HIT_COUNT && !isCold())
                || ++readCount % READS_PER_SAMPLE == 0) {
            isCached = checkRange(file, address, offset, lengthBytes);
        } else {
            isCached = hitCount == WARM_HIT_COUNT;
        }
        long fileOffset = Address.getOffset(address) + (long) offset;
        ByteBuffer buffer = ByteBuffer.wrap(target.getArray(), target.getOffset(), lengthBytes);
        try {
            if (isCached) {
                file.readCached(fileOffset, buffer);
            } else {
                file.read(fileOffset, buffer);
            }
        } catch (UnreadableRangeException e) {
            throw new CorruptDataException("extent", address, e);
        }
        return target;
    }

    private boolean checkExtentOnce(DiskFile file, long address) {
        for (int index = 0; index < Math.min(checkedExtentCount, checkedExtents.length); index++) {
            if (checkedExtents[index] == address) {
                return true;
            }
        }
        boolean isCached = checkRange(file, address, 0, Address.getLength(address));
        checkedExtents[checkedExtentCount++ % checkedExtents.length] = address;
        return isCached;
    }

    private boolean checkRange(DiskFile file, long address, int offset, int lengthBytes) {
        boolean isCached = file.isCached(Address.getOffset(address) + (long) offset, lengthBytes);
        hitCount = isCached ? Math.min(hitCount + 1, WARM_HIT_COUNT) : 0;
        trialCount = isCached ? trialCount : 0;
        if (hitCount == 0 || hitCount == WARM_HIT_COUNT - 1) {
            hasMissed = hitCount == 0;
        }
        if (!isCached && (inTrial || isNonBlocking)) {
            throw new MissException(address, offset, lengthBytes);
        }
        return isCached;
    }
}
