package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.memtable.ChangeRing;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.MergingCursor;
import org.jspecify.annotations.Nullable;

/**
 * The index entry of one customer. Its records are in three layers, from newest to oldest: {@link #pending},
 * {@link #flushing} and {@link #extents}. The {@link ChangeBuffer} completes the first two before a read.
 */
public final class Customer {
    public final long digestHigh;
    public final long digestLow;

    /** False if the customer has no header: the entry then only tracks extents. */
    public boolean present;

    public long sequence;
    public int generation;

    long version;
    public long watermarkMillis;
    long latestRequestMillis;
    long clockReading;
    public boolean hasUnfinishedMoves;
    boolean hasPlacement;

    /** That of the newest header while the {@link HeaderCache} keeps it. Stale unless {@link #present}. */
    @Nullable
    Placement placement;

    /** The customer's newest node in the {@link ChangeRing}. Its list continues with nodes that were written already. */
    long lastChangePosition = ChangeRing.NO_POSITION;

    /** The size of the nodes that are newer than {@link #pending}. */
    int unsortedBytes;

    /** A Bloom filter of the keys of those nodes and of {@link #pending}. */
    long changedKeyFilter;

    public @Nullable Changes pending;

    /** The changes that the running step writes. */
    public @Nullable Changes flushing;

    /** The address of the newest descriptor, which lists {@link #extents}. */
    public long descriptor = Address.NONE;

    public long[] extents = Runs.EMPTY;

    /** Superseded extents whose bytes may still be on disk. Only steps use it. */
    public long[] deadExtents = Runs.EMPTY;

    /** The size of the records of the oldest run that are known to be shadowed. Only steps use it. */
    public long shadowedBytes;

    /** That of the newest descriptor. */
    public long deltaFloorSequence;

    /** The length and the head of the list of the customer's entries in the record cache. */
    public long cacheEntries;

    /** Derived from the prefix whose newest records are cached, so that most other keys need no lookup there. */
    public byte scannedPrefixTag;

    /** Generations restart after a removal, so they do not tell which dead extents must be erased. */
    public boolean everRemoved;

    /** Only the shard's thread uses it. */
    public boolean damaged;

    boolean hasDeletedRanges;
    boolean changeQueued;
    boolean erasureQueued;

    Customer(long digestHigh, long digestLow) {
        this.digestHigh = digestHigh;
        this.digestLow = digestLow;
    }

    public Digest getDigest() {
        return new Digest(digestHigh, digestLow);
    }

    /** Loads a field from each cache line of the object. The JVM orders fields by size, and references last. */
    long prefetchFields() {
        return generation + digestHigh + clockReading + descriptor + (present ? 1 : 0) + (flushing == null ? 0 : 1);
    }

    boolean hasPendingChanges() {
        return pending != null || unsortedBytes != 0;
    }

    /** Returns the newest record or deletion of {@code key}. */
    public @Nullable EncodedRecord findRecord(ExtentReader reader, byte[] key) {
        for (Changes layer = getNewestLayer(); layer != null; layer = getOlderLayer(layer)) {
            EncodedRecord record = layer.findRecord(reader, key);
            if (record != null || layer.cleared) {
                return record;
            }
        }
        return reader.findRecord(extents, 0, extents.length, key);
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
        return baseSequence >= deltaFloorSequence;
    }

    private @Nullable Changes getNewestLayer() {
        return pending != null ? pending : flushing;
    }

    private @Nullable Changes getOlderLayer(Changes layer) {
        return layer.equals(pending) ? flushing : null;
    }
}
