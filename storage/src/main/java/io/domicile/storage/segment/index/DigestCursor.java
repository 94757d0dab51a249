package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * Iterates over the digests of all index entries in some ranges. The index may change between calls. An entry that is added
 * or deleted meanwhile may or may not appear.
 */
public final class DigestCursor implements Iterator<Digest> {
    private static final int BATCH_SIZE = 128;

    private final CustomerIndex index;
    private final Deque<DigestRange> ranges;
    private final Deque<Digest> batch = new ArrayDeque<>();

    public DigestCursor(CustomerIndex index, Collection<DigestRange> ranges) {
        this.index = index;
        this.ranges = new ArrayDeque<>(ranges);
    }

    @Override
    public boolean hasNext() {
        while (batch.isEmpty() && !ranges.isEmpty()) {
            DigestRange range = ranges.remove();
            batch.addAll(index.listDigests(range, BATCH_SIZE));
            if (batch.size() == BATCH_SIZE && !batch.getLast().equals(range.last())) {
                ranges.addFirst(new DigestRange(batch.getLast().getSuccessor(), range.last()));
            }
        }
        return !batch.isEmpty();
    }

    @Override
    public Digest next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return batch.remove();
    }
}
