package io.domicile.storage.segment.index;

import io.domicile.protocol.codec.HeaderView;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.memtable.ExtentImage;
import io.domicile.storage.segment.memtable.Memtable;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.MergingCursor;
import org.jspecify.annotations.Nullable;

/** A layer of one customer's state that no descriptor covers yet: applied mutations, or an import. */
public final class Changes {
    /** The immutable input of the step that sorts frozen changes: a memtable, and newer nodes of the ring. */
    record Unsorted(Memtable older, long lastPosition, int byteCount) {}

    public final Customer customer;
    public final int generation;
    /** This layer hides all older ones. */
    public final boolean cleared;

    /** The customer's header when a step took these changes. Null before that, and for a removal. */
    public @Nullable HeaderView header;

    /** {@link Customer#isDamaged} when a step took these changes. */
    public boolean damaged;

    /** {@link DamageTracker#mayLackChanges} when a step took these changes. */
    public boolean mayLackChanges;

    public Memtable memtable;

    /** Set only while a step has these changes. {@link #memtable} lacks the nodes until a read needs them. */
    @Nullable
    Unsorted unsorted;

    /** The part of an import that the running step writes out. It is older than {@link #memtable}. */
    public @Nullable Memtable spillingMemtable;

    /** The parts of an import that have been written out. They pin their segments. */
    public long[] spilledExtents = Runs.EMPTY;

    /** The oldest part of an import that has arrived as extents. Such an import never spills. */
    public @Nullable ExtentImage image;

    /** The records of {@link #image}, once a read has needed them. */
    private @Nullable Memtable imageRecords;

    /** The greatest key of the newest spilled run, which a spill of greater keys extends. */
    public byte @Nullable [] lastSpilledKey;

    /** The lowest base of a delta that spans this layer, apart from {@link Memtable#hasUnversionedRecord}. */
    public long deltaFloorSequence;

    /** The size of the customer's placement, if it has moves. It cannot be evicted until these changes are written. */
    int placementBytes;

    public boolean spillQueued;
    public boolean installed;
    public boolean abandoned;

    Changes(Customer customer, int generation, boolean cleared, Memtable memtable) {
        this.memtable = memtable;
        this.customer = customer;
        this.generation = generation;
        this.cleared = cleared;
    }

    /** Returns the approximate size of the records in memory. */
    public long estimateEncodedBytes() {
        return getImageBytes()
                + (unsorted == null
                        ? memtable.getEncodedBytes()
                        : unsorted.older.getEncodedBytes() + unsorted.byteCount);
    }

    /** Returns the size that frozen changes add to {@link ChangeBuffer#getDirtyBytes}. */
    public long getDirtyBytes() {
        return ChangeBuffer.CHANGES_OVERHEAD_BYTES
                + placementBytes
                + getImageBytes()
                + (unsorted == null ? memtable.getMemoryBytes() : unsorted.older.getMemoryBytes() + unsorted.byteCount);
    }

    public @Nullable EncodedRecord findRecord(ExtentReader reader, byte[] key, boolean needsValue) {
        EncodedRecord record = memtable.findRecord(key);
        if (record == null && spillingMemtable != null) {
            record = spillingMemtable.findRecord(key);
        }
        if (record == null && image != null) {
            record = getImageRecords(image).findRecord(key);
        }
        return record != null ? record : reader.findRecord(spilledExtents, 0, spilledExtents.length, key, needsValue);
    }

    public void addSourcesTo(MergingCursor cursor) {
        cursor.addMemtable(memtable);
        if (spillingMemtable != null) {
            cursor.addMemtable(spillingMemtable);
        }
        if (image != null) {
            cursor.addMemtable(getImageRecords(image));
        }
        cursor.addRuns(spilledExtents, 0, spilledExtents.length);
    }

    /** Returns whether some of the records are outside {@link #memtable}. */
    public boolean hasSpilled() {
        return spillingMemtable != null || spilledExtents.length > 0 || image != null;
    }

    public int getImageBytes() {
        return image == null ? 0 : image.getLengthBytes();
    }

    public void dropImage() {
        image = null;
        imageRecords = null;
    }

    private Memtable getImageRecords(ExtentImage source) {
        if (imageRecords == null) {
            imageRecords = source.decodeRecords();
        }
        return imageRecords;
    }
}
