package io.domicile.storage.schedule;

import io.domicile.protocol.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Schedules the steps of deferred erasures round-robin, so that a large one delays the others by one step each. */
public final class ErasureQueue<T> {
    private record Entry<T>(T erasure, Set<Digest> owners, List<Runnable> waiters) {}

    private final Queue<Entry<T>> entries = new ArrayDeque<>();

    public void addErasure(T erasure, Set<Digest> owners, Runnable onErased) {
        entries.add(new Entry<>(erasure, owners, new ArrayList<>(List.of(onErased))));
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns the erasure of the next step. It stays the same until {@link #finishStep}. */
    public T getNextErasure() {
        return entries.element().erasure;
    }

    public void finishStep(boolean isErasureComplete) {
        Entry<T> entry = entries.remove();
        if (isErasureComplete) {
            entry.waiters.forEach(Runnable::run);
        } else {
            entries.add(entry);
        }
    }

    /** Runs {@code onErased} once all present erasures of {@code owner} are complete. */
    public void runAfterErasures(Digest owner, Runnable onErased) {
        AtomicInteger pendingCount = new AtomicInteger(1);
        Runnable countCompletion = () -> {
            if (pendingCount.decrementAndGet() == 0) {
                onErased.run();
            }
        };
        for (Entry<T> entry : entries) {
            if (entry.owners.contains(owner)) {
                pendingCount.incrementAndGet();
                entry.waiters.add(countCompletion);
            }
        }
        countCompletion.run();
    }
}
