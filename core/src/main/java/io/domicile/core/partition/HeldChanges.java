package io.domicile.core.partition;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** The committed changes of a partition that cannot be applied yet. */
final class HeldChanges {
    record Held(Change change, int home, long index, long heldAtMillis) {
        /** Returns the sequence number of the state to which the change applies. */
        long getPreviousSequence() {
            return change.getHeader().getSequence() - change.getSequenceOffset() - change.getLostChangeCount() - 1;
        }
    }

    /** A recovery logs a sequence number in several logs. A change that can be applied precedes its scrubbed twins. */
    private static final Comparator<Held> ORDER = Comparator.<Held>comparingLong(
                    held -> held.change().getHeader().getSequence())
            .thenComparing(held -> held.change().getScrubbed())
            .thenComparingInt(Held::home)
            .thenComparingLong(Held::index);

    private final Map<Digest, TreeSet<Held>> changesBySequence = new LinkedHashMap<>();
    private final List<TreeSet<Long>> indexesByHome = List.of(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());

    /** Returns the held changes of each customer, in sequence order. */
    Map<Digest, ? extends SequencedCollection<Held>> getAll() {
        return changesBySequence;
    }

    boolean contains(Digest digest) {
        return !changesBySequence.isEmpty() && changesBySequence.containsKey(digest);
    }

    /** Returns the lowest held index of a group's log, or {@link Long#MAX_VALUE}. */
    long getFirstIndex(int home) {
        return indexesByHome.get(home).isEmpty()
                ? Long.MAX_VALUE
                : indexesByHome.get(home).first();
    }

    void add(Digest digest, Change change, int home, long index, long nowMillis) {
        changesBySequence
                .computeIfAbsent(digest, _ -> new TreeSet<>(ORDER))
                .add(new Held(change, home, index, nowMillis));
        indexesByHome.get(home).add(index);
    }

    /** Removes the customer's changes in sequence order for as long as {@code consumer} accepts them. */
    void drain(Digest digest, Predicate<Held> consumer) {
        TreeSet<Held> changes = changesBySequence.getOrDefault(digest, new TreeSet<>(ORDER));
        while (!changes.isEmpty() && consumer.test(changes.first())) {
            Held held = changes.removeFirst();
            indexesByHome.get(held.home()).remove(held.index());
        }
        if (changes.isEmpty()) {
            changesBySequence.remove(digest);
        }
    }

    /**
     * Visits each customer held since {@code beforeMillis}, or by a scrubbed change since {@code scrubbedBeforeMillis},
     * with the sequence number that would release it.
     */
    void forEachGap(long beforeMillis, long scrubbedBeforeMillis, ObjLongConsumer<Digest> visitor) {
        changesBySequence.forEach((digest, changes) -> {
            Held first = changes.first();
            if (first.heldAtMillis() <= (first.change().getScrubbed() ? scrubbedBeforeMillis : beforeMillis)) {
                visitor.accept(
                        digest,
                        first.change().getScrubbed()
                                ? first.change().getHeader().getSequence()
                                : first.getPreviousSequence());
            }
        });
    }
}
