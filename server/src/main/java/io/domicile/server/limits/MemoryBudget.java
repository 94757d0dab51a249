package io.domicile.server.limits;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes that the connections of one port hold in requests and responses. When bytes are short, connections
 * that have stalled are evicted. One user gets at most three quarters, and the last eighth is for users who hold
 * nothing. Thread-safe.
 */
public final class MemoryBudget {
    /** Sizes are rounded down to this unit, so ordinary requests take no lock. The connection limit bounds the rest. */
    static final int UNIT_BYTES = 32 << 10;

    /** Accounts up to this size also have a reserve of half the budget, which larger ones cannot take. */
    static final int SMALL_ACCOUNT_BYTES = 256 << 10;

    /**
     * A new transfer has stalled after this time without progress. It is below the time that a request waits for memory,
     * so a request outlasts the connections that never read.
     */
    static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

    /**
     * Socket buffers turn steady reading into bursts, which become rarer as the buffers grow. The stall timeout therefore
     * grows by this multiple of the time for which a transfer has made progress. Filling the buffers takes almost none.
     */
    private static final int STALL_GROWTH_FACTOR = 4;

    private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Fewer bytes do not count as progress. */
    static final int PROGRESS_BYTES = 64 << 10;

    private final long maxBytes;
    private final LongSupplier nanoClock;
    private final Map<String, Long> bytesByUser = new HashMap<>();
    private final ThrottledWarning warning = new ThrottledWarning();

    /** The evictable accounts that hold bytes, in the order of their last progress. */
    private final Set<Account> evictableAccounts = new LinkedHashSet<>();

    private long usedBytes;

    public MemoryBudget(long maxBytes, LongSupplier nanoClock) {
        this.maxBytes = maxBytes;
        this.nanoClock = nanoClock;
    }

    /** Opens an empty account. {@code evictor} must close its connection; any thread may run it, so it must not block. */
    public Account openAccount(String user, Runnable evictor) {
        return new Account(user, evictor);
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Returns whether {@code account} can have {@code charge} bytes, after evicting stalled accounts if necessary. */
    private boolean ensureCapacity(Account account, long charge) {
        long reserveBytes = charge <= SMALL_ACCOUNT_BYTES ? maxBytes / 2 : 0;
        long addedBytes = charge - account.chargedBytes;
        while (true) {
            long userBytes = bytesByUser.getOrDefault(account.user, 0L);
            boolean exceedsUserLimit = userBytes + addedBytes > maxBytes / 4 * 3 + reserveBytes;
            long keptBytes = reserveBytes == 0 && userBytes > account.chargedBytes ? maxBytes / 8 : 0;
            if (!exceedsUserLimit && usedBytes + addedBytes <= maxBytes + reserveBytes - keptBytes) {
                return true;
            }
            if (!evictStalledAccount(account, exceedsUserLimit)) {
                return false;
            }
        }
    }

    /** Evicts the account that has stalled longest, other than {@code account}, or returns false. */
    private boolean evictStalledAccount(Account account, boolean onlyOfSameUser) {
        long nowNanos = nanoClock.getAsLong();
        List<Account> stalled = evictableAccounts.stream()
                .takeWhile(each -> nowNanos - each.progressNanos >= STALL_NANOS)
                .filter(each -> !each.equals(account) && (!onlyOfSameUser || each.user.equals(account.user)))
                .filter(each -> nowNanos - each.progressNanos >= each.getStallTimeoutNanos())
                .limit(1)
                .toList();
        if (stalled.isEmpty()) {
            return false;
        }
        Account victim = stalled.getFirst();
        warning.logWarning("Closing a stalled connection of {}, because memory for clients is short", victim.user);
        victim.close();
        victim.evictor.run();
        return true;
    }

    /** The bytes that one connection holds for one purpose. One thread at a time may use it. */
    public final class Account {
        private final String user;
        private final Runnable evictor;
        private volatile long chargedBytes;
        private long startNanos;
        private long progressNanos;
        private long bytesSinceProgress;
        private boolean isEvictable = true;
        private boolean isClosed;

        private Account(String user, Runnable evictor) {
            this.user = user;
            this.evictor = evictor;
        }

        /** Sets the account's size, or returns false and changes nothing. Shrinking always succeeds. */
        public boolean tryResize(long byteCount) {
            long charge = byteCount - byteCount % UNIT_BYTES;
            if (charge == chargedBytes) {
                return true;
            }
            synchronized (MemoryBudget.this) {
                boolean fits = charge < chargedBytes || (!isClosed && ensureCapacity(this, charge));
                if (fits) {
                    setCharge(charge);
                }
                return fits;
            }
        }

        /** Records bytes that the connection already holds, and returns whether they are within the budget. */
        public boolean forceResize(long byteCount) {
            long charge = byteCount - byteCount % UNIT_BYTES;
            if (charge == 0) {
                return tryResize(0);
            }
            synchronized (MemoryBudget.this) {
                if (isClosed) {
                    return false;
                }
                setCharge(charge);
                return ensureCapacity(this, charge);
            }
        }

        /**
         * Returns whether the user may start work that adds large responses, after evicting stalled accounts if necessary:
         * its own, or any if it holds nothing.
         * It may while it holds fewer bytes than are free, so each user leaves about half of the rest to the next.
         */
        public boolean ensureFairShare() {
            synchronized (MemoryBudget.this) {
                while (bytesByUser.getOrDefault(user, 0L) >= maxBytes - usedBytes) {
                    if (!evictStalledAccount(this, bytesByUser.containsKey(user))) {
                        return false;
                    }
                }
                return true;
            }
        }

        /** Grows the account by {@code byteCount} for work that has not started, if its user is within its fair share. */
        boolean tryReserve(long byteCount) {
            synchronized (MemoryBudget.this) {
                return byteCount == 0 || (ensureFairShare() && tryResize(chargedBytes + byteCount));
            }
        }

        String getUser() {
            return user;
        }

        /** Counts bytes that the connection has received or sent as progress. */
        public void recordTransfer(long byteCount) {
            bytesSinceProgress += byteCount;
            if (chargedBytes > 0 && bytesSinceProgress >= PROGRESS_BYTES) {
                bytesSinceProgress = 0;
                synchronized (MemoryBudget.this) {
                    markProgress();
                }
            }
        }

        /** An account is not evictable while it waits for the node, since closing its connection would free nothing. */
        public void setEvictable(boolean isEvictable) {
            // Other threads read the field only of an account that holds bytes.
            this.isEvictable = isEvictable;
            if (chargedBytes > 0) {
                synchronized (MemoryBudget.this) {
                    markStart();
                }
            }
        }

        /** Releases the bytes and refuses any further ones. */
        public void close() {
            synchronized (MemoryBudget.this) {
                isClosed = true;
                setCharge(0);
            }
        }

        private void setCharge(long charge) {
            long addedBytes = charge - chargedBytes;
            boolean wasEmpty = chargedBytes == 0;
            usedBytes += addedBytes;
            bytesByUser.merge(user, addedBytes, Long::sum);
            bytesByUser.remove(user, 0L);
            chargedBytes = charge;
            if (wasEmpty || charge == 0) {
                markStart();
            }
        }

        private long getStallTimeoutNanos() {
            return Math.min(MAX_STALL_NANOS, STALL_NANOS + STALL_GROWTH_FACTOR * (progressNanos - startNanos));
        }

        private void markStart() {
            markProgress();
            startNanos = progressNanos;
        }

        private void markProgress() {
            progressNanos = nanoClock.getAsLong();
            evictableAccounts.remove(this);
            if (chargedBytes > 0 && isEvictable) {
                evictableAccounts.add(this);
            }
        }
    }
}
