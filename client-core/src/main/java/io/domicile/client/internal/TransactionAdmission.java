package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes the transactions that their customers cannot serve in time wait before they take a lock. A decide that waits longer than
 * the intent timeout is refused, so without this limit an overloaded decider would commit almost nothing.
 *
 * <p>Each partition of deciders has a window, which shrinks while its decides wait in queues. The time of their commits
 * does not count: a slow disk needs more concurrent transactions, not fewer. A busy decider has its own. Before its window,
 * a transaction passes the {@link LockQueues}. It waits for older ones, which end by their own timeouts, so it needs no
 * timer. Thread-safe.
 */
final class TransactionAdmission {
    static final int INITIAL_WINDOW_SIZE = 256;
    static final int MIN_WINDOW_SIZE = 4;

    /** A decider with this many unfinished transactions gets its own window. */
    static final int BUSY_TRANSACTION_COUNT = 16;

    /** A decide that waits longer shrinks the window. A slower prepare no longer occupies it, since the decider is not the cause. */
    static final long SLOW_STEP_NANOS = MILLISECONDS.toNanos(Limits.MIN_INTENT_TIMEOUT_MILLIS / 2);

    // The change of a window's size per decide, which is also its relative change per round trip.
    private static final double FAST_INCREASE = 0.5;
    private static final double SLOW_INCREASE = 1.0 / 16;
    private static final double DECREASE = 0.5;

    /** An intent must outlast its own commit and that of its decide, and the variation of both. */
    private static final int COMMITS_PER_INTENT_TIMEOUT = 4;

    /** The weight of a decide in the mean duration of a commit. */
    private static final double COMMIT_SAMPLE_WEIGHT = 1.0 / 8;

    private static final Failure QUEUE_FULL = Requests.createFailure(
            FailureCode.FAILURE_CODE_OVERLOADED,
            "the client's unfinished transactions across customers have reached their limit, or the share of one customer");
    private static final Failure QUEUE_TIMEOUT = Requests.createFailure(
            FailureCode.FAILURE_CODE_OVERLOADED,
            "earlier transactions of its customers or their partitions have not finished, so the transaction was not sent");

    /** Gets exactly one call, on any thread and without the lock. */
    interface Listener {
        /** The transaction must end with {@link Permit#release}. */
        void handleAdmission(Permit permit);

        void handleRefusal(Failure failure);
    }

    private static final class Window {
        final ArrayDeque<Permit> waitingPermits = new ArrayDeque<>(0);

        /** In order of their start. */
        final Set<Permit> preparingPermits = new LinkedHashSet<>();

        double size = INITIAL_WINDOW_SIZE;
        double meanCommitNanos;
        int decidingCount;
        int runningCount;

        int countOccupiedSlots() {
            return preparingPermits.size() + decidingCount;
        }

        boolean hasFreeSlot(long nowNanos) {
            if (countOccupiedSlots() >= size && !preparingPermits.isEmpty()) {
                Permit oldest = preparingPermits.iterator().next();
                if (nowNanos - oldest.stepStartNanos >= SLOW_STEP_NANOS) {
                    preparingPermits.remove(oldest);
                }
            }
            return countOccupiedSlots() < size;
        }

        void adjustSize(long queueNanos) {
            if (queueNanos >= SLOW_STEP_NANOS) {
                size = Math.max(MIN_WINDOW_SIZE, Math.min(size, runningCount) - DECREASE);
            } else if (size < INITIAL_WINDOW_SIZE || !waitingPermits.isEmpty()) {
                size += queueNanos < SLOW_STEP_NANOS / 3 ? FAST_INCREASE : SLOW_INCREASE;
            }
        }
    }

    private static final class Decider {
        int unfinishedCount;

        @Nullable
        Window ownWindow;
    }

    /** One transaction's entry in its window. */
    final class Permit {
        private final Digest digest;
        private final List<Digest> lockedCustomers;
        private final Decider decider;
        private final Window window;
        private final long byteCount;
        private final Listener listener;

        /** The start of its wait, its preparation or its decide. */
        private long stepStartNanos;

        private boolean isRefused;

        private Permit(
                Digest digest,
                List<Digest> lockedCustomers,
                Decider decider,
                Window window,
                long byteCount,
                Listener listener) {
            this.lockedCustomers = lockedCustomers;
            this.digest = digest;
            this.decider = decider;
            this.window = window;
            this.byteCount = byteCount;
            this.listener = listener;
        }

        void startDecide() {
            synchronized (TransactionAdmission.this) {
                stepStartNanos = nanoClock.getAsLong();
                window.preparingPermits.remove(this);
                window.decidingCount++;
            }
        }

        int computeIntentTimeoutMillis() {
            synchronized (TransactionAdmission.this) {
                long millis = NANOSECONDS.toMillis((long) (COMMITS_PER_INTENT_TIMEOUT * window.meanCommitNanos));
                return (int)
                        Math.min(Math.max(millis, Limits.MIN_INTENT_TIMEOUT_MILLIS), Limits.MAX_INTENT_TIMEOUT_MILLIS);
            }
        }

        /**
         * The transaction occupies its slot again if it is retried.
         *
         * @param commitNanos the duration of the decide's commit, or 0 if the shard has reported none
         */
        void finishDecide(long commitNanos) {
            synchronized (TransactionAdmission.this) {
                long nowNanos = nanoClock.getAsLong();
                window.adjustSize(nowNanos - stepStartNanos - commitNanos);
                window.meanCommitNanos += COMMIT_SAMPLE_WEIGHT * (commitNanos - window.meanCommitNanos);
                window.decidingCount--;
                stepStartNanos = nowNanos;
                window.preparingPermits.add(this);
            }
        }

        void release() {
            ArrayDeque<Permit> decidedPermits = new ArrayDeque<>(0);
            synchronized (TransactionAdmission.this) {
                window.preparingPermits.remove(this);
                window.runningCount--;
                removePermit(this);
                decideWaiters(window, decidedPermits);
            }
            if (!decidedPermits.isEmpty()) {
                notifyWithoutRecursion(decidedPermits);
            }
        }

        private void notifyListener() {
            if (isRefused) {
                listener.handleRefusal(QUEUE_TIMEOUT);
            } else {
                listener.handleAdmission(this);
            }
        }
    }

    /** The permits that an outer call of {@link #notifyWithoutRecursion} has yet to pass to their listeners. */
    private static final ThreadLocal<ArrayDeque<Permit>> PENDING_NOTIFICATIONS = new ThreadLocal<>();

    private final ClientSettings settings;
    private final LongSupplier nanoClock;
    private final ToIntFunction<Digest> partitioner;
    private final long maxWaitNanos;
    private final Map<Integer, Window> windowsByPartition = new HashMap<>();
    private final Map<Digest, Decider> deciders = new HashMap<>();
    private final LockQueues<Permit> lockQueues = new LockQueues<>();

    /** Those that have just left the {@link #lockQueues}. They skip their windows, in which younger transactions may be running. */
    private final ArrayDeque<Permit> unblockedPermits = new ArrayDeque<>();

    private int unfinishedCount;
    private long unfinishedByteCount;

    TransactionAdmission(ClientSettings settings, LongSupplier nanoClock, ToIntFunction<Digest> partitioner) {
        this.settings = settings;
        this.nanoClock = nanoClock;
        this.partitioner = partitioner;
        maxWaitNanos = MILLISECONDS.toNanos(settings.requestTimeoutMillis()) * 2 / 3;
    }

    /** Admits or refuses a transaction of {@code byteCount} bytes whose decider has {@code digest}, now or later. */
    void requestPermit(Digest digest, List<Digest> lockedCustomers, long byteCount, Listener listener) {
        ArrayDeque<Permit> decidedPermits = new ArrayDeque<>(1);
        Window window;
        synchronized (this) {
            window = queuePermit(digest, lockedCustomers, byteCount, listener);
            if (window != null) {
                decideWaiters(window, decidedPermits);
            }
        }
        if (window == null) {
            listener.handleRefusal(QUEUE_FULL);
        }
        decidedPermits.forEach(Permit::notifyListener);
    }

    /** Returns null if the client has no memory for the transaction. One queue leaves half of it to the others. */
    private @Nullable Window queuePermit(
            Digest digest, List<Digest> lockedCustomers, long byteCount, Listener listener) {
        Decider decider = deciders.get(digest);
        decider = decider != null ? decider : new Decider();
        if (decider.ownWindow == null && decider.unfinishedCount >= BUSY_TRANSACTION_COUNT) {
            decider.ownWindow = new Window();
        }
        Window window = decider.ownWindow != null
                ? decider.ownWindow
                : windowsByPartition.computeIfAbsent(partitioner.applyAsInt(digest), partition -> new Window());
        int queueLength = Math.max(window.waitingPermits.size(), lockQueues.countWaiters(lockedCustomers));
        if (queueLength >= settings.maxOutstandingRequests() - unfinishedCount
                || unfinishedByteCount + byteCount > settings.maxOutstandingBytes()) {
            return null;
        }
        if (decider.unfinishedCount++ == 0) {
            deciders.put(digest, decider);
        }
        unfinishedCount++;
        unfinishedByteCount += byteCount;
        Permit permit = new Permit(digest, lockedCustomers, decider, window, byteCount, listener);
        permit.stepStartNanos = nanoClock.getAsLong();
        if (lockQueues.acquireSlots(lockedCustomers, permit)) {
            window.waitingPermits.add(permit);
        }
        return window;
    }

    private void removePermit(Permit permit) {
        if (--permit.decider.unfinishedCount == 0) {
            deciders.remove(permit.digest);
        }
        unfinishedCount--;
        unfinishedByteCount -= permit.byteCount;
        lockQueues.releaseSlots(permit.lockedCustomers, unblockedPermits::add);
    }

    /** Adds the permits of {@code window} and of {@link #unblockedPermits} that are admitted or refused now to {@code target}. */
    private void decideWaiters(Window window, ArrayDeque<Permit> target) {
        long nowNanos = nanoClock.getAsLong();
        while (!unblockedPermits.isEmpty()
                || (!window.waitingPermits.isEmpty()
                        && (isOverdue(window.waitingPermits.element(), nowNanos) || window.hasFreeSlot(nowNanos)))) {
            Permit permit = unblockedPermits.isEmpty() ? window.waitingPermits.remove() : unblockedPermits.remove();
            permit.isRefused = isOverdue(permit, nowNanos);
            if (permit.isRefused) {
                removePermit(permit);
            } else {
                permit.stepStartNanos = nowNanos;
                permit.window.preparingPermits.add(permit);
                permit.window.runningCount++;
            }
            target.add(permit);
        }
    }

    private boolean isOverdue(Permit permit, long nowNanos) {
        return nowNanos - permit.stepStartNanos >= maxWaitNanos;
    }

    /** An admitted transaction can fail at once, as in a closed client, and then admits the next. */
    private void notifyWithoutRecursion(ArrayDeque<Permit> permits) {
        ArrayDeque<Permit> outerPermits = PENDING_NOTIFICATIONS.get();
        if (outerPermits != null) {
            outerPermits.addAll(permits);
            return;
        }
        PENDING_NOTIFICATIONS.set(permits);
        try {
            while (!permits.isEmpty()) {
                permits.remove().notifyListener();
            }
        } finally {
            PENDING_NOTIFICATIONS.remove();
        }
    }
}
