package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes the transactions that their deciders cannot serve in time wait before they take a lock. A decide that waits longer than
 * the intent timeout is refused, so without this limit an overloaded decider would commit almost nothing.
 *
 * <p>Each partition of deciders has a window, which shrinks while its decides are slow. A busy decider has its own. Windows admit in
 * order of arrival, so a waiting transaction needs no timer: an older one is running, and ends by its own timeout. Thread-safe.
 */
final class TransactionAdmission {
    static final int INITIAL_WINDOW_SIZE = 256;
    static final int MIN_WINDOW_SIZE = 4;

    /** A decider with this many unfinished transactions gets its own window. */
    static final int BUSY_TRANSACTION_COUNT = 16;

    /** A slower decide shrinks the window. A slower prepare no longer occupies it, since the decider is not the cause. */
    static final long SLOW_STEP_NANOS = MILLISECONDS.toNanos(Limits.MIN_INTENT_TIMEOUT_MILLIS / 2);

    // The change of a window's size per decide, which is also its relative change per round trip.
    private static final double FAST_INCREASE = 0.5;
    private static final double SLOW_INCREASE = 1.0 / 16;
    private static final double DECREASE = 0.5;

    private static final Failure QUEUE_FULL = Requests.createFailure(
            FailureCode.FAILURE_CODE_OVERLOADED,
            "the client's unfinished transactions across customers have reached their limit, or the share of the last customer");
    private static final Failure QUEUE_TIMEOUT = Requests.createFailure(
            FailureCode.FAILURE_CODE_OVERLOADED,
            "the last customer or its partition is overloaded or unavailable, so the transaction was not sent");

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
        int decidingCount;
        int unfinishedCount;

        /** A call of {@link #drainWindow} is running. A second one would recurse if transactions fail at once. */
        boolean isDraining;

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

        void adjustSize(long decideNanos) {
            if (decideNanos >= SLOW_STEP_NANOS) {
                size = Math.max(MIN_WINDOW_SIZE, Math.min(size, unfinishedCount - waitingPermits.size()) - DECREASE);
            } else if (size < INITIAL_WINDOW_SIZE || !waitingPermits.isEmpty()) {
                size += decideNanos < SLOW_STEP_NANOS / 3 ? FAST_INCREASE : SLOW_INCREASE;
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
        private final Decider decider;
        private final Window window;
        private final long byteCount;
        private final Listener listener;

        /** The start of its wait, its preparation or its decide. */
        private long stepStartNanos;

        private boolean isRefused;

        private Permit(Digest digest, Decider decider, Window window, long byteCount, Listener listener) {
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

        /** The transaction occupies its slot again if it is retried. */
        void finishDecide() {
            synchronized (TransactionAdmission.this) {
                long nowNanos = nanoClock.getAsLong();
                window.adjustSize(nowNanos - stepStartNanos);
                window.decidingCount--;
                stepStartNanos = nowNanos;
                window.preparingPermits.add(this);
            }
        }

        void release() {
            synchronized (TransactionAdmission.this) {
                window.preparingPermits.remove(this);
                removePermit(this);
                if (!tryBeginDrain(window)) {
                    return;
                }
            }
            drainWindow(window);
        }
    }

    private final ClientSettings settings;
    private final LongSupplier nanoClock;
    private final ToIntFunction<Digest> partitioner;
    private final long maxWaitNanos;
    private final Map<Integer, Window> windowsByPartition = new HashMap<>();
    private final Map<Digest, Decider> deciders = new HashMap<>();
    private int unfinishedCount;
    private long unfinishedByteCount;

    TransactionAdmission(ClientSettings settings, LongSupplier nanoClock, ToIntFunction<Digest> partitioner) {
        this.settings = settings;
        this.nanoClock = nanoClock;
        this.partitioner = partitioner;
        maxWaitNanos = MILLISECONDS.toNanos(settings.requestTimeoutMillis()) * 2 / 3;
    }

    /** Admits or refuses a transaction of {@code byteCount} bytes whose decider has {@code digest}, now or later. */
    void requestPermit(Digest digest, long byteCount, Listener listener) {
        Window window;
        synchronized (this) {
            window = queuePermit(digest, byteCount, listener);
            if (window != null && !tryBeginDrain(window)) {
                return;
            }
        }
        if (window == null) {
            listener.handleRefusal(QUEUE_FULL);
        } else {
            drainWindow(window);
        }
    }

    /** Returns null if the client has no memory for the transaction. One window's queue leaves half of it to the others. */
    private @Nullable Window queuePermit(Digest digest, long byteCount, Listener listener) {
        Decider decider = deciders.get(digest);
        decider = decider != null ? decider : new Decider();
        if (decider.ownWindow == null && decider.unfinishedCount >= BUSY_TRANSACTION_COUNT) {
            decider.ownWindow = new Window();
        }
        Window window = decider.ownWindow != null
                ? decider.ownWindow
                : windowsByPartition.computeIfAbsent(partitioner.applyAsInt(digest), partition -> new Window());
        if (window.waitingPermits.size() >= settings.maxOutstandingRequests() - unfinishedCount
                || unfinishedByteCount + byteCount > settings.maxOutstandingBytes()) {
            return null;
        }
        if (decider.unfinishedCount++ == 0) {
            deciders.put(digest, decider);
        }
        window.unfinishedCount++;
        unfinishedCount++;
        unfinishedByteCount += byteCount;
        Permit permit = new Permit(digest, decider, window, byteCount, listener);
        permit.stepStartNanos = nanoClock.getAsLong();
        window.waitingPermits.add(permit);
        return window;
    }

    private void removePermit(Permit permit) {
        if (--permit.decider.unfinishedCount == 0) {
            deciders.remove(permit.digest);
        }
        permit.window.unfinishedCount--;
        unfinishedCount--;
        unfinishedByteCount -= permit.byteCount;
    }

    private static boolean tryBeginDrain(Window window) {
        boolean begins = !window.isDraining && !window.waitingPermits.isEmpty();
        window.isDraining |= begins;
        return begins;
    }

    private void drainWindow(Window window) {
        for (Permit permit = pollPermit(window); permit != null; permit = pollPermit(window)) {
            if (permit.isRefused) {
                permit.listener.handleRefusal(QUEUE_TIMEOUT);
            } else {
                permit.listener.handleAdmission(permit);
            }
        }
    }

    /** Returns the next permit to admit or refuse, or ends the drain. */
    private synchronized @Nullable Permit pollPermit(Window window) {
        Permit permit = window.waitingPermits.peek();
        if (permit != null) {
            long nowNanos = nanoClock.getAsLong();
            permit.isRefused = nowNanos - permit.stepStartNanos >= maxWaitNanos;
            if (permit.isRefused) {
                removePermit(permit);
                return window.waitingPermits.remove();
            } else if (window.hasFreeSlot(nowNanos)) {
                permit.stepStartNanos = nowNanos;
                window.preparingPermits.add(permit);
                return window.waitingPermits.remove();
            }
        }
        window.isDraining = false;
        return null;
    }
}
