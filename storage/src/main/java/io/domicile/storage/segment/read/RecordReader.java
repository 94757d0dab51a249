package io.domicile.storage.segment.read;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.NotLoadedException;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.ScanStatus;
import io.domicile.storage.RecordStore.ScannedSlice;
import io.domicile.storage.segment.cache.KeyFilters;
import io.domicile.storage.segment.cache.NewestRecords;
import io.domicile.storage.segment.cache.RecordCache;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.DamageTracker;
import io.domicile.storage.segment.index.DeletedRanges;
import io.domicile.storage.segment.index.HeaderCache;
import io.domicile.storage.segment.read.RangeScanner.Outcome;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.ExtentSource.MissException;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads headers and records on the shard's thread. {@link RecordStore} specifies the methods. */
public final class RecordReader implements AutoCloseable {
    private static final int SCANNED_RECORD_OVERHEAD_BYTES = 32;

    /** With more extents, the search for a key is too slow to repeat for each record that a copy reads. */
    private static final int MAX_UNCACHED_EXTENT_COUNT = 4;

    private final CustomerIndex index;
    private final HeaderCache headerCache;
    private final RecordCache cache;
    private final LayerReader layers;
    private final RangeScanner scanner;
    private final DamageTracker damage;
    private final ExtentReader extentReader;
    private final SalvageReader salvageReader;
    private final Loader loader;
    private final ReadAhead readAhead;
    private final RecordView scannedRecord = new RecordView();

    /** Above 1 while the visitor of {@link #scanRecords} reads. */
    private int openReadCount;

    private long readCount;
    private long missCount;
    private boolean hasReadLimit;
    private long remainingReadBytes;

    public RecordReader(
            CustomerIndex index,
            HeaderCache headerCache,
            RecordCache cache,
            ChangeBuffer buffer,
            DeletedRanges deletedRanges,
            DamageTracker damage,
            ExtentReader extentReader,
            SalvageReader salvageReader,
            Loader loader,
            ReadAhead readAhead) {
        this.readAhead = readAhead;
        this.index = index;
        this.headerCache = headerCache;
        this.cache = cache;
        layers = new LayerReader(buffer, extentReader);
        scanner = new RangeScanner(buffer, extentReader, deletedRanges);
        this.damage = damage;
        this.extentReader = extentReader;
        extentReader.bypassCacheForWholeExtents();
        this.salvageReader = salvageReader;
        this.loader = loader;
    }

    public RecordStore.CacheCounts getCacheCounts() {
        return new RecordStore.CacheCounts(readCount - missCount, missCount, readAhead.getCachedCustomerCount());
    }

    public void setReadLimit(int byteCount) {
        hasReadLimit = byteCount != 0;
        remainingReadBytes = byteCount;
        extentReader.setReadLimit(byteCount);
    }

    public long getLargeBlockByteCount() {
        return extentReader.getLargeBlockByteCount();
    }

    public void setNonBlocking(boolean isNonBlocking) {
        extentReader.getSource().setNonBlocking(isNonBlocking);
    }

    public boolean isCold() {
        return extentReader.getSource().isCold();
    }

    public RecordStore.LoadStatus loadRecords(Runnable reads, boolean forcesTrial, Runnable onLoaded) {
        return loader.loadRecords(reads, forcesTrial, onLoaded);
    }

    public boolean pollLoadProgress() {
        return loader.pollLoadProgress();
    }

    public boolean readHeader(long digestHigh, long digestLow, HeaderView target) {
        return headerCache.readHeader(digestHigh, digestLow, salvageReader, target);
    }

    public boolean readRecord(long digestHigh, long digestLow, Slice key, RecordView target) {
        boolean isFound = findRecord(digestHigh, digestLow, key, target);
        if (hasReadLimit && isFound && target.needsValue()) {
            chargeRecord(target);
        }
        return isFound;
    }

    /** A scan also returns keys, and its caller retains objects for each record. */
    private RecordView chargeScannedRecord(RecordView record) {
        remainingReadBytes -= record.getKey().getLength() + SCANNED_RECORD_OVERHEAD_BYTES;
        return chargeRecord(record);
    }

    private RecordView chargeRecord(RecordView record) {
        remainingReadBytes -= record.getValue().getLength();
        if (remainingReadBytes < 0) {
            throw new ReadLimitException();
        }
        return record;
    }

    private boolean findRecord(long digestHigh, long digestLow, Slice key, RecordView target) {
        if (!hasIntactCustomer(digestHigh, digestLow)) {
            return false;
        }
        readCount++;
        int keyHash = key.computeHash();
        if (readAhead.isSampling() && RecordCache.isCacheable(key)) {
            readAhead.sampleKey(keyHash);
        }
        if (cache.readRecord(digestHigh, digestLow, key, keyHash, target)) {
            return !target.isDeleted();
        }
        KeyFilters.Result filtered = cache.getKeyFilters().testKey(digestHigh, digestLow, key, keyHash);
        if (filtered == KeyFilters.Result.ABSENT) {
            return false;
        }
        Customer customer = index.findOrAdd(digestHigh, digestLow);
        return readLayers(customer, false, () -> loadRecord(customer, key, keyHash, filtered, target));
    }

    public ScanStatus scanPrefix(long digestHigh, long digestLow, ScanView scan, Predicate<RecordView> pageVisitor) {
        Predicate<RecordView> visitor =
                hasReadLimit ? record -> pageVisitor.test(chargeScannedRecord(record)) : pageVisitor;
        if (!hasIntactCustomer(digestHigh, digestLow)) {
            return ScanStatus.COMPLETE;
        }
        readCount++;
        try {
            if (scan.startsAtGreatestKey() && scanCachedRecords(digestHigh, digestLow, scan, visitor)) {
                return ScanStatus.COMPLETE;
            }
            missCount++;
            Customer customer = index.findOrAdd(digestHigh, digestLow);
            return scanLayers(
                    customer,
                    () -> scan.startsAtGreatestKey()
                            ? scanOlderRecords(customer, scan, visitor)
                            : scanPage(customer, scan, visitor));
        } finally {
            scannedRecord.clear();
        }
    }

    public @Nullable StoredRecord getRecord(Digest digest, ByteString key) {
        Customer customer = findIntactCustomer(digest.high(), digest.low());
        if (customer == null) {
            return null;
        }
        RecordView record = new RecordView();
        // A listing reads one record of every customer, which would evict the extents that requests use.
        extentReader.setFillsCache(customer.extents.length > MAX_UNCACHED_EXTENT_COUNT);
        try {
            boolean isFound =
                    readLayers(customer, false, () -> layers.readRecord(customer, Slice.copyOf(key), true, record));
            return isFound ? record.toMessage() : null;
        } finally {
            extentReader.setFillsCache(true);
        }
    }

    public void scanRecords(
            Digest digest,
            ByteString fromKey,
            @Nullable ByteString toKey,
            boolean reverse,
            Predicate<StoredRecord> visitor) {
        Customer customer = findIntactCustomer(digest.high(), digest.low());
        byte[] upperBound = toKey == null ? null : toKey.toByteArray();
        if (customer != null) {
            readLayers(
                    customer,
                    true,
                    () -> scanner.scanRecords(
                                    customer,
                                    fromKey.toByteArray(),
                                    upperBound,
                                    reverse,
                                    /* isBounded= */ false,
                                    record -> visitor.test(record.decode()))
                            == Outcome.END_OF_RANGE);
        }
    }

    public ScannedSlice scanSlice(
            Digest digest, ByteString fromKey, long minVersion, long maxScannedBytes, Predicate<RecordView> visitor) {
        Customer customer = findIntactCustomer(digest.high(), digest.low());
        if (customer == null) {
            return ScannedSlice.EMPTY;
        }
        RecordView view = new RecordView();
        ScannedSlice[] slice = {ScannedSlice.EMPTY};
        readLayers(customer, true, () -> {
            slice[0] = scanner.scanSlice(
                    customer,
                    fromKey.toByteArray(),
                    minVersion,
                    maxScannedBytes,
                    record -> visitor.test(record.decodeMutation(view)));
            return true;
        });
        return slice[0];
    }

    public boolean salvageRecords(
            Digest digest, ByteString fromKey, ByteString endKey, Predicate<StoredRecord> visitor) {
        return runSalvage(
                digest,
                customer -> scanner.salvageRecords(
                        customer,
                        fromKey.toByteArray(),
                        endKey.toByteArray(),
                        record -> visitor.test(record.decode())));
    }

    public ScannedSlice salvageSlice(
            Digest digest,
            ByteString fromKey,
            long maxScannedBytes,
            Consumer<StoredRecord> visitor,
            Consumer<RecordStore.KeyRange> onLoss) {
        ScannedSlice[] slice = {ScannedSlice.EMPTY};
        boolean hasKnownBounds = runSalvage(digest, customer -> {
            slice[0] = scanner.salvageSlice(customer, fromKey.toByteArray(), maxScannedBytes, visitor, onLoss);
            return true;
        });
        if (!hasKnownBounds) {
            throw new DamagedCustomerException();
        }
        return slice[0];
    }

    public boolean salvageRecord(Digest digest, ByteString key, Consumer<StoredRecord> visitor) {
        return runSalvage(
                digest,
                customer ->
                        scanner.salvageRecord(customer, key.toByteArray(), record -> visitor.accept(record.decode())));
    }

    private boolean runSalvage(Digest digest, Predicate<Customer> salvage) {
        Customer customer = index.findVisible(digest);
        if (customer == null) {
            return true;
        }
        boolean isReadable = readLayers(customer, true, () -> salvage.test(customer));
        if (!isReadable) {
            damage.markCustomer(customer);
        }
        return isReadable && !damage.mayLackChanges(customer);
    }

    public boolean hasDelta(Digest digest, long baseSequence) {
        Customer customer = index.findVisible(digest);
        if (customer == null || customer.isDamaged()) {
            return false;
        }
        return scanner.hasDelta(customer, baseSequence);
    }

    /** Zeroes the buffers that hold what the latest reads have returned. */
    public void zeroBuffers() {
        extentReader.releaseBlocks();
        cache.zeroBuffers();
        readAhead.restartSample();
    }

    /** Reads what the cache has missed, and caches it. Returns false if the key is absent. */
    private boolean loadRecord(
            Customer customer, Slice key, int keyHash, KeyFilters.Result filtered, RecordView target) {
        missCount++;
        // The feed also reads the ids of customers whose requests run elsewhere.
        if (!RecordCache.isCustomerId(key)) {
            recordMiss(customer);
        }
        if (layers.readRecord(customer, key, filtered != KeyFilters.Result.UNCHANGED, target)) {
            // An empty value may stand for one that was not read.
            if (target.needsValue() || !target.getValue().isEmpty()) {
                cache.putRecord(customer, target, keyHash);
            }
            return true;
        }
        if (filtered == KeyFilters.Result.NO_FILTER) {
            layers.buildKeyFilter(customer, cache);
        } else if (filtered == KeyFilters.Result.MAY_EXIST) {
            target.getKey().wrap(key);
            target.setMetadata(0, true, 0);
            cache.putRecord(customer, target, keyHash);
        }
        return false;
    }

    private ScanStatus scanLayers(Customer customer, Supplier<Outcome> scan) {
        Outcome[] outcome = {Outcome.END_OF_RANGE};
        readLayers(customer, true, () -> {
            outcome[0] = scan.get();
            return true;
        });
        return switch (outcome[0]) {
            case END_OF_RANGE, ENDED_BY_VISITOR -> ScanStatus.COMPLETE;
            case PAGE_FULL -> ScanStatus.PAGE_FULL;
            case INTERRUPTED -> ScanStatus.INTERRUPTED;
        };
    }

    private Outcome scanPage(Customer customer, ScanView scan, Predicate<RecordView> visitor) {
        byte[] fromKey = scan.getPrefix().toByteArray();
        byte[] toKey = appendByte(fromKey, RecordStore.SYSTEM_KEY_PREFIX);
        byte[] afterKey = scan.getAfterKey().toByteArray();
        if (afterKey.length > 0 && scan.getReverse() && Arrays.compareUnsigned(afterKey, toKey) < 0) {
            toKey = afterKey;
        } else if (afterKey.length > 0 && !scan.getReverse() && Arrays.compareUnsigned(afterKey, fromKey) >= 0) {
            fromKey = appendByte(afterKey, (byte) 0);
        }
        return scanner.scanRecords(
                customer,
                fromKey,
                toKey,
                scan.getReverse(),
                /* isBounded= */ true,
                record -> visitor.test(record.decode(scannedRecord)));
    }

    /** Returns whether the scan has ended. */
    private boolean scanCachedRecords(long digestHigh, long digestLow, ScanView scan, Predicate<RecordView> visitor) {
        if (readAhead.isSampling()) {
            readAhead.sampleScan(scan);
        }
        NewestRecords newest = cache.getNewestRecords();
        newest.beginScan(digestHigh, digestLow, scan.getPrefix());
        while (newest.readNext(scannedRecord)) {
            if (!visitor.test(scannedRecord)) {
                return true;
            }
        }
        return newest.isComplete();
    }

    /** Continues after {@link #scanCachedRecords}, and caches the records of both. */
    private Outcome scanOlderRecords(Customer customer, ScanView scan, Predicate<RecordView> visitor) {
        recordMiss(customer);
        NewestRecords newest = cache.getNewestRecords();
        byte[] prefix = scan.getPrefix().toByteArray();
        byte[] toKey = newest.getLeastKey(appendByte(prefix, RecordStore.SYSTEM_KEY_PREFIX));
        Outcome outcome = scanner.scanRecords(
                customer,
                prefix,
                toKey,
                /* reverse= */ true,
                /* isBounded= */ true,
                record -> {
                    newest.appendRecord(record);
                    return visitor.test(record.decode(scannedRecord));
                });
        // A visitor takes one record beyond the limit, to learn whether there are more.
        newest.finishScan(customer, scan.getPrefix(), scan.getLimit() + 1, outcome == Outcome.END_OF_RANGE);
        return outcome;
    }

    /** Returns the result of {@code read}, or false if it is a trial that has missed the page cache. */
    private boolean readLayers(Customer customer, boolean scans, BooleanSupplier read) {
        if (openReadCount++ == 0) {
            extentReader.releaseBlocks();
        }
        customer.addPin();
        try {
            return read.getAsBoolean();
        } catch (MissException miss) {
            loader.addMiss(customer, miss, scans);
            if (extentReader.getSource().isNonBlocking()) {
                throw new NotLoadedException();
            }
            return false;
        } catch (CorruptDataException e) {
            throw markDamaged(customer, e);
        } finally {
            openReadCount--;
            index.removePin(customer);
        }
    }

    static byte[] appendByte(byte[] key, byte suffix) {
        byte[] extended = Arrays.copyOf(key, key.length + 1);
        extended[key.length] = suffix;
        return extended;
    }

    private @Nullable Customer findIntactCustomer(long digestHigh, long digestLow) {
        return hasIntactCustomer(digestHigh, digestLow) ? index.findVisible(digestHigh, digestLow) : null;
    }

    /** Loads no customer, so a read that the record cache answers allocates nothing. */
    private boolean hasIntactCustomer(long digestHigh, long digestLow) {
        if (damage.isDamaged(digestHigh, digestLow)) {
            throw new DamagedCustomerException();
        }
        return index.isVisible(digestHigh, digestLow);
    }

    /** With data larger than memory, what a read-ahead caches would only evict records that requests have read. */
    private void recordMiss(Customer customer) {
        if (!extentReader.getSource().hasMissed()) {
            readAhead.recordMiss(customer, readCount);
        }
    }

    private DamagedCustomerException markDamaged(Customer customer, CorruptDataException cause) {
        damage.markCustomer(customer);
        return new DamagedCustomerException(cause);
    }

    @Override
    public void close() {
        loader.close();
    }
}
