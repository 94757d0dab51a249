package io.domicile.server;

import io.domicile.server.metrics.WriteStage;
import io.domicile.server.metrics.WriteStageTimer;
import io.domicile.storage.wal.CommitCycle;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the mean rate of a busy log's commits, since each one costs two device requests and a padded block whatever
 * its size. After a commit of few records the next starts at once, so a lone writer is not delayed. Records that allow a
 * delay wait until it ends, or until other records start a commit.
 *
 * <p>Records arrive in one burst per flush. So a commit that is due starts at the next flush, where most of its records
 * have not waited at all. A timer would start it half a cycle of the shard later, on average.
 */
final class CommitPacer implements CommitCycle {
    /** The interval grows with a commit's size, so that a few writers that wait for their answers are delayed little. */
    static final long INTERVAL_NANOS_PER_RECORD = TimeUnit.MICROSECONDS.toNanos(200);

    static final long MAX_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(1_000);
    static final int MIN_RECORD_COUNT = 3;

    /** The thread waits this long for further records, since the end of its task costs the shard a cycle. */
    static final long IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long NOT_REQUESTED = Long.MAX_VALUE;

    /** A commit wakes its thread three times, and each time it needs a core at once, for less than this long. */
    private static final Duration TIME_SLICE = Duration.ofNanos(100_000);

    private final Runnable threadPinner;
    private final LongConsumer commitNanosRecorder;
    private final WriteStageTimer stageTimer;
    private final LongSupplier nanoClock;
    private final LongConsumer parker;

    /** All other times count from this one, so they can be compared. */
    private final long originNanos;

    /** The earliest time for which a commit of the waiting records was requested. */
    private final AtomicLong requestedNanos = new AtomicLong(NOT_REQUESTED);

    /** The end of the earliest commit that no flush has followed, or {@link #NOT_REQUESTED}. */
    private final AtomicLong unnoticedSinceNanos = new AtomicLong(NOT_REQUESTED);

    /** The time from which the oldest records of the running commit allowed no further delay. */
    private long waitStartNanos = NOT_REQUESTED;

    private long startNanos;
    private long syncStartNanos;

    /** The earliest start of the next commit. */
    private volatile long dueNanos;

    /** The interval after the last commit, and also the longest time for which a due commit waits for a flush. */
    private volatile long intervalNanos;

    private volatile long parkedUntilNanos;
    private volatile @Nullable Thread parkedThread;

    /** {@code commitNanosRecorder} receives the duration of each commit, on the commit thread. */
    CommitPacer(Runnable threadPinner, LongConsumer commitNanosRecorder, WriteStageTimer stageTimer) {
        this(threadPinner, commitNanosRecorder, stageTimer, System::nanoTime, LockSupport::parkNanos);
    }

    CommitPacer(
            Runnable threadPinner,
            LongConsumer commitNanosRecorder,
            WriteStageTimer stageTimer,
            LongSupplier nanoClock,
            LongConsumer parker) {
        this.threadPinner = threadPinner;
        this.stageTimer = stageTimer;
        this.commitNanosRecorder = commitNanosRecorder;
        this.nanoClock = nanoClock;
        this.parker = parker;
        originNanos = nanoClock.getAsLong();
    }

    @Override
    public void prepareThread() {
        TimeSlices.requestTimeSlice(TIME_SLICE);
        threadPinner.run();
    }

    @Override
    public void requestCommit(int delayMillis) {
        long newNanos = getNowNanos() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
        // If the commit thread resets the value meanwhile, its batch includes these records.
        if (newNanos < requestedNanos.get()) {
            requestedNanos.accumulateAndGet(newNanos, Math::min);
        }
    }

    @Override
    public void notifyFlush() {
        long endNanos = unnoticedSinceNanos.get();
        if (endNanos != NOT_REQUESTED && unnoticedSinceNanos.compareAndSet(endNanos, NOT_REQUESTED)) {
            stageTimer.recordStage(WriteStage.LOG_NOTIFICATION, getNowNanos() - endNanos, 1);
        }
        unparkIfDue();
    }

    /** Returns whether it has woken the commit thread, either for a commit or to shorten its timeout. */
    boolean unparkIfDue() {
        Thread thread = parkedThread;
        long commitNanos = Math.max(requestedNanos.get(), dueNanos);
        if (thread == null
                || commitNanos == NOT_REQUESTED
                || (getNowNanos() < commitNanos && parkedUntilNanos <= commitNanos + intervalNanos)) {
            return false;
        }
        LockSupport.unpark(thread);
        return true;
    }

    @Override
    public void awaitCommit() {
        long idleEndNanos = getNowNanos() + IDLE_TIMEOUT_NANOS;
        while (tryPark(idleEndNanos)) {
            parkedThread = null;
        }
        waitStartNanos = requestedNanos.getAndSet(NOT_REQUESTED);
    }

    @Override
    public void beginCommit() {
        startNanos = getNowNanos();
    }

    @Override
    public void beginSync() {
        syncStartNanos = getNowNanos();
    }

    @Override
    public boolean finishCommit(int recordCount) {
        long endNanos = getNowNanos();
        commitNanosRecorder.accept(endNanos - startNanos);
        stageTimer.recordStage(WriteStage.LOG_WAIT, startNanos - Math.min(startNanos, waitStartNanos), recordCount);
        stageTimer.recordStage(WriteStage.LOG_WRITE, syncStartNanos - startNanos, recordCount);
        stageTimer.recordStage(WriteStage.LOG_SYNC, endNanos - syncStartNanos, recordCount);
        unnoticedSinceNanos.compareAndSet(NOT_REQUESTED, endNanos);
        intervalNanos = recordCount < MIN_RECORD_COUNT
                ? 0
                : Math.min(MAX_INTERVAL_NANOS, recordCount * INTERVAL_NANOS_PER_RECORD);
        // The time by which this commit was late shortens the next interval, which keeps the mean.
        dueNanos = startNanos + intervalNanos - Math.clamp(startNanos - dueNanos, 0, intervalNanos);
        return true;
    }

    /** Returns false without waiting if a commit is due, or if none has been requested by {@code idleEndNanos}. */
    private boolean tryPark(long idleEndNanos) {
        long nowNanos = getNowNanos();
        long observedNanos = requestedNanos.get();
        boolean isRequested = observedNanos != NOT_REQUESTED;
        long endNanos = isRequested ? Math.max(observedNanos, dueNanos) : idleEndNanos;
        if (nowNanos >= endNanos) {
            return false;
        }
        // No request can need an earlier timeout than this one.
        long flushTimeoutNanos = dueNanos + intervalNanos;
        parkedUntilNanos = nowNanos < flushTimeoutNanos ? flushTimeoutNanos : endNanos;
        parkedThread = Thread.currentThread();
        if (requestedNanos.get() == observedNanos) {
            parker.accept(parkedUntilNanos - nowNanos);
        }
        return true;
    }

    private long getNowNanos() {
        return nanoClock.getAsLong() - originNanos;
    }
}
