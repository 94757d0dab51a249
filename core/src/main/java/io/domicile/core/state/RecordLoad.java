package io.domicile.core.state;

import io.domicile.core.time.LocalClock;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.LoadStatus;

/** Lets one task wait in the background for the records that it is about to read, so that the shard does not. */
public final class RecordLoad {
    /** A task whose data keeps leaving memory finally reads it on the shard's thread, so that it ends. */
    private static final int MAX_ROUND_COUNT = 32;

    /** On a slow disk it does so sooner, before its request or its copy times out and starts again from round one. */
    private static final long MAX_WAIT_MILLIS = 250;

    /** Ordinary reads need fewer rounds, so a queue at the disk does not move them to the shard's thread. */
    private static final int MIN_ROUND_COUNT = 4;

    private int roundCount;
    private long startMillis;
    private boolean loading;
    private boolean forcesTrials;
    private boolean resetsRoundCount = true;

    /**
     * Returns whether {@code reads} should run now. Otherwise the caller asks again: after {@code onLoaded}, and
     * periodically, since an overloaded store starts no load.
     *
     * @param reads see {@link RecordStore#loadRecords}
     */
    public boolean isReady(RecordStore store, LocalClock clock, Runnable reads, Runnable onLoaded) {
        if (loading) {
            return false;
        }
        LoadStatus status = isExhausted(clock)
                ? LoadStatus.READY
                : store.loadRecords(reads, forcesTrials, () -> {
                    loading = false;
                    onLoaded.run();
                });
        loading = status == LoadStatus.LOADING;
        if (loading && roundCount == 0) {
            startMillis = clock.getNowMillis();
        }
        roundCount = status == LoadStatus.READY && resetsRoundCount ? 0 : roundCount + (loading ? 1 : 0);
        return status == LoadStatus.READY;
    }

    /** Returns whether the task may run with non-blocking reads, in place of a trial. */
    public boolean mayRunWithoutTrial(LocalClock clock) {
        return !loading && !isExhausted(clock);
    }

    /** Makes every read a trial first. That the requests find their data in memory says nothing about a customer drawn at random. */
    public RecordLoad forceTrials() {
        forcesTrials = true;
        return this;
    }

    /** Counts the rounds of all later calls together. A task that waits for a lock misses each release that finds it loading. */
    public void keepRoundCount() {
        resetsRoundCount = false;
    }

    private boolean isExhausted(LocalClock clock) {
        return roundCount == MAX_ROUND_COUNT
                || (roundCount >= MIN_ROUND_COUNT && clock.getNowMillis() - startMillis >= MAX_WAIT_MILLIS);
    }
}
