package io.domicile.server.limits;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Starts the large requests of each user in order, a few at a time, and only once the {@link MemoryBudget} has reserved their
 * bytes. A user who asks for more than it reads therefore delays only itself. Its medium requests have a separate queue,
 * which limits their total size. Thread-safe.
 */
public final class TransferQueue {
    /** With two, one request is on the wire while the shard executes the other. */
    static final int MAX_RUNNING_PER_USER = 2;

    /** Bounds the work that one user's medium requests queue ahead of other users. */
    static final long MAX_RUNNING_BYTES = 2 << 20;

    /** A medium request that runs longer probably waits for an unavailable shard, and must not block requests for others. */
    static final long MAX_CHARGE_MILLIS = 50;

    /** How often the first waiting request of a user asks for memory. */
    static final long RETRY_MILLIS = 10;

    private static final class User {
        final SequencedSet<Transfer> waitingTransfers = new LinkedHashSet<>();
        long runningBytes;
    }

    private record QueueKey(String user, boolean isLarge) {}

    private final Map<QueueKey, User> usersByKey = new HashMap<>();
    private final Map<String, ResultSizeEstimate> estimatesByUser = new HashMap<>();

    /** Returns the estimate that all connections of the user of {@code account} share. */
    public synchronized ResultSizeEstimate getResultSizeEstimate(MemoryBudget.Account account) {
        return estimatesByUser.computeIfAbsent(account.getUser(), _ -> new ResultSizeEstimate());
    }

    /**
     * Runs {@code request} on the event loop of {@code channel}, which must be the calling thread, once {@code account} has
     * {@code byteCount} bytes. The result fails with a {@link TimeoutException}, and the request never runs, if that takes
     * {@code timeoutMillis} or the channel closes first.
     */
    public <T> CompletableFuture<T> runTransfer(
            Channel channel,
            MemoryBudget.Account account,
            long byteCount,
            long timeoutMillis,
            Supplier<CompletableFuture<T>> request) {
        QueueKey key = new QueueKey(account.getUser(), true);
        return runQueuedTransfer(
                addTransfer(key, channel, account, byteCount, MAX_RUNNING_BYTES / MAX_RUNNING_PER_USER),
                timeoutMillis,
                request);
    }

    /** Like {@link #runTransfer}, for a request that reserves no memory and transfers about {@code estimatedBytes}. */
    public <T> CompletableFuture<T> runMediumTransfer(
            Channel channel,
            MemoryBudget.Account account,
            long estimatedBytes,
            long timeoutMillis,
            Supplier<CompletableFuture<T>> request) {
        QueueKey key = new QueueKey(account.getUser(), false);
        Transfer transfer = addTransfer(key, channel, account, 0, estimatedBytes);
        return runQueuedTransfer(transfer, timeoutMillis, () -> {
            Future<?> expiry =
                    channel.eventLoop().schedule(transfer::removeTransfer, MAX_CHARGE_MILLIS, TimeUnit.MILLISECONDS);
            return request.get().whenComplete((_, _) -> expiry.cancel(false));
        });
    }

    private static <T> CompletableFuture<T> runQueuedTransfer(
            Transfer transfer, long timeoutMillis, Supplier<CompletableFuture<T>> request) {
        Future<?> timeout =
                transfer.channel.eventLoop().schedule(transfer::cancelTransfer, timeoutMillis, TimeUnit.MILLISECONDS);
        transfer.tryStart();
        return transfer.admission.thenCompose(_ -> request.get()).whenComplete((_, _) -> {
            timeout.cancel(false);
            transfer.removeTransfer();
        });
    }

    private synchronized Transfer addTransfer(
            QueueKey key, Channel channel, MemoryBudget.Account account, long byteCount, long chargedBytes) {
        User user = usersByKey.computeIfAbsent(key, _ -> new User());
        Transfer transfer = new Transfer(key, user, channel, account, byteCount, chargedBytes);
        user.waitingTransfers.add(transfer);
        return transfer;
    }

    private final class Transfer {
        private final QueueKey key;
        private final User user;
        private final Channel channel;
        private final MemoryBudget.Account account;
        private final long byteCount;
        private final long chargedBytes;
        private final CompletableFuture<Void> admission = new CompletableFuture<>();
        private boolean isRetryScheduled;
        private boolean isRemoved;

        Transfer(
                QueueKey key,
                User user,
                Channel channel,
                MemoryBudget.Account account,
                long byteCount,
                long chargedBytes) {
            this.key = key;
            this.chargedBytes = chargedBytes;
            this.user = user;
            this.channel = channel;
            this.account = account;
            this.byteCount = byteCount;
        }

        void tryStart() {
            if (!channel.isActive()) {
                cancelTransfer();
            } else if (!admission.isDone() && isNext()) {
                if (account.tryReserve(byteCount)) {
                    markRunning();
                    admission.complete(null);
                } else {
                    scheduleRetry();
                }
            }
        }

        void cancelTransfer() {
            admission.completeExceptionally(new TimeoutException());
        }

        void removeTransfer() {
            synchronized (TransferQueue.this) {
                if (isRemoved) {
                    return;
                }
                isRemoved = true;
                user.runningBytes -= user.waitingTransfers.remove(this) ? 0 : chargedBytes;
                if (user.runningBytes == 0 && user.waitingTransfers.isEmpty()) {
                    usersByKey.remove(key);
                }
                wakeNextTransfer();
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored") // The task cannot fail.
        private void scheduleRetry() {
            if (!isRetryScheduled) {
                isRetryScheduled = true;
                channel.eventLoop().schedule(this::retryStart, RETRY_MILLIS, TimeUnit.MILLISECONDS);
            }
        }

        private void retryStart() {
            isRetryScheduled = false;
            tryStart();
        }

        private boolean isNext() {
            synchronized (TransferQueue.this) {
                return user.runningBytes < MAX_RUNNING_BYTES && equals(user.waitingTransfers.getFirst());
            }
        }

        private void markRunning() {
            synchronized (TransferQueue.this) {
                user.waitingTransfers.remove(this);
                user.runningBytes += chargedBytes;
                wakeNextTransfer();
            }
        }

        private void wakeNextTransfer() {
            if (!user.waitingTransfers.isEmpty()) {
                Transfer next = user.waitingTransfers.getFirst();
                next.channel.eventLoop().execute(next::tryStart);
            }
        }
    }
}
