package io.domicile.storage.segment.run;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.UnreadableRangeException;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.Address;
import java.nio.ByteBuffer;

/**
 * Reads bytes of extents for one thread, and tracks whether they are in the page cache. While they are, reads copy from
 * the mapping and only a sample is checked. After a miss the source is <em>cold</em>: it reads by system calls, and
 * callers are expected to try their reads first.
 */
public final class ExtentSource {
    /** A trial read found that its range is not in the page cache. */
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

    private final SegmentFiles files;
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

    /** Fills {@code target} from {@code offset} of the extent at {@code address}, and returns it. */
    public Slice readBytes(long address, int offset, Slice target) {
        int lengthBytes = target.getLength();
        DiskFile file = files.getFile(Address.getSlot(address));
        long fileOffset = Address.getOffset(address) + (long) offset;
        if (inTrial || (hitCount < WARM_HIT_COUNT && !isCold()) || ++readCount % READS_PER_SAMPLE == 0) {
            hitCount = file.isCached(fileOffset, lengthBytes) ? Math.min(hitCount + 1, WARM_HIT_COUNT) : 0;
            trialCount = hitCount == 0 ? 0 : trialCount;
            if (hitCount == 0 || hitCount == WARM_HIT_COUNT - 1) {
                hasMissed = hitCount == 0;
            }
            if (inTrial && hitCount == 0) {
                throw new MissException(address, offset, lengthBytes);
            }
        }
        ByteBuffer buffer = ByteBuffer.wrap(target.getArray(), target.getOffset(), lengthBytes);
        try {
            if (hitCount < WARM_HIT_COUNT) {
                file.read(fileOffset, buffer);
            } else {
                file.readCached(fileOffset, buffer);
            }
        } catch (UnreadableRangeException e) {
            throw new CorruptDataException("extent", address, e);
        }
        return target;
    }
}
