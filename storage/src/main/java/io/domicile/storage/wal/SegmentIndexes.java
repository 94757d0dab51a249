package io.domicile.storage.wal;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The indexes of the segments that are not all zero, by segment offset. The segment that commits are overwriting is in
 * both maps. An index lists only what was written since the log was opened.
 *
 * @param current for blocks that were written at their present offset; the commit thread adds to it
 * @param stale for blocks that were written before their segment was recycled; only the maintenance thread uses it
 */
record SegmentIndexes(NavigableMap<Long, OwnerIndex> current, NavigableMap<Long, OwnerIndex> stale) {
    SegmentIndexes(Iterable<Long> staleSegmentOffsets) {
        this(new ConcurrentSkipListMap<>(), new TreeMap<>());
        staleSegmentOffsets.forEach(offset -> stale.put(offset, new OwnerIndex()));
    }
}
