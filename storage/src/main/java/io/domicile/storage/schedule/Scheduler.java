package io.domicile.storage.schedule;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the next slice of each kind of background work may start. While the shard has foreground work, a pause
 * follows each slice, in proportion to the slice's duration. That includes its waits for a core and for the disk, so
 * background work slows down as they get busy. The pauses shrink as the work's debt grows. Only the shard's thread calls it.
 */
public final class Scheduler {
    static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long IDLE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final class Account {
        final double minShare;
        double debt;
        long sliceNanos;
        long sliceEndNanos;

        @Nullable
        Runnable onDue;

        Account(BackgroundWork work) {
            minShare = work.getMinShare();
        }
    }

    private final LongSupplier nanoClock;
    private final Account[] accounts =
            Stream.of(BackgroundWork.values()).map(Account::new).toArray(Account[]::new);
    private long foregroundCount;
    private long idleFromNanos;

    public Scheduler(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        idleFromNanos = nanoClock.getAsLong();
    }

    /** Returns a scheduler that never pauses, for a log or a store outside a shard. */
    public static Scheduler createUnpaced() {
        return new Scheduler(() -> 0);
    }

    /** Sets how far {@code work} is behind: 0 if it is on time, and 1 or more at its limit, where it no longer pauses. */
    public void setDebt(BackgroundWork work, double debt) {
        getAccount(work).debt = Math.clamp(debt, 0, 1);
    }

    public boolean mayStartSlice(BackgroundWork work) {
        return isDue(getAccount(work), nanoClock.getAsLong());
    }

    /** Makes {@link #poll} run {@code onDue} once a slice of {@code work} may start. It replaces an earlier action. */
    public void runWhenDue(BackgroundWork work, Runnable onDue) {
        getAccount(work).onDue = onDue;
    }

    /** Returns the argument for {@link #finishSlice}. */
    public long startSlice() {
        return nanoClock.getAsLong();
    }

    public void finishSlice(BackgroundWork work, long startNanos) {
        Account account = getAccount(work);
        account.sliceEndNanos = nanoClock.getAsLong();
        account.sliceNanos = account.sliceEndNanos - startNanos;
    }

    /** Resumes the work whose pause has ended. The shard is busy while {@code totalForegroundCount} keeps changing. */
    public void poll(long totalForegroundCount) {
        long nowNanos = nanoClock.getAsLong();
        if (totalForegroundCount != foregroundCount) {
            foregroundCount = totalForegroundCount;
            idleFromNanos = nowNanos + IDLE_AFTER_NANOS;
        }
        for (Account account : accounts) {
            Runnable onDue = account.onDue;
            if (onDue != null && isDue(account, nowNanos)) {
                account.onDue = null;
                onDue.run();
            }
        }
    }

    private boolean isDue(Account account, long nowNanos) {
        double share = account.minShare + (1 - account.minShare) * account.debt;
        long pauseNanos = Math.min(MAX_PAUSE_NANOS, Math.round(account.sliceNanos * (1 / share - 1)));
        return nowNanos - idleFromNanos >= 0 || pauseNanos == 0 || nowNanos - account.sliceEndNanos >= pauseNanos;
    }

    @SuppressWarnings("EnumOrdinal") // The array was built from the same enum, and is read at every flush.
    private Account getAccount(BackgroundWork work) {
        return accounts[work.ordinal()];
    }
}
