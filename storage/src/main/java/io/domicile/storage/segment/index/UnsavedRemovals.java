package io.domicile.storage.segment.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The removed ranges that no checkpoint has covered yet, in the order of their removal. */
public final class UnsavedRemovals {
    /** The removals of one checkpoint. */
    public record Batch(List<DigestRange> ranges, int customerCount) {}

    private record Removal(DigestRange range, int customerCount) {}

    private final Queue<Removal> removals = new ArrayDeque<>();
    private long addedCount;

    public void addRemoval(DigestRange range, int customerCount) {
        removals.add(new Removal(range, customerCount));
        addedCount++;
    }

    public long getAddedCount() {
        return addedCount;
    }

    /** Takes the removals that preceded the call of {@link #getAddedCount} that returned {@code markedCount}. */
    public Batch takeRemovals(long markedCount) {
        List<DigestRange> ranges = new ArrayList<>();
        int customerCount = 0;
        while (addedCount - removals.size() < markedCount) {
            Removal removal = removals.remove();
            ranges.add(removal.range);
            customerCount += removal.customerCount;
        }
        return new Batch(ranges, customerCount);
    }
}
