package io.domicile.core.replica;

import java.util.ArrayDeque;

/**
 * The groups whose committed entries wait to be applied together. A message commits about one entry, so only a batch
 * across groups can overlap the cache misses of applying.
 */
final class ApplyQueue {
    private final EntryPrefetcher prefetcher;
    private final ArrayDeque<QueuedGroup> groups = new ArrayDeque<>();
    private long entryCount;

    ApplyQueue(EntryPrefetcher prefetcher) {
        this.prefetcher = prefetcher;
    }

    boolean hasFullBatch() {
        return entryCount >= EntryPrefetcher.BATCH_ENTRY_COUNT;
    }

    /** Adds the entries that {@code group} has just committed. A group may be added several times. */
    void addEntries(QueuedGroup group, long newEntryCount) {
        if (!group.equals(groups.peekLast())) {
            groups.add(group);
        }
        entryCount += newEntryCount;
    }

    /** Returns false if the queue was empty. */
    boolean applyEntries() {
        if (groups.isEmpty()) {
            return false;
        }
        for (QueuedGroup group : groups) {
            group.announceDeferredEntries();
        }
        prefetcher.prefetchEntries();
        entryCount = 0;
        while (!groups.isEmpty()) {
            groups.remove().applyDeferredEntries();
        }
        return true;
    }
}
