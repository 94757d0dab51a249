package io.domicile.core.runtime;

import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.storage.WriteAheadLog;
import java.util.function.LongConsumer;

/** Appends to the write-ahead log, and defers actions until what was appended before them is durable. */
public final class Durability {
    private static final long STALL_MILLIS = 2_000;

    /** Bounds the timeouts that grow with {@link #getSlowSyncMillis}. */
    private static final long MAX_SYNC_MILLIS = 10_000;

    private static final long SLOW_SYNC_MILLIS = 100;

    private final WriteAheadLog log;
    private final ActionQueue actions = new ActionQueue();
    private final Runnable onSync;
    private long countedPosition;
    private long lastDurablePosition;
    private long lastProgressMillis;
    private long lastLoadProgressMillis;
    private boolean stalled;
    private boolean areLoadsStalled;
    private long syncMillis;
    private long finishedSyncMillis;

    /** It equals the last position only if all records since the last flush may wait for {@link #allowedDelayMillis}. */
    private long delayablePosition;

    private int allowedDelayMillis = Integer.MAX_VALUE;

    /** The last consecutive records of {@link #appendUnreported} follow this position, and end at the next. */
    private long unreportedStartPosition;

    private long unreportedEndPosition;

    public Durability(WriteAheadLog log, Runnable onSync) {
        this.onSync = onSync;
        countedPosition = log.getDurablePosition();
        this.log = log;
    }

    public void append(LogRecord record) {
        log.append(new Slice().wrap(record.toByteArray()));
    }

    /**
     * Appends a record about another node's disk. It does not by itself raise {@link #getReportedPosition}, or idle shards
     * would make each other sync forever.
     */
    public void appendUnreported(LogRecord record) {
        unreportedStartPosition = getLastReportablePosition();
        append(record);
        unreportedEndPosition = log.getLastPosition();
    }

    /** Returns the durable position that other nodes remember, to recognize a rollback of this disk. */
    public long getReportedPosition() {
        return Math.min(log.getDurablePosition(), getLastReportablePosition());
    }

    private long getLastReportablePosition() {
        return log.getLastPosition() == unreportedEndPosition ? unreportedStartPosition : log.getLastPosition();
    }

    /** Appends an encoded {@link LogRecord}. */
    public void append(Slice record) {
        log.append(record);
    }

    /** Appends a record into which replay merges the two other parts, unless the contents of {@code change} were erased. */
    public void append(Slice record, ChangeView change, Slice contentsPrefix, Slice contents) {
        log.append(
                record,
                change.getDigestHigh(),
                change.getDigestLow(),
                change.getHeader().getGeneration(),
                contentsPrefix,
                contents);
    }

    /** Allows the sync of the record that was just appended to start {@code delayMillis} late. */
    public void allowDelay(int delayMillis) {
        delayablePosition++;
        allowedDelayMillis = Math.min(allowedDelayMillis, delayMillis);
    }

    /** Starts the sync of the appended records, as late as all of them allow. */
    public void flushLog() {
        long lastPosition = log.getLastPosition();
        boolean isDelayable = delayablePosition == lastPosition && allowedDelayMillis != Integer.MAX_VALUE;
        log.flush(isDelayable ? allowedDelayMillis : 0);
        delayablePosition = lastPosition;
        allowedDelayMillis = Integer.MAX_VALUE;
    }

    /** Runs {@code action} in a later {@link #runDueActions}, in the order of registration. */
    public void runWhenDurable(Runnable action) {
        runWhenDurable(_ -> action.run(), 0);
    }

    /** Like {@link #runWhenDurable(Runnable)}, for an {@code action} that is reused with another {@code argument}. */
    public void runWhenDurable(LongConsumer action, long argument) {
        actions.addAction(log.getLastPosition(), action, argument);
    }

    /** Returns whether any action ran. */
    public boolean runDueActions() {
        long durablePosition = log.getDurablePosition();
        if (durablePosition != countedPosition) {
            countedPosition = durablePosition;
            onSync.run();
        }
        boolean ran = false;
        while (actions.tryRunAction(durablePosition)) {
            ran = true;
        }
        return ran;
    }

    /** Updates {@link #isStalled}, {@link #areLoadsStalled} and {@link #getSlowSyncMillis}. */
    public void checkProgress(long nowMillis, boolean hasLoadProgress) {
        if (hasLoadProgress) {
            lastLoadProgressMillis = nowMillis;
        }
        long durablePosition = log.getDurablePosition();
        long waitMillis = Math.min(nowMillis - lastProgressMillis, MAX_SYNC_MILLIS);
        finishedSyncMillis = durablePosition != lastDurablePosition ? waitMillis : 0;
        if (durablePosition != lastDurablePosition) {
            syncMillis = waitMillis;
        } else if (durablePosition != log.getLastPosition()) {
            syncMillis = Math.max(syncMillis, waitMillis);
        }
        if (durablePosition != lastDurablePosition || durablePosition == log.getLastPosition()) {
            lastDurablePosition = durablePosition;
            lastProgressMillis = nowMillis;
        }
        stalled = nowMillis - lastProgressMillis > STALL_MILLIS;
        areLoadsStalled = nowMillis - lastLoadProgressMillis > STALL_MILLIS;
    }

    /** Returns whether replay ended at damage. */
    public boolean isLogDamaged() {
        return log.isDamaged();
    }

    public boolean isStalled() {
        return stalled;
    }

    /** Without writes, only the store's loads reveal a disk that hangs. */
    public boolean areLoadsStalled() {
        return areLoadsStalled;
    }

    /** Returns the duration of the sync whose end the last {@link #checkProgress} has seen, or 0. */
    long getFinishedSyncMillis() {
        return finishedSyncMillis;
    }

    /** Returns the duration of the last or the running sync, or 0 if the fixed timeouts allow for it. */
    public long getSlowSyncMillis() {
        return syncMillis < SLOW_SYNC_MILLIS ? 0 : syncMillis;
    }
}
