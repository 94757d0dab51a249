package io.domicile.server;

import io.domicile.storage.wal.CommitCycle;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Spaces a busy log's commits, since each one costs two device requests and a padded block whatever its size. After a
 * commit of few records the next starts at once, so a lone writer is not delayed.
 */
final class CommitPacer implements CommitCycle {
    static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(1_000);
    static final int MIN_RECORD_COUNT = 3;

    /** A commit wakes its thread three times, and each time it needs a core at once, for less than this long. */
    private static final Duration TIME_SLICE = Duration.ofNanos(100_000);

    private final Runnable wakeLoop;
    private final LongConsumer commitNanosRecorder;
    private final LongSupplier nanoClock;
    private final LongConsumer sleeper;
    private long startNanos;

    /**
     * Both arguments are called on the log's commit thread.
     *
     * @param wakeLoop makes the shard flush soon
     * @param commitNanosRecorder receives the duration of each commit
     */
    CommitPacer(Runnable wakeLoop, LongConsumer commitNanosRecorder) {
        this(wakeLoop, commitNanosRecorder, System::nanoTime, LockSupport::parkNanos);
    }

    CommitPacer(Runnable wakeLoop, LongConsumer commitNanosRecorder, LongSupplier nanoClock, LongConsumer sleeper) {
        this.wakeLoop = wakeLoop;
        this.commitNanosRecorder = commitNanosRecorder;
        this.nanoClock = nanoClock;
        this.sleeper = sleeper;
    }

    @Override
    public void prepareThread() {
        TimeSlices.requestTimeSlice(TIME_SLICE);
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
        if (isBusy && commitNanos < INTERVAL_NANOS) {
            sleeper.accept(INTERVAL_NANOS - commitNanos);
        }
        return true;
    }
}
