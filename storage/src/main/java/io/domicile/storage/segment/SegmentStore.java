package io.domicile.storage.segment;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.QuarantinedCustomer;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.ExtentBatch;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.cache.RecordCache;
import io.domicile.storage.segment.file.DamageMarker;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerCursor;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.DamageTracker;
import io.domicile.storage.segment.index.DeletedRanges;
import io.domicile.storage.segment.index.DigestCursor;
import io.domicile.storage.segment.index.DigestRange;
import io.domicile.storage.segment.index.HeaderCache;
import io.domicile.storage.segment.index.PendingErasures;
import io.domicile.storage.segment.index.UnsavedRemovals;
import io.domicile.storage.segment.job.CheckpointJob;
import io.domicile.storage.segment.job.Cleaner;
import io.domicile.storage.segment.job.CleaningPolicy;
import io.domicile.storage.segment.job.CustomerEraser;
import io.domicile.storage.segment.job.DeferredEraser;
import io.domicile.storage.segment.job.Flusher;
import io.domicile.storage.segment.job.ImportWriter;
import io.domicile.storage.segment.job.Merger;
import io.domicile.storage.segment.job.Pipeline;
import io.domicile.storage.segment.job.RangeEraser;
import io.domicile.storage.segment.job.SegmentVerifier;
import io.domicile.storage.segment.job.SpareAllocator;
import io.domicile.storage.segment.job.Spiller;
import io.domicile.storage.segment.job.Storage;
import io.domicile.storage.segment.read.ExtentExporter;
import io.domicile.storage.segment.read.Loader;
import io.domicile.storage.segment.read.Prefetcher;
import io.domicile.storage.segment.read.ReadAhead;
import io.domicile.storage.segment.read.RecordReader;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A record store that clusters data by customer, so that erasing a customer costs as much as its own bytes.
 *
 * <p>A scan's visitor may read the store but must not change it. While the disk is full a checkpoint waits, and calls
 * of {@link #hasCapacity} and {@link #getDirtyBytes} resume it once there is space. The latter also shrinks the
 * record cache as the index grows.
 */
public final class SegmentStore implements RecordStore {
    /** Bounds the bytes that a checkpoint writes per dirty byte, merges included, in all but rare cases. */
    private static final int CHECKPOINT_SPACE_FACTOR = 2;

    /** The record cache starts to shrink when less than this fraction of the native memory is free. */
    private static final int CACHE_MARGIN_DIVISOR = 16;

    private final Storage storage;
    private final DamageMarker damageMarker;
    private final CustomerIndex index;
    private final HeaderCache headerCache;
    private final UnsavedRemovals unsavedRemovals;
    private final RecordCache cache;
    private final Prefetcher prefetcher;
    private final ReadAhead readAhead;
    private final ExtentExporter exporter;
    private final RecordReader reader;
    private final RecordWriter writer;
    private final ChangeBuffer buffer;
    private final Spiller spiller;
    private final ImportWriter importWriter;
    private final CleaningPolicy cleaningPolicy;
    private final CheckpointJob checkpointer;
    private final CheckpointJob purger;
    private final DeferredEraser deferredEraser;
    private final Pipeline pipeline;
    private final DamageTracker damage;
    private final SegmentVerifier verifier;
    private final SpareAllocator spareAllocator;
    private boolean damaged;
    private boolean damageCleared;

    private SegmentStore(Disk disk, DamageMarker damageMarker, StoreRecovery.Result recovered, Scheduler scheduler) {
        this.damageMarker = damageMarker;
        damaged = damageMarker.isPresent();
        storage = recovered.storage();
        storage.log().measureLiveBytes();
        index = storage.index();
        headerCache = recovered.headerCache();
        unsavedRemovals = new UnsavedRemovals();
        buffer = recovered.buffer();
        spiller = new Spiller(storage, buffer);
        cleaningPolicy = new CleaningPolicy(storage.log(), storage.settings());
        damage = recovered.damage();
        verifier = new SegmentVerifier(storage, index, damage);
        Merger merger = new Merger(storage, recovered.mergeCandidates(), cleaningPolicy, damage);
        Flusher flusher = new Flusher(storage, buffer, headerCache, merger, damage);
        Cleaner cleaner = new Cleaner(storage, cleaningPolicy, damage, flusher, merger, scheduler);
        checkpointer = new CheckpointJob(BackgroundWork.CHECKPOINT, storage, flusher, spiller, cleaner);
        purger = new CheckpointJob(BackgroundWork.PURGE, storage, flusher, spiller, cleaner);
        importWriter = new ImportWriter(storage, flusher, cleaner);
        RangeEraser rangeEraser = new RangeEraser(storage, flusher, spiller, cleaner);
        deferredEraser = new DeferredEraser(storage, rangeEraser);
        spareAllocator = new SpareAllocator(storage, index);
        pipeline = new Pipeline(
                disk.openQueue("store"),
                storage,
                scheduler,
                // The cleaner has two turns, because it visits its own output as well as that of checkpoints.
                List.of(
                        cleaner,
                        spiller,
                        importWriter,
                        checkpointer,
                        cleaner,
                        purger,
                        deferredEraser,
                        rangeEraser,
                        merger,
                        verifier,
                        spareAllocator));
        WorkQueue populationQueue = disk.openQueue("cache");
        index.setPopulationQueue(populationQueue);
        cache = new RecordCache(storage.settings().recordCacheBytes(), populationQueue);
        prefetcher = new Prefetcher(index, cache.createPrefetch());
        DeletedRanges deletedRanges = new DeletedRanges();
        readAhead =
                new ReadAhead(storage.settings(), disk.openQueue("read-ahead"), storage.files(), cache, buffer, index);
        exporter = new ExtentExporter(disk.openQueue("export"), storage.files(), index, buffer);
        reader = new RecordReader(
                index,
                headerCache,
                cache,
                buffer,
                deletedRanges,
                damage,
                storage.shardReader(),
                storage.salvageReader(),
                new Loader(disk, storage.files(), storage.shardReader().getSource()),
                readAhead);
        writer = new RecordWriter(recovered, cache, deletedRanges, spiller, importWriter, pipeline);
    }

    /**
     * Names a file that is absent, short or unreadable, without which an open would overwrite records. It changes nothing.
     *
     * @param mayBeNew a directory without segments needs no manifest
     */
    public static Optional<String> findMissingFile(Disk disk, boolean mayBeNew) {
        return StoreRecovery.findMissingFile(disk, mayBeNew);
    }

    /**
     * Opens the store in a directory of its own, which may be empty. It blocks during recovery. It may be called on any
     * thread, since background work starts only with a later call.
     */
    public static SegmentStore open(Disk disk, SegmentStoreSettings settings) {
        return open(disk, settings, Scheduler.createUnpaced());
    }

    /** Opens a store whose background work {@code scheduler} paces. */
    public static SegmentStore open(Disk disk, SegmentStoreSettings settings, Scheduler scheduler) {
        return open(disk, settings, scheduler, false);
    }

    /**
     * With {@code isCopy}, the files may have been read at different times. A segment can then have contents that the
     * manifest records as erased, so the first purge repeats all erasures.
     */
    public static SegmentStore open(Disk disk, SegmentStoreSettings settings, Scheduler scheduler, boolean isCopy) {
        return open(disk, settings, scheduler, isCopy, Runnable::run);
    }

    /** {@code executor} reads files and touches new memory beside this thread, until the store is open. */
    public static SegmentStore open(
            Disk disk, SegmentStoreSettings settings, Scheduler scheduler, boolean isCopy, Executor executor) {
        DamageMarker damageMarker = new DamageMarker(disk, disk.listFiles().contains(DamageMarker.NAME));
        SegmentFiles files = new SegmentFiles(disk);
        CustomerIndex index = new CustomerIndex(settings);
        try {
            return new SegmentStore(
                    disk,
                    damageMarker,
                    StoreRecovery.recoverStore(
                            disk, settings, index, files, damageMarker, scheduler::getPolledNanos, isCopy, executor),
                    scheduler);
        } catch (RuntimeException e) {
            files.close();
            index.close();
            throw e;
        }
    }

    @Override
    public void prefetchRequests(List<RequestView> requests) {
        prefetcher.prefetchRequests(requests);
    }

    @Override
    public boolean readRecord(long digestHigh, long digestLow, Slice key, RecordView target) {
        return reader.readRecord(digestHigh, digestLow, key, target);
    }

    @Override
    public ScanStatus scanPrefix(long digestHigh, long digestLow, ScanView scan, Predicate<RecordView> visitor) {
        return reader.scanPrefix(digestHigh, digestLow, scan, visitor);
    }

    @Override
    public void announceChange(ChangeView change) {
        prefetcher.announceChange(change);
    }

    @Override
    public void announceHeader(long digestHigh) {
        prefetcher.announceHeader(digestHigh);
    }

    @Override
    public boolean mayHaveCachedRecords(long digestHigh) {
        Customer customer = index.guessCustomer(digestHigh);
        return customer != null && cache.mayHaveEntries(customer);
    }

    @Override
    public void prefetchChanges() {
        prefetcher.prefetchChanges();
    }

    @Override
    public long getIndexBytes() {
        return index.getUsedBytes();
    }

    @Override
    public long getIndexLimitBytes() {
        return storage.settings().getIndexLimitBytes();
    }

    @Override
    public long getCustomerCount() {
        return index.getVisibleCount();
    }

    @Override
    public void setCacheFillExecutor(Consumer<Runnable> executor) {
        readAhead.setFillExecutor(executor);
    }

    @Override
    public ReadAheadStatus getReadAheadStatus() {
        return readAhead.getStatus();
    }

    @Override
    public void readCustomerAhead(Digest digest) {
        Customer customer = index.findVisible(digest);
        if (customer != null) {
            readAhead.addCustomer(customer);
        }
    }

    @Override
    public CacheCounts getCacheCounts() {
        return reader.getCacheCounts();
    }

    @Override
    public long getLargeBlockByteCount() {
        return reader.getLargeBlockByteCount();
    }

    @Override
    public void setReadLimit(int byteCount) {
        reader.setReadLimit(byteCount);
    }

    @Override
    public void setNonBlocking(boolean isNonBlocking) {
        reader.setNonBlocking(isNonBlocking);
    }

    @Override
    public boolean isCold() {
        return reader.isCold();
    }

    @Override
    public LoadStatus loadRecords(Runnable reads, boolean forcesTrial, Runnable onLoaded) {
        return reader.loadRecords(reads, forcesTrial, onLoaded);
    }

    @Override
    public boolean pollLoadProgress() {
        return reader.pollLoadProgress();
    }

    @Override
    public void prefetchHeaders(LongList digestHighs) {
        prefetcher.prefetchHeaders(digestHighs);
    }

    @Override
    public boolean readHeader(long digestHigh, long digestLow, HeaderView target) {
        return reader.readHeader(digestHigh, digestLow, target);
    }

    @Override
    public @Nullable StoredRecord getRecord(Digest digest, ByteString key) {
        return reader.getRecord(digest, key);
    }

    @Override
    public void scanRecords(
            Digest digest,
            ByteString fromKey,
            @Nullable ByteString toKey,
            boolean reverse,
            Predicate<StoredRecord> visitor) {
        reader.scanRecords(digest, fromKey, toKey, reverse, visitor);
    }

    @Override
    public void apply(ChangeView change) {
        writer.apply(change);
    }

    @Override
    public SortedMutations sortMutations(Slice mutations) {
        return writer.sortMutations(mutations);
    }

    @Override
    public ExtentBatch createExtentBatch() {
        return exporter.createBatch();
    }

    @Override
    public @Nullable SortedMutations verifyExtents(Digest digest, Slice extents, Slice mutations) {
        return writer.verifyExtents(digest, extents, mutations);
    }

    @Override
    public boolean hasImportBacklog() {
        return importWriter.hasBacklog();
    }

    @Override
    public Import beginImport(Digest digest, int generation) {
        return writer.beginImport(digest, generation);
    }

    @Override
    public ScannedSlice scanSlice(
            Digest digest, ByteString fromKey, long minVersion, long maxScannedBytes, Predicate<RecordView> visitor) {
        return reader.scanSlice(digest, fromKey, minVersion, maxScannedBytes, visitor);
    }

    @Override
    public boolean salvageRecords(
            Digest digest, ByteString fromKey, ByteString endKey, Predicate<StoredRecord> visitor) {
        return reader.salvageRecords(digest, fromKey, endKey, visitor);
    }

    @Override
    public ScannedSlice salvageSlice(
            Digest digest,
            ByteString fromKey,
            long maxScannedBytes,
            Consumer<StoredRecord> visitor,
            Consumer<KeyRange> onLoss) {
        return reader.salvageSlice(digest, fromKey, maxScannedBytes, visitor, onLoss);
    }

    @Override
    public boolean salvageRecord(Digest digest, ByteString key, Consumer<StoredRecord> visitor) {
        return reader.salvageRecord(digest, key, visitor);
    }

    @Override
    public boolean hasDelta(Digest digest, long baseSequence) {
        return reader.hasDelta(digest, baseSequence);
    }

    @Override
    public void setRetainsDeletions(boolean retainsDeletions) {
        storage.deletionRetention().setEnabled(retainsDeletions);
    }

    @Override
    public void reclaimSpaceWhenFull() {
        storage.space().reserveCleaningSpare();
    }

    @Override
    public boolean acceptsDelta(Digest digest) {
        return writer.acceptsDelta(digest);
    }

    @Override
    public Import beginDeltaImport(Digest digest) {
        return writer.beginDeltaImport(digest);
    }

    @Override
    public void removeCustomers(Digest first, Digest last) {
        DigestRange range = new DigestRange(first, last);
        int previousCount = index.getVisibleCount();
        writer.removeCustomers(range);
        unsavedRemovals.addRemoval(range, previousCount - index.getVisibleCount());
        cleaningPolicy.noteRemovals();
    }

    @Override
    public boolean isResident(Digest digest) {
        return headerCache.isResident(digest);
    }

    @Override
    public void visitHeaders(Digest first, BiPredicate<Digest, HeaderView> visitor) {
        index.visitHeaders(first, visitor);
    }

    @Override
    public List<IndexEntry> listCustomers(Digest first, Digest last, int limit) {
        return index.listVisibleCustomers(first, last, limit);
    }

    @Override
    public NavigableMap<Digest, QuarantinedCustomer> getQuarantinedCustomers() {
        return headerCache.getQuarantinedCustomers();
    }

    @Override
    public List<Digest> listCustomersWithWork(Digest first, Digest last) {
        return headerCache.listCustomersWithWork(first, last);
    }

    @Override
    public NavigableSet<Digest> getCustomersWithUnfinishedMoves() {
        return headerCache.getCustomersWithUnfinishedMoves();
    }

    @Override
    public void checkpoint(Runnable onDurable) {
        prepareCheckpoint().accept(onDurable);
    }

    @Override
    public Consumer<Runnable> prepareCheckpoint() {
        ChangeBuffer.Mark mark = buffer.createMark();
        boolean clearsDamage = damageCleared;
        long removalCount = unsavedRemovals.getAddedCount();
        long importCount = importWriter.getQueuedCount();
        return onDurable -> startCheckpoint(mark, removalCount, importCount, clearsDamage, onDurable);
    }

    private void startCheckpoint(
            ChangeBuffer.Mark mark, long removalCount, long importCount, boolean clearsDamage, Runnable onDurable) {
        if (checkpointer.isInProgress()) {
            throw new IllegalStateException("A checkpoint is already in progress");
        }
        writer.spillOpenImports();
        UnsavedRemovals.Batch removals = unsavedRemovals.takeRemovals(removalCount);
        startRequest(
                checkpointer,
                removals.customerCount()
                        + importWriter.countCustomers(importCount)
                        + buffer.countChangedCustomers(mark),
                drainCustomers(new DigestCursor(index, removals.ranges()), importCount, mark),
                null,
                clearsDamage ? damageMarker::remove : () -> {},
                () -> {
                    buffer.releaseNodes(mark);
                    if (clearsDamage) {
                        damaged = false;
                        damageCleared = false;
                    }
                    onDurable.run();
                });
    }

    @Override
    public void purge(Consumer<Set<Digest>> onPartlyErased, Runnable onErased) {
        if (purger.isInProgress()) {
            throw new IllegalStateException("A purge is already in progress");
        }
        reader.zeroBuffers();
        PendingErasures.Purge purge = storage.erasures().takePurge(writer::loadForFlush);
        CustomerEraser eraser = new CustomerEraser(storage, purge.customers());
        long headId = storage.log().getHeadId();
        startRequest(
                purger,
                0,
                eraser,
                eraser,
                () -> {},
                () -> runAfterBackgroundReads(() -> {
                    deferredEraser.addPurge(
                            eraser.getDeferredErasures(), purge.removedCustomers(), headId, onPartlyErased, () -> {
                                purge.onErased().run();
                                onErased.run();
                            });
                    pipeline.startNextStep();
                }));
    }

    @Override
    public long getDirtyBytes() {
        pipeline.resumeIfStalled();
        if (spareAllocator.pollNewDemand()) {
            pipeline.startNextStep();
        }
        long nativeBytes = storage.settings().nativeBytes();
        cache.limitSize(nativeBytes - getIndexBytes(), nativeBytes / CACHE_MARGIN_DIVISOR);
        return buffer.getDirtyBytes();
    }

    @Override
    public void runAfterDeferredErasures(Digest digest, Runnable onErased) {
        deferredEraser.runAfterErasures(digest, onErased);
    }

    @Override
    public long getExecutingStepNumber() {
        return pipeline.getExecutingStepNumber();
    }

    @Override
    public double getCheckpointProgress() {
        return checkpointer.getProgress();
    }

    @Override
    public long getUsableBytes() {
        return storage.space().getUsableBytes();
    }

    @Override
    public long getSpareBytes() {
        return hasCapacity()
                ? Math.max(0, storage.space().getRoomBytes() - CHECKPOINT_SPACE_FACTOR * buffer.getUnwrittenBytes())
                : 0;
    }

    @Override
    public long estimateCustomerBytes(Digest digest) {
        Customer customer = storage.index().findVisible(digest);
        return customer == null ? 0 : ChangeBuffer.estimateRecordBytes(customer);
    }

    @Override
    public long getStoredBytes() {
        return (long) storage.files().getOpenCount() * storage.settings().segmentBytes();
    }

    @Override
    public long getLiveBytes() {
        return storage.log().getLiveBytes();
    }

    @Override
    public boolean hasCapacity() {
        return !pipeline.resumeIfStalled()
                && storage.space().hasRoomFor(CHECKPOINT_SPACE_FACTOR * buffer.getUnwrittenBytes());
    }

    @Override
    public boolean canSaveChanges(long byteCount) {
        long dirtyBytes = buffer.getUnwrittenBytes() + byteCount;
        // A checkpoint merges no more than the store has.
        long outputBytes = Math.min(CHECKPOINT_SPACE_FACTOR * dirtyBytes, dirtyBytes + getLiveBytes());
        return !pipeline.resumeIfStalled() && storage.space().fitsBesidePurges(Storage.addOverhead(outputBytes));
    }

    @Override
    public boolean isCustomerDamaged(long digestHigh, long digestLow) {
        return damage.isDamaged(digestHigh, digestLow);
    }

    @Override
    public List<Digest> listDamagedCustomers(Digest first, Digest last, int limit) {
        return damage.listCustomers(first, last, limit);
    }

    @Override
    public void markCustomerDamaged(Digest digest) {
        Customer customer = index.find(digest);
        if (customer != null) {
            damage.markOutdated(customer);
        }
    }

    @Override
    public void verifySlice(int maxBytes, Consumer<VerifiedSlice> onVerified) {
        verifier.startRequest(maxBytes, onVerified);
        pipeline.startNextStep();
    }

    @Override
    public boolean isDamaged() {
        return damaged;
    }

    @Override
    public void clearDamage() {
        damageCleared = damaged;
    }

    @Override
    public long getCommitNumber() {
        return storage.log().getCommitNumber();
    }

    @Override
    public void requireCommitNumber(long commitNumber, long highestCommitNumber) {
        if (getCommitNumber() < commitNumber) {
            damageMarker.create();
            damaged = true;
        }
        storage.log().setMinNextCommitNumber(highestCommitNumber + 1);
    }

    @Override
    public void close() {
        pipeline.close();
        reader.close();
        readAhead.close();
        exporter.close();
        cache.close();
        index.close();
        storage.files().close();
    }

    CustomerIndex getIndex() {
        return index;
    }

    /** Returns the customers of a checkpoint. Removals come first, because they make other changes obsolete. */
    private CustomerCursor drainCustomers(Iterator<Digest> removedDigests, long importCount, ChangeBuffer.Mark mark) {
        return new CustomerCursor() {
            @Override
            public boolean hasNext() {
                return removedDigests.hasNext()
                        || importWriter.countCustomers(importCount) > 0
                        || buffer.countChangedCustomers(mark) > 0;
            }

            @Override
            public Customer loadNext() {
                if (removedDigests.hasNext()) {
                    return writer.loadForFlush(removedDigests.next());
                }
                return importWriter.countCustomers(importCount) > 0
                        ? importWriter.takeCustomer()
                        : buffer.takeChangedCustomer(mark);
            }
        };
    }

    private void runAfterBackgroundReads(Runnable action) {
        readAhead.runAfterBatches(() -> exporter.runAfterReads(action));
    }

    private void startRequest(
            CheckpointJob job,
            int customerCount,
            CustomerCursor customers,
            @Nullable CustomerEraser eraser,
            Runnable afterCommit,
            Runnable onCompleted) {
        job.startRequest(
                new CheckpointJob.Request(customerCount, buffer.getDirtyBytes(), customers, eraser, afterCommit, () -> {
                    cleaningPolicy.advanceHorizon();
                    onCompleted.run();
                }));
        pipeline.startNextStep();
    }
}
