package io.domicile.storage.wal;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The offset at which commits overwrite stale blocks. It keeps the threads that erase such blocks and the
 * commit thread out of each other's ranges. Either waits only if the two overlap, which in the simulator they never do.
 */
final class WriteFrontier {
    /** Reads or writes a range of log offsets. */
    interface RangeTask {
        void run(long startOffset, long endOffset);
    }

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition rangeReleased = lock.newCondition();
    private volatile long durableOffset;

    /** The running commit has written, but not synced, the range from {@link #durableOffset} to this offset. */
    private long claimedOffset;

    /** The starts of the stale ranges that are being erased. */
    private final NavigableSet<Long> erasureOffsets = new TreeSet<>();

    private boolean commitFailed;

    WriteFrontier(long durableOffset) {
        this.durableOffset = durableOffset;
        this.claimedOffset = durableOffset;
    }

    /** Returns the end of the last durable batch. No stale block remains before it. */
    long getDurableOffset() {
        return durableOffset;
    }

    /** Lets the running commit write up to {@code endOffset}. */
    void claimRange(long endOffset) {
        lock.lock();
        try {
            while (erasureOffsets.lower(endOffset) != null) {
                rangeReleased.awaitUninterruptibly();
            }
            claimedOffset = endOffset;
        } finally {
            lock.unlock();
        }
    }

    /** Ends the running commit. Unless it {@code isDurable}, the claimed range is in an unknown state for good. */
    void releaseClaim(boolean isDurable) {
        lock.lock();
        try {
            if (isDurable) {
                durableOffset = claimedOffset;
            }
            commitFailed |= !isDurable;
            rangeReleased.signalAll();
        } finally {
            lock.unlock();
        }
    }

    /** Runs {@code task} on the part of a range that no commit has overwritten, and keeps commits out of it meanwhile. */
    void accessStaleRange(long startOffset, long endOffset, RangeTask task) {
        long staleOffset = lockStaleRange(startOffset, endOffset);
        if (staleOffset < endOffset) {
            try {
                task.run(staleOffset, endOffset);
            } finally {
                unlockStaleRange(staleOffset);
            }
        }
    }

    private long lockStaleRange(long startOffset, long endOffset) {
        lock.lock();
        try {
            while (durableOffset < endOffset && claimedOffset > Math.max(startOffset, durableOffset)) {
                if (commitFailed) {
                    throw new IllegalStateException(
                            "Cannot erase the log at offset " + startOffset + " after a failed commit");
                }
                rangeReleased.awaitUninterruptibly();
            }
            long staleOffset = Math.max(startOffset, durableOffset);
            if (staleOffset < endOffset) {
                erasureOffsets.add(staleOffset);
            }
            return staleOffset;
        } finally {
            lock.unlock();
        }
    }

    private void unlockStaleRange(long staleOffset) {
        lock.lock();
        try {
            erasureOffsets.remove(staleOffset);
            rangeReleased.signalAll();
        } finally {
            lock.unlock();
        }
    }
}
