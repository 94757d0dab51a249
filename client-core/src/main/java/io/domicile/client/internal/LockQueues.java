package io.domicile.client.internal;

import io.domicile.protocol.Digest;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many transactions of one client compete for a customer's lock. At the node, a long queue for one lock would outlast
 * the timeouts of the other locks that its transactions hold. A transaction joins all its queues at once, so it waits only for
 * older ones.
 */
final class LockQueues<T> {
    /** With one, a transaction that waits for its decider would block all others of its customers. */
    static final int SLOTS_PER_CUSTOMER = 2;

    private static final class Queue<T> {
        int occupiedSlotCount;

        @Nullable
        ArrayDeque<Waiter<T>> waiters;
    }

    private static final class Waiter<T> {
        final T transaction;
        int missingSlotCount;

        Waiter(T transaction) {
            this.transaction = transaction;
        }
    }

    private final Map<Digest, Queue<T>> queues = new HashMap<>();

    /** Returns whether {@code transaction} has got its slots of {@code customers}. Otherwise it waits for the rest. */
    boolean acquireSlots(List<Digest> customers, T transaction) {
        Waiter<T> waiter = new Waiter<>(transaction);
        for (Digest customer : listSlots(customers)) {
            Queue<T> queue = queues.computeIfAbsent(customer, digest -> new Queue<>());
            if (queue.occupiedSlotCount < SLOTS_PER_CUSTOMER) {
                queue.occupiedSlotCount++;
            } else {
                queue.waiters = queue.waiters != null ? queue.waiters : new ArrayDeque<>();
                queue.waiters.add(waiter);
                waiter.missingSlotCount++;
            }
        }
        return waiter.missingSlotCount == 0;
    }

    /** Frees one transaction's slots of {@code customers}, and passes the transactions that now have all theirs to {@code listener}. */
    void releaseSlots(List<Digest> customers, Consumer<T> listener) {
        for (Digest customer : listSlots(customers)) {
            Queue<T> queue = Objects.requireNonNull(queues.get(customer));
            Waiter<T> next = queue.waiters == null ? null : queue.waiters.poll();
            if (next == null && --queue.occupiedSlotCount == 0) {
                queues.remove(customer);
            } else if (next != null && --next.missingSlotCount == 0) {
                listener.accept(next.transaction);
            }
        }
    }

    /** Returns the number of waiting transactions in the longest queue of {@code customers}. */
    int countWaiters(List<Digest> customers) {
        int count = 0;
        for (Digest customer : customers) {
            Queue<T> queue = queues.get(customer);
            count = queue == null || queue.waiters == null ? count : Math.max(count, queue.waiters.size());
        }
        return count;
    }

    /** A transaction with several locks takes all slots of each, since in a conflict it would abort instead of waiting. */
    private static List<Digest> listSlots(List<Digest> customers) {
        return customers.size() <= 1
                ? customers
                : Collections.nCopies(SLOTS_PER_CUSTOMER, customers).stream()
                        .flatMap(List::stream)
                        .toList();
    }
}
