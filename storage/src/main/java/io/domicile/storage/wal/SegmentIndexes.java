package io.domicile.storage.wal;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The indexes of the segments that are not all zero, by segment offset. The segment that commits are overwriting is in
 * both maps.
 *
 * @param current for blocks that were written at their present offset; the commit thread adds to it
 * @param stale for blocks that were written before their segment was recycled; only the maintenance thread uses it
 */
record SegmentIndexes(NavigableMap<Long, OwnerIndex> current, NavigableMap<Long, OwnerIndex> stale) {
    SegmentIndexes() {
        this(new ConcurrentSkipListMap<>(), new TreeMap<>());
    }
}
