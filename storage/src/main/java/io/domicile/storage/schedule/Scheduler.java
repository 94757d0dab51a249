package io.domicile.storage.schedule;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Paces one shard's background work by bytes. While the shard has foreground work, a pause in proportion to its bytes
 * follows each step. The rate grows exponentially with the work's debt, so it settles where the work just keeps up.
 * Only the shard's thread calls it.
 */
public final class Scheduler {
    static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long IDLE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final class Account {
        final double minBytesPerSecond;
        final long maxPauseNanos;
        double debt;
        double bytesPerSecond;
        long stepBytes;
        long stepEndNanos;

        @Nullable
        Runnable onDue;

        Account(BackgroundWork work, long nowNanos) {
            minBytesPerSecond = work.getMinBytesPerSecond();
            maxPauseNanos = work.getMaxPauseNanos();
            bytesPerSecond = minBytesPerSecond;
            stepEndNanos = nowNanos;
        }
    }

    private final DeviceSchedule device;
    private final Account[] accounts;
    private final Queue<Runnable> deferredActions = new ArrayDeque<>();
    private @Nullable Runnable onActionDeferred;
    private long foregroundCount;
    private long idleFromNanos;
    private long polledNanos;

    public Scheduler(DeviceSchedule device) {
        this.device = device;
        long nowNanos = device.getNowNanos();
        idleFromNanos = nowNanos;
        polledNanos = nowNanos;
        accounts = Stream.of(BackgroundWork.values())
                .map(work -> new Account(work, nowNanos))
                .toArray(Account[]::new);
    }

    /** Returns a scheduler that never pauses, for a log or a store outside a shard. */
    public static Scheduler createUnpaced() {
        return new Scheduler(new DeviceSchedule(() -> 0));
    }

    /** From now on, deferred actions wait for {@link #runDeferredAction}, and {@code listener} learns of each. */
    public void enableDeferral(Runnable listener) {
        onActionDeferred = listener;
    }

    /** Runs the shard's part of a step when no response waits for the shard, or at once if deferral is not enabled. */
    public void deferAction(Runnable action) {
        if (onActionDeferred == null) {
            action.run();
        } else {
            deferredActions.add(action);
            onActionDeferred.run();
        }
    }

    /** Runs the oldest deferred action, and returns whether more are waiting. */
    public boolean runDeferredAction() {
        deferredActions.remove().run();
        return !deferredActions.isEmpty();
    }

    /** Sets how far {@code work} is behind: 0 if it is on time, and 1 or more at its limit, where it no longer pauses. */
    public void setDebt(BackgroundWork work, double debt) {
        Account account = getAccount(work);
        double clampedDebt = Math.clamp(debt, 0, 1);
        if (clampedDebt != account.debt) {
            account.debt = clampedDebt;
            double maxFactor = Math.max(1, DeviceSchedule.MAX_BYTES_PER_SECOND / account.minBytesPerSecond);
            account.bytesPerSecond = clampedDebt == 1
                    ? Double.POSITIVE_INFINITY
                    : account.minBytesPerSecond * StrictMath.pow(maxFactor, clampedDebt);
        }
    }

    public double getDebt(BackgroundWork work) {
        return getAccount(work).debt;
    }

    /** Returns whether a pause would follow a step of {@code work} now. */
    public boolean isPaced(BackgroundWork work) {
        return isPaced(getAccount(work), device.getNowNanos());
    }

    /** Returns whether {@code work} is paced, at a lower rate than {@code bytesPerSecond}. */
    public boolean isPacedBelow(BackgroundWork work, double bytesPerSecond) {
        return getAccount(work).bytesPerSecond < bytesPerSecond && isPaced(work);
    }

    public boolean mayStartStep(BackgroundWork work) {
        return isDue(getAccount(work), device.getNowNanos());
    }

    /** Makes {@link #poll} defer {@code onDue} once a step of {@code work} may start. It replaces an earlier action. */
    public void runWhenDue(BackgroundWork work, Runnable onDue) {
        getAccount(work).onDue = onDue;
    }

    /** Records a step that has just ended, and has transferred {@code byteCount} bytes to or from the device. */
    public void recordStep(BackgroundWork work, long byteCount) {
        Account account = getAccount(work);
        account.stepEndNanos = device.getNowNanos();
        account.stepBytes = byteCount;
        device.recordBytes(byteCount, account.stepEndNanos);
    }

    /** Resumes the work whose pause has ended. The shard is busy while {@code totalForegroundCount} keeps changing. */
    public void poll(long totalForegroundCount) {
        long nowNanos = device.getNowNanos();
        polledNanos = nowNanos;
        if (totalForegroundCount != foregroundCount) {
            foregroundCount = totalForegroundCount;
            idleFromNanos = nowNanos + IDLE_AFTER_NANOS;
        }
        for (Account account : accounts) {
            Runnable onDue = account.onDue;
            if (onDue != null && isDue(account, nowNanos)) {
                account.onDue = null;
                deferAction(onDue);
            }
        }
    }

    /** Returns the monotonic time of the last {@link #poll}. */
    public long getPolledNanos() {
        return polledNanos;
    }

    private boolean isPaced(Account account, long nowNanos) {
        return nowNanos - idleFromNanos < 0 && Double.isFinite(account.bytesPerSecond);
    }

    private boolean isDue(Account account, long nowNanos) {
        long pausedNanos = nowNanos - account.stepEndNanos;
        if (!isPaced(account, nowNanos) || pausedNanos >= account.maxPauseNanos) {
            return true;
        }
        return pausedNanos * account.bytesPerSecond >= account.stepBytes * 1e9 && !device.isBusy(nowNanos);
    }

    @SuppressWarnings("EnumOrdinal") // The array was built from the same enum, and is read at every flush.
    private Account getAccount(BackgroundWork work) {
        return accounts[work.ordinal()];
    }
}
