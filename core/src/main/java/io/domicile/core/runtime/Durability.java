package io.domicile.core.runtime;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.storage.WriteAheadLog;
import java.util.ArrayDeque;

/** Appends to the write-ahead log, and defers actions until what was appended before them is durable. */
public final class Durability {
    private static final long STALL_MILLIS = 2_000;

    private record Action(long position, Runnable runnable) {}

    private final WriteAheadLog log;
    private final ArrayDeque<Action> actions = new ArrayDeque<>();
    private final Runnable onSync;
    private long countedPosition;
    private long lastDurablePosition;
    private long lastProgressMillis;
    private boolean stalled;

    public Durability(WriteAheadLog log, Runnable onSync) {
        this.onSync = onSync;
        countedPosition = log.getDurablePosition();
        this.log = log;
    }

    public void append(LogRecord record) {
        log.append(new Slice().wrap(record.toByteArray()));
    }

    /** Appends a record whose {@code contents} are merged into it at replay, unless they have been erased. */
    public void append(LogRecord record, Digest owner, int generation, Slice contents) {
        log.append(
                new Slice().wrap(record.toByteArray()), owner.high(), owner.low(), generation, new Slice(), contents);
    }

    /** Runs {@code action} in a later {@link #runDueActions}, in the order of registration. */
    public void runWhenDurable(Runnable action) {
        actions.add(new Action(log.getLastPosition(), action));
    }

    /** Returns whether any action ran. */
    public boolean runDueActions() {
        long durablePosition = log.getDurablePosition();
        if (durablePosition != countedPosition) {
            countedPosition = durablePosition;
            onSync.run();
        }
        boolean ran = false;
        while (!actions.isEmpty() && actions.peek().position() <= durablePosition) {
            actions.remove().runnable().run();
            ran = true;
        }
        return ran;
    }

    /** Updates {@link #isStalled}. */
    public void checkProgress(long nowMillis) {
        long durablePosition = log.getDurablePosition();
        if (durablePosition != lastDurablePosition || durablePosition == log.getLastPosition()) {
            lastDurablePosition = durablePosition;
            lastProgressMillis = nowMillis;
        }
        stalled = nowMillis - lastProgressMillis > STALL_MILLIS;
    }

    /** Returns whether replay ended at damage. */
    public boolean isLogDamaged() {
        return log.isDamaged();
    }

    public boolean isStalled() {
        return stalled;
    }
}
