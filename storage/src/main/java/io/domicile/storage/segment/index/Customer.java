package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.memtable.ChangeRing;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.MergingCursor;
import io.domicile.storage.segment.table.Entries;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A loaded entry of the {@link CustomerIndex}. Its records are in three layers, from newest to oldest: {@link #pending},
 * {@link #flushing} and {@link #extents}. The {@link ChangeBuffer} completes the first two before a read.
 */
public final class Customer {
    public static final int MAX_PREFIX_TAG = 63;

    private static final int PRESENT = 1;
    private static final int DAMAGED = 1 << 1;
    private static final int EVER_REMOVED = 1 << 2;
    private static final int DELETED_RANGES = 1 << 3;
    private static final int CHANGE_QUEUED = 1 << 4;
    private static final int TAG_SHIFT = 8;
    private static final int UNSORTED_SHIFT = 14;

    public final long digestHigh;
    public final long digestLow;

    /** These three are copies from the header in the entry. */
    public long sequence;

    public int generation;

    /** See {@link HeaderCache}. */
    int attributes;

    /** The reference of the entry, or {@link Entries#NONE} once this object is unloaded. */
    int entry;

    boolean isUnloadQueued;

    /** The customer's newest node in the {@link ChangeRing}. Its list continues with nodes that were written already. */
    long lastChangePosition = ChangeRing.NO_POSITION;

    /** A Bloom filter of the keys of those nodes and of {@link #pending}. */
    long changedKeyFilter;

    public @Nullable Changes pending;

    /** The changes that the running step writes. */
    public @Nullable Changes flushing;

    /** The address of the newest descriptor, which lists {@link #extents}. */
    public long descriptor = Address.NONE;

    public long[] extents = Runs.EMPTY;

    /** Superseded extents whose bytes may still be on disk. While a step has the customer, only that step uses it. */
    public long[] deadExtents = Runs.EMPTY;

    /** The flags, the prefix tag and the unsorted bytes. Only the shard's thread writes it. */
    int flags;

    private long cacheEntries;
    private int pinCount;
    private float shadowedBytes;
    private float roundedFloorSequence;

    Customer(long digestHigh, long digestLow, int entry) {
        this.digestHigh = digestHigh;
        this.digestLow = digestLow;
        this.entry = entry;
    }

    /** Keeps the customer loaded until {@link CustomerIndex#removePin}. */
    public void addPin() {
        checkLoaded();
        pinCount++;
    }

    void removePin() {
        checkPinned();
        pinCount--;
    }

    boolean isPinned() {
        return pinCount > 0;
    }

    /** A step may call it, since the pin of its job precedes the step and outlasts it. */
    public void checkPinned() {
        if (!isPinned()) {
            throw new IllegalStateException("Customer " + getDigest() + " is not pinned");
        }
    }

    /** A change of an unloaded object would be lost. */
    void checkLoaded() {
        if (entry == Entries.NONE) {
            throw new IllegalStateException("Customer " + getDigest() + " is used after its unloading");
        }
    }

    /** Returns the length and the head of the list of the customer's entries in the record cache. */
    public long getCacheEntries() {
        return cacheEntries;
    }

    public void setCacheEntries(long cacheEntries) {
        checkLoaded();
        this.cacheEntries = cacheEntries;
    }

    public Digest getDigest() {
        return new Digest(digestHigh, digestLow);
    }

    /** False if the customer has no header: the entry then only tracks extents. */
    public boolean isPresent() {
        return (flags & PRESENT) != 0;
    }

    void setPresent(boolean value) {
        setBits(PRESENT, value ? PRESENT : 0);
    }

    public boolean isDamaged() {
        return (flags & DAMAGED) != 0;
    }

    void setDamaged(boolean value) {
        setBits(DAMAGED, value ? DAMAGED : 0);
    }

    /** Generations restart after a removal, so they do not tell which dead extents must be erased. */
    public boolean wasEverRemoved() {
        return (flags & EVER_REMOVED) != 0;
    }

    public void setEverRemoved(boolean value) {
        setBits(EVER_REMOVED, value ? EVER_REMOVED : 0);
    }

    /** Returns whether a removal or a new generation may have left extents that a purge must erase. */
    public boolean isFenced() {
        return isFenced(flags, generation);
    }

    static boolean isFenced(int flags, int generation) {
        return (flags & EVER_REMOVED) != 0 || generation != 0;
    }

    boolean hasDeletedRanges() {
        return (flags & DELETED_RANGES) != 0;
    }

    void setHasDeletedRanges(boolean value) {
        setBits(DELETED_RANGES, value ? DELETED_RANGES : 0);
    }

    boolean isChangeQueued() {
        return (flags & CHANGE_QUEUED) != 0;
    }

    void setChangeQueued(boolean value) {
        setBits(CHANGE_QUEUED, value ? CHANGE_QUEUED : 0);
    }

    /** Returns a value derived from the prefix whose newest records are cached, so that most keys need no lookup there. */
    public int getScannedPrefixTag() {
        return (flags >>> TAG_SHIFT) & MAX_PREFIX_TAG;
    }

    public void setScannedPrefixTag(int tag) {
        setBits(MAX_PREFIX_TAG << TAG_SHIFT, tag << TAG_SHIFT);
    }

    /** Returns the size of the nodes that are newer than {@link #pending}. */
    int getUnsortedBytes() {
        return flags >>> UNSORTED_SHIFT;
    }

    void setUnsortedBytes(int byteCount) {
        setBits(
                -1 << UNSORTED_SHIFT,
                Objects.checkIndex(byteCount, 1 << (Integer.SIZE - UNSORTED_SHIFT)) << UNSORTED_SHIFT);
    }

    /** Returns the approximate size of the oldest run's records that are known to be shadowed. Only steps use it. */
    public long getShadowedBytes() {
        return (long) shadowedBytes;
    }

    public void setShadowedBytes(long byteCount) {
        shadowedBytes = (float) byteCount;
    }

    /** Returns what {@link #getShadowedBytes} would. */
    public static long roundShadowedBytes(long byteCount) {
        return (long) (float) byteCount;
    }

    /** Returns that of the newest descriptor. Above 2^24 it is rounded up, which can only refuse a delta. */
    public long getDeltaFloorSequence() {
        return (long) roundedFloorSequence;
    }

    public void setDeltaFloorSequence(long floorSequence) {
        roundedFloorSequence = roundFloorSequence(floorSequence);
    }

    static float roundFloorSequence(long floorSequence) {
        float nearest = (float) floorSequence;
        return (long) nearest < floorSequence ? Math.nextUp(nearest) : nearest;
    }

    /** Returns the {@link #flags} of a present customer that has not changed since the open. */
    static int computeSavedFlags(boolean wasEverRemoved) {
        return PRESENT | (wasEverRemoved ? EVER_REMOVED : 0);
    }

    private void setBits(int mask, int bits) {
        checkLoaded();
        flags = (flags & ~mask) | (bits & mask);
    }

    /** Loads a field from each cache line of the object. The JVM orders fields by size, and references last. */
    long prefetchFields() {
        return generation + digestHigh + descriptor + pinCount + (flushing == null ? 0 : 1);
    }

    public boolean hasPendingChanges() {
        return pending != null || getUnsortedBytes() != 0;
    }

    /** Returns the newest record or deletion of {@code key}. */
    public @Nullable EncodedRecord findRecord(ExtentReader reader, byte[] key, boolean needsValue) {
        for (Changes layer = getNewestLayer(); layer != null; layer = getOlderLayer(layer)) {
            EncodedRecord record = layer.findRecord(reader, key, needsValue);
            if (record != null || layer.cleared) {
                return record;
            }
        }
        return reader.findRecord(extents, 0, extents.length, key, needsValue);
    }

    public void addSourcesTo(MergingCursor cursor) {
        for (Changes layer = getNewestLayer(); layer != null; layer = getOlderLayer(layer)) {
            layer.addSourcesTo(cursor);
            if (layer.cleared) {
                return;
            }
        }
        cursor.addRuns(extents, 0, extents.length);
    }

    /** Returns whether the layers show, by their versions, every key that has changed after {@code baseSequence}. */
    public boolean hasDelta(long baseSequence) {
        for (Changes layer = getNewestLayer(); layer != null; layer = getOlderLayer(layer)) {
            if (baseSequence < (layer.memtable.hasUnversionedRecord() ? sequence : layer.deltaFloorSequence)) {
                return false;
            } else if (layer.cleared) {
                return true;
            }
        }
        return baseSequence >= getDeltaFloorSequence();
    }

    private @Nullable Changes getNewestLayer() {
        return pending != null ? pending : flushing;
    }

    private @Nullable Changes getOlderLayer(Changes layer) {
        return layer.equals(pending) ? flushing : null;
    }
}
