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
 * bytes. A user who asks for more than it reads therefore delays only itself. Thread-safe.
 */
public final class TransferQueue {
    /** With two, one request is on the wire while the shard executes the other. */
    static final int MAX_RUNNING_PER_USER = 2;

    /** How often the first waiting request of a user asks for memory. */
    static final long RETRY_MILLIS = 10;

    private static final class User {
        final SequencedSet<Transfer> waitingTransfers = new LinkedHashSet<>();
        int runningCount;
    }

    private final Map<String, User> usersByName = new HashMap<>();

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
        Transfer transfer = addTransfer(channel, account, byteCount);
        Future<?> timeout =
                channel.eventLoop().schedule(transfer::cancelTransfer, timeoutMillis, TimeUnit.MILLISECONDS);
        transfer.tryStart();
        return transfer.admission.thenCompose(_ -> request.get()).whenComplete((_, _) -> {
            timeout.cancel(false);
            transfer.removeTransfer();
        });
    }

    private synchronized Transfer addTransfer(Channel channel, MemoryBudget.Account account, long byteCount) {
        User user = usersByName.computeIfAbsent(account.getUser(), _ -> new User());
        Transfer transfer = new Transfer(user, channel, account, byteCount);
        user.waitingTransfers.add(transfer);
        return transfer;
    }

    private final class Transfer {
        private final User user;
        private final Channel channel;
        private final MemoryBudget.Account account;
        private final long byteCount;
        private final CompletableFuture<Void> admission = new CompletableFuture<>();
        private boolean isRetryScheduled;

        Transfer(User user, Channel channel, MemoryBudget.Account account, long byteCount) {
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
                user.runningCount -= user.waitingTransfers.remove(this) ? 0 : 1;
                if (user.runningCount == 0 && user.waitingTransfers.isEmpty()) {
                    usersByName.remove(account.getUser());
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
                return user.runningCount < MAX_RUNNING_PER_USER && equals(user.waitingTransfers.getFirst());
            }
        }

        private void markRunning() {
            synchronized (TransferQueue.this) {
                user.waitingTransfers.remove(this);
                user.runningCount++;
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
