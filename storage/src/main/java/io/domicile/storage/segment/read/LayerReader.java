package io.domicile.storage.segment.read;

import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.cache.RecordCache;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Changes;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.MergingCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a customer's unsaved changes and runs, below the record cache. It passes on the exceptions of the extent reader. */
final class LayerReader {
    /** These two bound the work of building a key filter. */
    private static final int MAX_FILTERED_EXTENTS = 8;

    private static final int MAX_FILTERED_MEMTABLE_BYTES = 512 << 10;

    private final ChangeBuffer buffer;
    private final ExtentReader extentReader;

    LayerReader(ChangeBuffer buffer, ExtentReader extentReader) {
        this.buffer = buffer;
        this.extentReader = extentReader;
    }

    /** Points {@code target} at a record, or returns false. Unless it {@code mayHaveChanged}, only runs are searched. */
    boolean readRecord(Customer customer, Slice key, boolean mayHaveChanged, RecordView target) {
        EncodedRecord record;
        if (!mayHaveChanged || !buffer.mayHaveChanged(customer, key)) {
            record = extentReader.findRecord(
                    customer.extents, 0, customer.extents.length, key.toByteArray(), target.needsValue());
        } else if (buffer.findUnsortedMutation(customer, key, target)) {
            return !target.isDeleted();
        } else {
            record = customer.findRecord(extentReader, key.toByteArray(), target.needsValue());
        }
        if (record == null || record.isDeleted()) {
            return false;
        }
        record.decode(target);
        return true;
    }

    /** Caches a filter of the customer's keys, unless it has very many unsaved ones. It does not wait for the disk. */
    void buildKeyFilter(Customer customer, RecordCache cache) {
        if (customer.flushing == null && !isLarge(customer.pending)) {
            cache.getKeyFilters().putFilter(customer, listPendingKeyHashes(customer), listExtents(customer));
        }
    }

    /** Returns null if the extents are too many or not in memory. */
    private @Nullable List<Extent> listExtents(Customer customer) {
        if (customer.pending != null && customer.pending.cleared) {
            return List.of();
        }
        if (customer.extents.length > MAX_FILTERED_EXTENTS) {
            return null;
        }
        List<Extent> extents = new ArrayList<>(customer.extents.length);
        for (long address : customer.extents) {
            Extent extent = extentReader.getSource().expectsTrials()
                    ? extentReader.findCachedExtent(address)
                    : extentReader.getExtent(address);
            if (extent == null) {
                return null;
            }
            extents.add(extent);
        }
        return extents;
    }

    private IntList listPendingKeyHashes(Customer customer) {
        IntList keyHashes = new IntArrayList();
        buffer.visitUnsortedMutations(
                customer, mutation -> keyHashes.add(mutation.getKey().computeHash()));
        if (customer.pending != null) {
            MergingCursor cursor = new MergingCursor(extentReader, MergingCursor.MIN_KEY, false);
            customer.pending.addSourcesTo(cursor);
            for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                keyHashes.add(record.decodeKey(new Slice()).computeHash());
            }
        }
        return keyHashes;
    }

    private static boolean isLarge(@Nullable Changes changes) {
        return changes != null
                && (changes.memtable.getEncodedBytes() > MAX_FILTERED_MEMTABLE_BYTES || changes.hasSpilled());
    }
}
