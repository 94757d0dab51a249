package io.domicile.server;

import io.domicile.storage.wal.CommitCycle;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the mean rate of a busy log's commits, since each one costs two device requests and a padded block whatever
 * its size. After a commit of few records the next starts at once, so a lone writer is not delayed.
 *
 * <p>Records arrive in one burst per flush. So a commit that is due starts at the next flush, where most of its records
 * have not waited at all. A timer would start it half a cycle of the shard later, on average.
 */
final class CommitPacer implements CommitCycle {
    /** The interval grows with a commit's size, so that a few writers that wait for their answers are delayed little. */
    static final long INTERVAL_NANOS_PER_RECORD = TimeUnit.MICROSECONDS.toNanos(200);

    static final long MAX_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(1_000);
    static final int MIN_RECORD_COUNT = 3;

    /** A commit wakes its thread three times, and each time it needs a core at once, for less than this long. */
    private static final Duration TIME_SLICE = Duration.ofNanos(100_000);

    private final Runnable wakeLoop;
    private final LongConsumer commitNanosRecorder;
    private final LongSupplier nanoClock;
    private final LongConsumer parker;
    private long startNanos;
    private volatile long dueNanos;
    private volatile @Nullable Thread parkedThread;

    /**
     * Both arguments are called on the log's commit thread.
     *
     * @param wakeLoop makes the shard flush soon
     * @param commitNanosRecorder receives the duration of each commit
     */
    CommitPacer(Runnable wakeLoop, LongConsumer commitNanosRecorder) {
        this(wakeLoop, commitNanosRecorder, System::nanoTime, LockSupport::parkNanos);
    }

    CommitPacer(Runnable wakeLoop, LongConsumer commitNanosRecorder, LongSupplier nanoClock, LongConsumer parker) {
        this.wakeLoop = wakeLoop;
        this.commitNanosRecorder = commitNanosRecorder;
        this.nanoClock = nanoClock;
        this.parker = parker;
        dueNanos = nanoClock.getAsLong();
    }

    @Override
    public void prepareThread() {
        TimeSlices.requestTimeSlice(TIME_SLICE);
    }

    @Override
    public void notifyFlush() {
        unparkIfDue();
    }

    /** Returns whether it has ended the commit thread's wait. */
    boolean unparkIfDue() {
        Thread thread = parkedThread;
        if (thread == null || nanoClock.getAsLong() - dueNanos < 0) {
            return false;
        }
        parkedThread = null;
        LockSupport.unpark(thread);
        return true;
    }

    @Override
    public void beginCommit() {
        startNanos = nanoClock.getAsLong();
    }

    @Override
    public boolean finishCommit(int recordCount, boolean hasPendingRecords) {
        long commitNanos = nanoClock.getAsLong() - startNanos;
        commitNanosRecorder.accept(commitNanos);
        boolean isBusy = recordCount >= MIN_RECORD_COUNT;
        if (!isBusy && !hasPendingRecords) {
            return false;
        }
        wakeLoop.run();
        if (isBusy) {
            long intervalNanos = Math.min(MAX_INTERVAL_NANOS, recordCount * INTERVAL_NANOS_PER_RECORD);
            // The time by which this commit was late shortens the next interval, which keeps the mean.
            long delayNanos = intervalNanos - Math.clamp(startNanos - dueNanos, 0, intervalNanos);
            dueNanos = startNanos + delayNanos;
            if (commitNanos < delayNanos || !hasPendingRecords) {
                awaitFlush(delayNanos + intervalNanos - commitNanos);
            }
        }
        return true;
    }

    /** A spurious return only starts a commit early. */
    private void awaitFlush(long timeoutNanos) {
        parkedThread = Thread.currentThread();
        parker.accept(timeoutNanos);
        parkedThread = null;
    }
}
