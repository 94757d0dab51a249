package io.domicile.storage.segment.table;

import static io.domicile.storage.segment.table.Entries.NONE;
import static io.domicile.storage.segment.table.Entries.REMOVED;
import static io.domicile.storage.segment.table.Entries.VISIBLE;

import io.domicile.protocol.Digest;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/**
 * An ordered hash table of {@link Entries}. Digests are uniform, so their leading bits are the hash, and each bucket is a sorted
 * chain of about one entry. It grows by splitting one node of its {@link Directory}.
 *
 * <p>Resizing or deleting an entry may move others, so a caller keeps a reference only if it follows {@link MoveListener}.
 */
public final class DigestTable {
    /** Learns the new reference of each entry that moves. */
    public interface MoveListener {
        void onEntryMoved(int entry);
    }

    private final class EntryRelinker implements BlockPool.Relinker {
        @Override
        public void prefetchLinks(IntList movedEntries) {
            prefetchEntries(
                    movedEntries.intStream().mapToLong(entries::getDigestHigh).toArray(), movedEntries.size());
        }

        @Override
        public void relinkBlock(int oldEntry, int newEntry) {
            memory.putInt(findLinkTo(oldEntry), newEntry);
            lastEntry = lastEntry == oldEntry ? newEntry : lastEntry;
            listener.onEntryMoved(newEntry);
        }
    }

    /** A longer chain means that the entries cover only a part of their node's prefix. */
    private static final int MAX_CHAIN_LENGTH = 8;

    private static final int SPARSE_BUCKETS_PER_ENTRY = 3;

    private final PageMemory memory;
    private final Directory directory;
    private final Entries entries;
    private final MoveListener listener;
    private final ChainPrefetcher prefetcher;
    private final IntArrayList splitEntries = new IntArrayList();
    private int entryCount;
    private int visibleCount;

    /** A visible entry or {@link Entries#NONE}. The calls of one request look up the same customer. */
    private int lastEntry;

    private long lastHigh;
    private long lastLow;

    public DigestTable(PageMemory memory, MoveListener listener) {
        this.memory = memory;
        this.listener = listener;
        directory = new Directory(memory);
        entries = new Entries(memory, new EntryRelinker());
        prefetcher = new ChainPrefetcher(memory, directory, entries);
    }

    public Entries getEntries() {
        return entries;
    }

    public int getEntryCount() {
        return entryCount;
    }

    public int getVisibleCount() {
        return visibleCount;
    }

    /** Returns the mean length of the nodes' prefixes, or 0 if most buckets are empty, as after many removals. */
    public int getTypicalDepth() {
        return entryCount < (long) directory.getNodeCount() * directory.getBucketCount() / SPARSE_BUCKETS_PER_ENTRY
                ? 0
                : directory.getMeanDepth();
    }

    /** Gives the prefixes of an empty table this length, which saves the splits up to it. */
    public void setInitialDepth(int depth) {
        directory.setInitialDepth(depth);
    }

    /** Returns the entry with the digest, or {@link Entries#NONE}. */
    public int findEntry(long digestHigh, long digestLow) {
        return isLastEntry(digestHigh, digestLow)
                ? lastEntry
                : entries.searchChain(getFirstEntry(digestHigh), digestHigh, digestLow);
    }

    public int findVisibleEntry(long digestHigh, long digestLow) {
        if (!isLastEntry(digestHigh, digestLow)) {
            int entry = findEntry(digestHigh, digestLow);
            lastEntry =
                    entry != NONE && entries.hasFlag(entry, VISIBLE) && !directory.isRemoved(digestHigh) ? entry : NONE;
            lastHigh = digestHigh;
            lastLow = digestLow;
        }
        return lastEntry;
    }

    /** Returns the first entry whose digest has this high half, or {@link Entries#NONE}. */
    public int guessEntry(long digestHigh) {
        int entry = getFirstEntry(digestHigh);
        while (entry != NONE && entries.getDigestHigh(entry) != digestHigh) {
            entry = entries.getNext(entry);
        }
        return entry;
    }

    /** Adds an invisible entry with an undefined payload, for a digest that has none. No entry moves. */
    public int addEntry(long digestHigh, long digestLow, int payloadBytes) {
        return insertEntry(digestHigh, digestLow, payloadBytes, false);
    }

    /** Like {@link #addEntry} and {@link #showEntry}. */
    public int addVisibleEntry(long digestHigh, long digestLow, int payloadBytes) {
        return insertEntry(digestHigh, digestLow, payloadBytes, true);
    }

    private int insertEntry(long digestHigh, long digestLow, int payloadBytes, boolean isVisible) {
        flagRemovedEntries(digestHigh);
        long bucket = directory.findBucket(digestHigh);
        if (bucket == Directory.NO_ADDRESS) {
            // Digests are uniform, so a partition that arrives will be as dense as the others.
            directory.splitEmptyPrefix(digestHigh, getTypicalDepth());
            bucket = directory.findOrAddBucket(digestHigh);
        }
        int entry = entries.allocateEntry(digestHigh, digestLow, payloadBytes, isVisible ? VISIBLE : 0);
        long link = findLink(bucket, digestHigh, digestLow);
        memory.putInt(entries.getLinkAddress(entry), memory.getInt(link));
        memory.putInt(link, entry);
        entryCount++;
        visibleCount += isVisible ? 1 : 0;
        boolean isOverloaded = directory.addToCounts(digestHigh, 1, isVisible ? 1 : 0) > directory.getBucketCount()
                || measureChain(bucket) > MAX_CHAIN_LENGTH;
        if (isOverloaded && directory.canSplitPrefix(digestHigh, entryCount)) {
            splitNode(digestHigh);
        }
        return entry;
    }

    /** Deletes an invisible entry. */
    public void deleteEntry(int entry) {
        long digestHigh = entries.getDigestHigh(entry);
        memory.putInt(findLinkTo(entry), entries.getNext(entry));
        directory.addToCounts(digestHigh, -1, 0);
        entryCount--;
        if (directory.getEntryCount(digestHigh) == 0) {
            directory.removeNode(digestHigh);
        }
        entries.freeEntry(entry);
    }

    /** Shows an invisible entry, for which {@link #takeRemoval} would return false. */
    public void showEntry(int entry) {
        entries.setFlag(entry, VISIBLE, true);
        directory.addToCounts(entries.getDigestHigh(entry), 0, 1);
        visibleCount++;
    }

    /** Hides the entries from {@code first} to {@code last} inclusive. It visits only those of the first and the last node. */
    public void removeRange(Digest first, Digest last) {
        lastEntry = NONE;
        visitPrefixes(first.high(), last.high(), digestHigh -> {
            if (directory.isRemoved(digestHigh) || directory.getEntryCount(digestHigh) == 0) {
                return true;
            }
            if (digestHigh != first.high()
                    && Long.compareUnsigned(directory.getLastHigh(digestHigh), last.high()) < 0) {
                hideEntries(digestHigh, directory.getVisibleCount(digestHigh));
                directory.setRemoved(digestHigh, true);
                return true;
            }
            return visitNode(digestHigh, first, last, entry -> {
                hideEntries(digestHigh, entries.hasFlag(entry, VISIBLE) ? 1 : 0);
                flagRemoval(entry);
                return true;
            });
        });
    }

    /** Returns whether {@link #removeRange} has covered the entry since the last call. */
    public boolean takeRemoval(int entry) {
        if (entry == lastEntry) {
            return false;
        }
        flagRemovedEntries(entries.getDigestHigh(entry));
        boolean isRemoved = entries.hasFlag(entry, REMOVED);
        if (isRemoved) {
            entries.setFlag(entry, REMOVED, false);
        }
        return isRemoved;
    }

    /** Visits the entries from {@code first} to {@code last} inclusive until {@code visitor}, which changes none, returns false. */
    public void visitEntries(Digest first, Digest last, IntPredicate visitor) {
        visitPrefixes(first.high(), last.high(), digestHigh -> visitNode(digestHigh, first, last, visitor));
    }

    /** Like {@link #visitEntries}. It skips a node without visible entries as a whole. */
    public void visitVisibleEntries(Digest first, Digest last, IntPredicate visitor) {
        IntPredicate filter = entry -> !entries.hasFlag(entry, VISIBLE) || visitor.test(entry);
        if (visibleCount > 0) {
            visitPrefixes(
                    first.high(),
                    last.high(),
                    digestHigh ->
                            directory.getVisibleCount(digestHigh) == 0 || visitNode(digestHigh, first, last, filter));
        }
    }

    /** Loads the entries of the first {@code count} digests into the CPU cache. */
    public void prefetchEntries(long[] digestHighs, int count) {
        prefetcher.prefetchLookups(digestHighs, count);
    }

    private boolean isLastEntry(long digestHigh, long digestLow) {
        return lastEntry != NONE && lastHigh == digestHigh && lastLow == digestLow;
    }

    private int getFirstEntry(long digestHigh) {
        long bucket = directory.findBucket(digestHigh);
        return bucket == Directory.NO_ADDRESS ? NONE : memory.getInt(bucket);
    }

    private int measureChain(long bucket) {
        int length = 0;
        for (int entry = memory.getInt(bucket); entry != NONE; entry = entries.getNext(entry)) {
            length++;
        }
        return length;
    }

    /** Returns the address of the reference to the bucket's first entry whose digest is at least the given one. */
    private long findLink(long bucket, long digestHigh, long digestLow) {
        long link = bucket;
        for (int entry = memory.getInt(link);
                entry != NONE && entries.compareDigest(entry, digestHigh, digestLow) < 0;
                entry = memory.getInt(link)) {
            link = entries.getLinkAddress(entry);
        }
        return link;
    }

    private long findLinkTo(int entry) {
        long link = directory.findBucket(entries.getDigestHigh(entry));
        for (int other = memory.getInt(link); other != entry; other = memory.getInt(link)) {
            link = entries.getLinkAddress(other);
        }
        return link;
    }

    private void hideEntries(long digestHigh, int count) {
        directory.addToCounts(digestHigh, 0, -count);
        visibleCount -= count;
    }

    private void flagRemoval(int entry) {
        entries.setFlag(entry, VISIBLE, false);
        entries.setFlag(entry, REMOVED, true);
    }

    /** Transfers the removal of a whole node to its entries, so that they can change individually. */
    private void flagRemovedEntries(long digestHigh) {
        if (directory.isRemoved(digestHigh)) {
            directory.setRemoved(digestHigh, false);
            visitNode(directory.getFirstHigh(digestHigh), Digest.MIN, Digest.MAX, entry -> {
                flagRemoval(entry);
                return true;
            });
        }
    }

    /** Prepending the entries in descending order keeps each chain sorted. */
    private void splitNode(long digestHigh) {
        visitNode(directory.getFirstHigh(digestHigh), Digest.MIN, Digest.MAX, splitEntries::add);
        directory.splitPrefix(digestHigh);
        while (!splitEntries.isEmpty()) {
            int entry = splitEntries.popInt();
            long entryHigh = entries.getDigestHigh(entry);
            long bucket = directory.findOrAddBucket(entryHigh);
            memory.putInt(entries.getLinkAddress(entry), memory.getInt(bucket));
            memory.putInt(bucket, entry);
            directory.addToCounts(entryHigh, 1, entries.hasFlag(entry, VISIBLE) ? 1 : 0);
        }
    }

    /** Visits {@code firstHigh}, and the start of each later prefix up to {@code maxHigh}, until {@code visitor} returns false. */
    private void visitPrefixes(long firstHigh, long maxHigh, LongPredicate visitor) {
        long digestHigh = firstHigh;
        while (visitor.test(digestHigh) && Long.compareUnsigned(directory.getLastHigh(digestHigh), maxHigh) < 0) {
            digestHigh = directory.getLastHigh(digestHigh) + 1;
        }
    }

    /** Visits a node's entries in a range, from the bucket of {@code startHigh} on. Returns whether the next node may have more. */
    private boolean visitNode(long startHigh, Digest first, Digest last, IntPredicate visitor) {
        long firstBucket = directory.findBucket(startHigh);
        if (firstBucket == Directory.NO_ADDRESS) {
            return true;
        }
        long lastBucket = directory.findBucket(directory.getLastHigh(startHigh));
        for (long bucket = firstBucket; bucket <= lastBucket; bucket += Integer.BYTES) {
            if ((bucket - firstBucket) % (ChainPrefetcher.BATCH_SIZE * Integer.BYTES) == 0) {
                prefetcher.prefetchChains(bucket, lastBucket);
            }
            for (int entry = memory.getInt(bucket); entry != NONE; entry = entries.getNext(entry)) {
                if (entries.compareDigest(entry, last.high(), last.low()) > 0
                        || (entries.compareDigest(entry, first.high(), first.low()) >= 0 && !visitor.test(entry))) {
                    return false;
                }
            }
        }
        return true;
    }
}
