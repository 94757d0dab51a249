package io.domicile.storage.segment.read;

import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.RecordStore;
import io.domicile.storage.segment.cache.CachePrefetch;
import io.domicile.storage.segment.cache.RecordCache;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.ExtentSource.MissException;
import io.domicile.storage.segment.run.MergingCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of a few customers, which a background thread reads and the shard's thread then caches. It is reusable. */
final class ReadAheadBatch {
    /** What one customer may add to the cache. */
    private static final int MAX_COPIED_BYTES = 24 << 10;

    private static final int MAX_RECORD_COUNT = 32;
    private static final byte[] FIRST_SYSTEM_KEY = {RecordStore.SYSTEM_KEY_PREFIX};

    /** What was read from one state of a customer's runs. */
    private static final class LoadedRuns {
        final Customer customer;
        final long[] addresses;
        final List<EncodedRecord> records = new ArrayList<>();
        final IntList keyHashes = new IntArrayList();

        @Nullable
        List<Extent> metadata;

        @Nullable
        List<EncodedRecord> newestRecords;

        LoadedRuns(Customer customer) {
            this.customer = customer;
            addresses = customer.extents;
        }
    }

    private final List<LoadedRuns> customers = new ArrayList<>();
    private final RecordView view = new RecordView();
    private final byte[] bytes;
    private int usedBytes;
    private int limitBytes;

    ReadAheadBatch(int customerCount) {
        bytes = new byte[customerCount * MAX_COPIED_BYTES];
    }

    void addCustomer(Customer customer) {
        customers.add(new LoadedRuns(customer));
    }

    /** Runs in the background. It never waits for the device, and leaves damage to the read that needs the bytes. */
    void readRuns(SegmentFiles files, ExtentReader reader, AccessSample sample) {
        for (LoadedRuns runs : customers) {
            limitBytes = usedBytes + MAX_COPIED_BYTES;
            try {
                files.runIfReadable(runs.addresses, () -> {
                    runs.metadata = copyMetadata(runs, reader);
                    runs.newestRecords = copyNewestRecords(runs, reader, sample);
                    copySampledRecords(runs, reader, sample);
                });
            } catch (MissException | CorruptDataException _) {
                runs.metadata = null;
            }
            reader.releaseBlocks();
        }
        view.clear();
        reader.clear();
    }

    /**
     * Caches the customers that still have the runs that were read, and returns their number. No extent of theirs can
     * have been overwritten meanwhile. Their unsaved changes are then written through again, in the same step.
     */
    @SuppressWarnings("ReferenceEquality") // Each change of the runs replaces the array, and addresses are reused.
    int cacheRecords(RecordCache cache, CachePrefetch lookups, ChangeBuffer buffer, AccessSample sample) {
        for (LoadedRuns runs : customers) {
            lookups.addKeyFilter(runs.customer.digestLow);
            for (int index = 0; index < runs.keyHashes.size(); index++) {
                lookups.addRecord(runs.customer.digestLow, runs.keyHashes.getInt(index));
            }
        }
        lookups.loadBuckets();
        lookups.loadEntries();
        int cachedCount = 0;
        for (LoadedRuns runs : customers) {
            Customer customer = runs.customer;
            if (runs.metadata != null
                    && customer.extents == runs.addresses
                    && buffer.hasFewChanges(customer)
                    && !customer.isDamaged()) {
                cache.getKeyFilters().putFilter(customer, IntList.of(), runs.metadata);
                putRecords(runs, cache, sample);
                buffer.visitChanges(customer, mutation -> cache.applyMutation(customer, mutation));
                cachedCount++;
            }
        }
        Arrays.fill(bytes, 0, usedBytes, (byte) 0);
        usedBytes = 0;
        return cachedCount;
    }

    /** Unpins and removes the customers. */
    void releaseCustomers(CustomerIndex index) {
        customers.forEach(runs -> index.removePin(runs.customer));
        customers.clear();
    }

    private void putRecords(LoadedRuns runs, RecordCache cache, AccessSample sample) {
        for (int index = 0; index < runs.records.size(); index++) {
            cache.putRecord(runs.customer, runs.records.get(index).decode(view), runs.keyHashes.getInt(index));
        }
        byte[] prefix = sample.getScannedPrefix();
        // The prefix came from another customer, so it is stored only with records that have it too.
        if (prefix != null && runs.newestRecords != null && !runs.newestRecords.isEmpty()) {
            cache.getNewestRecords()
                    .putRecords(
                            runs.customer,
                            new Slice().wrap(prefix),
                            runs.newestRecords,
                            sample.getScannedRecordCount());
        }
    }

    private @Nullable List<Extent> copyMetadata(LoadedRuns runs, ExtentReader reader) {
        List<Extent> copies = new ArrayList<>(runs.addresses.length);
        for (long address : runs.addresses) {
            Slice metadata = reader.getExtent(address).getMetadata();
            if (usedBytes + metadata.getLength() > limitBytes) {
                return null;
            }
            metadata.copyTo(bytes, usedBytes);
            copies.add(new Extent(bytes, usedBytes, metadata.getLength()));
            usedBytes += metadata.getLength();
        }
        return copies;
    }

    private @Nullable List<EncodedRecord> copyNewestRecords(LoadedRuns runs, ExtentReader reader, AccessSample sample) {
        byte[] prefix = sample.getScannedPrefix();
        if (prefix == null || sample.getScannedRecordCount() > MAX_RECORD_COUNT) {
            return null;
        }
        MergingCursor cursor =
                new MergingCursor(reader, RecordReader.appendByte(prefix, RecordStore.SYSTEM_KEY_PREFIX), true);
        cursor.addRuns(runs.addresses, 0, runs.addresses.length);
        List<EncodedRecord> copies = new ArrayList<>(sample.getScannedRecordCount());
        while (copies.size() < sample.getScannedRecordCount()) {
            EncodedRecord record = cursor.readNext();
            if (record == null || record.compareKey(prefix) < 0) {
                break;
            }
            if (!record.isDeleted() && !tryCopyRecord(record, copies)) {
                return null;
            }
        }
        return copies;
    }

    private void copySampledRecords(LoadedRuns runs, ExtentReader reader, AccessSample sample) {
        MergingCursor cursor = new MergingCursor(reader, MergingCursor.MIN_KEY, false);
        cursor.addRuns(runs.addresses, 0, runs.addresses.length);
        while (runs.records.size() < MAX_RECORD_COUNT) {
            EncodedRecord record = cursor.readNext();
            if (record == null || record.compareKey(FIRST_SYSTEM_KEY) >= 0) {
                return;
            }
            int keyHash = record.decodeKey(view.getKey()).computeHash();
            if (!record.isDeleted() && sample.mayContainKey(keyHash) && tryCopyRecord(record, runs.records)) {
                runs.keyHashes.add(keyHash);
            }
        }
    }

    private boolean tryCopyRecord(EncodedRecord record, List<EncodedRecord> target) {
        boolean fits = usedBytes + record.getLengthBytes() <= limitBytes;
        if (fits) {
            record.writeTo(bytes, usedBytes);
            target.add(new EncodedRecord(bytes, usedBytes, record.getLengthBytes()));
            usedBytes += record.getLengthBytes();
        }
        return fits;
    }
}
