package io.domicile.core.state;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** The committed changes of a partition that cannot be applied yet. */
public final class HeldChanges {
    record Held(Change change, int home, long index, long heldAtMillis) {
        Digest getDigest() {
            return new Digest(change.getDigestHigh(), change.getDigestLow());
        }

        long getSequence() {
            return change.getHeader().getSequence();
        }

        int estimateBytes() {
            return Math.max(change.getSerializedSize(), MIN_CHANGE_BYTES);
        }

        /** Returns the sequence number of the state to which the change applies. */
        long getPreviousSequence() {
            return change.getHeader().getSequence() - change.getSequenceOffset() - change.getLostChangeCount() - 1;
        }
    }

    /** About the memory of a change without contents. */
    private static final int MIN_CHANGE_BYTES = 256;

    private static final int STEP_CUSTOMER_COUNT = 256;

    /** A recovery logs a sequence number in several logs. A change that can be applied precedes its scrubbed twins. */
    private static final Comparator<Held> ORDER = Comparator.<Held>comparingLong(
                    held -> held.change().getHeader().getSequence())
            .thenComparing(held -> held.change().getScrubbed())
            .thenComparingInt(Held::home)
            .thenComparingLong(Held::index);

    private final TreeMap<Digest, TreeSet<Held>> changesBySequence = new TreeMap<>();
    private final List<TreeMap<Long, Held>> indexesByHome = List.of(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());

    /** The changes that are not in {@link #indexesByHome}. See {@link DetachedChanges}. */
    private final TreeSet<Held> detachedChanges =
            new TreeSet<>(Comparator.comparing(Held::getDigest).thenComparing(ORDER));

    private final long[] detachedBytesByHome = new long[Topology.REGION_COUNT];
    private Digest nextGapDigest = Digest.MIN;
    private int scrubbedCount;

    static Change createMarker(Digest digest, long sequence) {
        return Change.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setHeader(CustomerHeader.newBuilder().setSequence(sequence))
                .setScrubbed(true)
                .build();
    }

    /** Returns the held changes of each customer, in sequence order. */
    public Map<Digest, ? extends SequencedCollection<Held>> getAll() {
        return changesBySequence;
    }

    public boolean contains(Digest digest) {
        return !changesBySequence.isEmpty() && changesBySequence.containsKey(digest);
    }

    /** Returns whether any held change is scrubbed or a marker, so that only a copy or a tombstone can release it. */
    public boolean hasScrubbedChanges() {
        return scrubbedCount > 0;
    }

    /** Returns the lowest held index of a group's log that is not detached, or {@link Long#MAX_VALUE}. */
    public long getFirstIndex(int home) {
        return indexesByHome.get(home).isEmpty()
                ? Long.MAX_VALUE
                : indexesByHome.get(home).firstKey();
    }

    /** The change is detached at once if another one of its customer is. */
    void add(Digest digest, Change change, int home, long index, long nowMillis) {
        Held held = new Held(change, home, index, nowMillis);
        SortedSet<Held> following = getDetachedAfter(digest, 0);
        if (!following.isEmpty() && following.first().getDigest().equals(digest)) {
            addDetached(held);
        } else {
            addToCustomer(held);
            indexesByHome.get(home).put(index, held);
        }
    }

    /** Returns false if {@code held} is detached already. */
    boolean addDetached(Held held) {
        addToCustomer(held);
        boolean isNew = detachedChanges.add(held);
        detachedBytesByHome[held.home()] += isNew ? held.estimateBytes() : 0;
        return isNew;
    }

    void detachChanges(int home, long throughIndex) {
        Map<Long, Held> changes = indexesByHome.get(home).headMap(throughIndex, true);
        changes.values().forEach(this::addDetached);
        changes.clear();
    }

    /** Returns the detached changes in the order of digest and sequence number. */
    SortedSet<Held> getDetached() {
        return detachedChanges;
    }

    SortedSet<Held> getDetachedAfter(Digest digest, long sequence) {
        return detachedChanges.isEmpty()
                ? detachedChanges
                : detachedChanges.tailSet(new Held(createMarker(digest, sequence), Topology.REGION_COUNT, 0, 0));
    }

    long getDetachedBytes(int home) {
        return detachedBytesByHome[home];
    }

    private void addToCustomer(Held held) {
        boolean isNew = changesBySequence
                .computeIfAbsent(held.getDigest(), _ -> new TreeSet<>(ORDER))
                .add(held);
        scrubbedCount += isNew && held.change().getScrubbed() ? 1 : 0;
    }

    /** Removes the customer's changes in sequence order for as long as {@code consumer} accepts them. */
    void drain(Digest digest, Predicate<Held> consumer) {
        TreeSet<Held> changes = changesBySequence.getOrDefault(digest, new TreeSet<>(ORDER));
        while (!changes.isEmpty() && consumer.test(changes.first())) {
            Held held = changes.removeFirst();
            scrubbedCount -= held.change().getScrubbed() ? 1 : 0;
            if (detachedChanges.remove(held)) {
                detachedBytesByHome[held.home()] -= held.estimateBytes();
            } else {
                indexesByHome.get(held.home()).remove(held.index());
            }
        }
        if (changes.isEmpty()) {
            changesBySequence.remove(digest);
        }
    }

    /**
     * Visits each customer held since {@code beforeMillis}, or by a scrubbed change since {@code scrubbedBeforeMillis},
     * with the sequence number that would release it. Of many customers, each call covers the next few.
     */
    public void visitNextGaps(long beforeMillis, long scrubbedBeforeMillis, ObjLongConsumer<Digest> visitor) {
        var customers = changesBySequence.tailMap(nextGapDigest).entrySet().iterator();
        for (int count = 0; count < STEP_CUSTOMER_COUNT && customers.hasNext(); count++) {
            var customer = customers.next();
            Held first = customer.getValue().first();
            boolean isScrubbed = first.change().getScrubbed();
            if (first.heldAtMillis() <= (isScrubbed ? scrubbedBeforeMillis : beforeMillis)) {
                visitor.accept(customer.getKey(), isScrubbed ? first.getSequence() : first.getPreviousSequence());
            }
        }
        nextGapDigest = customers.hasNext() ? customers.next().getKey() : Digest.MIN;
    }
}
