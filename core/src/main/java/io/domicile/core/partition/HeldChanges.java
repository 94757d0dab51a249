package io.domicile.core.partition;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** The committed changes of a partition that cannot be applied yet. */
final class HeldChanges {
    private record Held(Change change, int home, long index, long heldAtMillis) {}

    private final Map<Digest, TreeMap<Long, Held>> changesBySequence = new LinkedHashMap<>();
    private final List<TreeSet<Long>> indexesByHome = List.of(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());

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
                .computeIfAbsent(digest, _ -> new TreeMap<>())
                .put(change.getHeader().getSequence(), new Held(change, home, index, nowMillis));
        indexesByHome.get(home).add(index);
    }

    /** Removes the customer's changes in sequence order for as long as {@code consumer} accepts them. */
    void drain(Digest digest, Predicate<Change> consumer) {
        TreeMap<Long, Held> changes = changesBySequence.getOrDefault(digest, new TreeMap<>());
        while (!changes.isEmpty()
                && consumer.test(changes.firstEntry().getValue().change())) {
            Held held = changes.pollFirstEntry().getValue();
            indexesByHome.get(held.home()).remove(held.index());
        }
        if (changes.isEmpty()) {
            changesBySequence.remove(digest);
        }
    }

    /** Visits each customer held since {@code beforeMillis}, with the sequence number that would release it. */
    void forEachGap(long beforeMillis, ObjLongConsumer<Digest> visitor) {
        changesBySequence.forEach((digest, changes) -> {
            Held first = changes.firstEntry().getValue();
            if (first.heldAtMillis() <= beforeMillis) {
                visitor.accept(digest, changes.firstKey() - (first.change().getScrubbed() ? 0 : 1));
            }
        });
    }
}
