package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.QuarantinedCustomer;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.ExtentBatch;
import io.domicile.storage.RecordStore;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Shows every header that a replica applies or installs to {@code observer}. Each of them is committed.
 *
 * @param allowsGaps true once a test has destroyed committed changes, so that a change may stand for lost ones
 */
record ObservedStore(
        RecordStore delegate,
        BiConsumer<Digest, CustomerHeader> observer,
        Consumer<ChangeView> changeObserver,
        BooleanSupplier allowsGaps,
        ExtraTrials trials,
        DamageOnRead damageOnRead)
        implements RecordStore {
    @Override
    public void apply(ChangeView change) {
        Digest digest = change.getDigest();
        CustomerHeader header = change.getHeader().toMessage();
        boolean clear = change.isClear();
        checkOrder(
                digest,
                header,
                clear,
                change.getSequenceOffset() + (allowsGaps.getAsBoolean() ? change.getLostChangeCount() : 0));
        Environment.require(
                allowsGaps.getAsBoolean()
                        || header.getCommitTime()
                                == change.toMessage().getHeader().getCommitTime(),
                Invariant.COMMIT_TIME,
                () -> "a replica raises the commit time of " + digest + " without a disaster");
        observer.accept(digest, header);
        changeObserver.accept(change);
        delegate.apply(change);
    }

    @Override
    public SortedMutations sortMutations(Slice mutations) {
        return delegate.sortMutations(mutations);
    }

    @Override
    public ExtentBatch createExtentBatch() {
        return delegate.createExtentBatch();
    }

    @Override
    public SortedMutations verifyExtents(Digest digest, Slice extents, Slice mutations) {
        return delegate.verifyExtents(digest, extents, mutations);
    }

    @Override
    public boolean hasImportBacklog() {
        return delegate.hasImportBacklog();
    }

    @Override
    public Import beginImport(Digest digest, int generation) {
        return observeImport(digest, delegate.beginImport(digest, generation));
    }

    private Import observeImport(Digest digest, Import delegateImport) {
        return new Import() {
            @Override
            public void add(List<StoredRecord> mutations) {
                delegateImport.add(mutations);
            }

            @Override
            public void add(SortedMutations mutations) {
                delegateImport.add(mutations);
            }

            @Override
            public void install(CustomerHeader header) {
                checkOrder(digest, header, true, 0);
                observer.accept(digest, header);
                delegateImport.install(header);
            }

            @Override
            public void discard() {
                delegateImport.discard();
            }
        };
    }

    @Override
    public boolean readRecord(long digestHigh, long digestLow, Slice key, RecordView target) {
        return delegate.readRecord(digestHigh, digestLow, key, target);
    }

    @Override
    public ScanStatus scanPrefix(long digestHigh, long digestLow, ScanView scan, Predicate<RecordView> visitor) {
        return delegate.scanPrefix(digestHigh, digestLow, scan, visitor);
    }

    @Override
    public void announceChange(ChangeView change) {
        delegate.announceChange(change);
    }

    @Override
    public void announceHeader(long digestHigh) {
        delegate.announceHeader(digestHigh);
    }

    @Override
    public void prefetchChanges() {
        delegate.prefetchChanges();
    }

    @Override
    public boolean mayHaveCachedRecords(long digestHigh) {
        return delegate.mayHaveCachedRecords(digestHigh);
    }

    @Override
    public long getIndexBytes() {
        return delegate.getIndexBytes();
    }

    @Override
    public long getIndexLimitBytes() {
        return delegate.getIndexLimitBytes();
    }

    @Override
    public long getCustomerCount() {
        return delegate.getCustomerCount();
    }

    @Override
    public void setCacheFillExecutor(Consumer<Runnable> executor) {
        delegate.setCacheFillExecutor(executor);
    }

    @Override
    public ReadAheadStatus getReadAheadStatus() {
        return delegate.getReadAheadStatus();
    }

    @Override
    public void readCustomerAhead(Digest digest) {
        delegate.readCustomerAhead(digest);
    }

    @Override
    public CacheCounts getCacheCounts() {
        return delegate.getCacheCounts();
    }

    @Override
    public long getLargeBlockByteCount() {
        return delegate.getLargeBlockByteCount();
    }

    @Override
    public void setReadLimit(int byteCount) {
        delegate.setReadLimit(byteCount);
    }

    @Override
    public void setNonBlocking(boolean isNonBlocking) {
        delegate.setNonBlocking(isNonBlocking);
    }

    @Override
    public boolean isCold() {
        return delegate.isCold();
    }

    @Override
    public LoadStatus loadRecords(Runnable reads, boolean forcesTrial, Runnable onLoaded) {
        Runnable trial = () -> damageOnRead.runTrial(reads);
        trials.runTrials(trial);
        return delegate.loadRecords(trial, forcesTrial, onLoaded);
    }

    @Override
    public boolean pollLoadProgress() {
        return delegate.pollLoadProgress();
    }

    @Override
    public boolean readHeader(long digestHigh, long digestLow, HeaderView target) {
        return delegate.readHeader(digestHigh, digestLow, target);
    }

    @Override
    public void prefetchRequests(List<RequestView> requests) {
        delegate.prefetchRequests(requests);
    }

    @Override
    public StoredRecord getRecord(Digest digest, ByteString key) {
        damageOnRead.checkLookup(delegate, digest, key);
        return trials.isMissing(key) ? null : delegate.getRecord(digest, key);
    }

    @Override
    public void scanRecords(
            Digest digest, ByteString fromKey, ByteString toKey, boolean reverse, Predicate<StoredRecord> visitor) {
        delegate.scanRecords(digest, fromKey, toKey, reverse, visitor);
    }

    @Override
    public ScannedSlice scanSlice(
            Digest digest, ByteString fromKey, long minVersion, long maxScannedBytes, Predicate<RecordView> visitor) {
        return trials.isMissing(fromKey)
                ? ScannedSlice.EMPTY
                : damageOnRead.runScan(
                        delegate,
                        digest,
                        visitor,
                        checkingVisitor ->
                                delegate.scanSlice(digest, fromKey, minVersion, maxScannedBytes, checkingVisitor));
    }

    @Override
    public boolean salvageRecords(
            Digest digest, ByteString fromKey, ByteString endKey, Predicate<StoredRecord> visitor) {
        return delegate.salvageRecords(digest, fromKey, endKey, visitor);
    }

    @Override
    public ScannedSlice salvageSlice(
            Digest digest,
            ByteString fromKey,
            long maxScannedBytes,
            Consumer<StoredRecord> visitor,
            Consumer<KeyRange> onLoss) {
        return delegate.salvageSlice(digest, fromKey, maxScannedBytes, visitor, onLoss);
    }

    @Override
    public boolean salvageRecord(Digest digest, ByteString key, Consumer<StoredRecord> visitor) {
        return delegate.salvageRecord(digest, key, visitor);
    }

    @Override
    public boolean hasDelta(Digest digest, long baseSequence) {
        return delegate.hasDelta(digest, baseSequence);
    }

    @Override
    public void setRetainsDeletions(boolean retainsDeletions) {
        delegate.setRetainsDeletions(retainsDeletions);
    }

    @Override
    public long getSpareBytes() {
        return delegate.getSpareBytes();
    }

    @Override
    public long estimateCustomerBytes(Digest digest) {
        return delegate.estimateCustomerBytes(digest);
    }

    @Override
    public boolean acceptsDelta(Digest digest) {
        return delegate.acceptsDelta(digest);
    }

    @Override
    public Import beginDeltaImport(Digest digest) {
        return observeImport(digest, delegate.beginDeltaImport(digest));
    }

    @Override
    public void removeCustomers(Digest first, Digest last) {
        delegate.removeCustomers(first, last);
    }

    @Override
    public boolean isResident(Digest digest) {
        return delegate.isResident(digest);
    }

    @Override
    public void visitHeaders(Digest first, BiPredicate<Digest, HeaderView> visitor) {
        delegate.visitHeaders(first, visitor);
    }

    @Override
    public List<IndexEntry> listCustomers(Digest first, Digest last, int limit) {
        return delegate.listCustomers(first, last, limit);
    }

    @Override
    public NavigableMap<Digest, QuarantinedCustomer> getQuarantinedCustomers() {
        return delegate.getQuarantinedCustomers();
    }

    @Override
    public List<Digest> listCustomersWithWork(Digest first, Digest last) {
        return delegate.listCustomersWithWork(first, last);
    }

    @Override
    public NavigableSet<Digest> getCustomersWithUnfinishedMoves() {
        return delegate.getCustomersWithUnfinishedMoves();
    }

    @Override
    public void checkpoint(Runnable onDurable) {
        delegate.checkpoint(onDurable);
    }

    @Override
    public Consumer<Runnable> prepareCheckpoint() {
        return delegate.prepareCheckpoint();
    }

    @Override
    public void purge(Consumer<Set<Digest>> onPartlyErased, Runnable onErased) {
        delegate.purge(onPartlyErased, onErased);
    }

    @Override
    public void runAfterDeferredErasures(Digest digest, Runnable onErased) {
        delegate.runAfterDeferredErasures(digest, onErased);
    }

    @Override
    public long getExecutingStepNumber() {
        return delegate.getExecutingStepNumber();
    }

    @Override
    public double getCheckpointProgress() {
        return delegate.getCheckpointProgress();
    }

    @Override
    public long getUsableBytes() {
        return delegate.getUsableBytes();
    }

    @Override
    public long getStoredBytes() {
        return delegate.getStoredBytes();
    }

    @Override
    public long getDirtyBytes() {
        return delegate.getDirtyBytes();
    }

    @Override
    public boolean hasCapacity() {
        return delegate.hasCapacity();
    }

    @Override
    public boolean isCustomerDamaged(long digestHigh, long digestLow) {
        return delegate.isCustomerDamaged(digestHigh, digestLow);
    }

    @Override
    public List<Digest> listDamagedCustomers(Digest first, Digest last, int limit) {
        return delegate.listDamagedCustomers(first, last, limit);
    }

    @Override
    public void markCustomerDamaged(Digest digest) {
        delegate.markCustomerDamaged(digest);
    }

    @Override
    public void verifySlice(int maxBytes, Consumer<VerifiedSlice> onVerified) {
        delegate.verifySlice(maxBytes, onVerified);
    }

    @Override
    public boolean isDamaged() {
        return delegate.isDamaged();
    }

    @Override
    public void clearDamage() {
        delegate.clearDamage();
    }

    @Override
    public long getCommitNumber() {
        return delegate.getCommitNumber();
    }

    @Override
    public void requireCommitNumber(long commitNumber, long highestCommitNumber) {
        delegate.requireCommitNumber(commitNumber, highestCommitNumber);
    }

    @Override
    public void close() {
        delegate.close();
    }

    /**
     * Only a change that replaces all records, or one to damaged records, may skip sequence numbers. None may go back,
     * and only a repair may stay at the same one.
     */
    private void checkOrder(Digest digest, CustomerHeader header, boolean replacesRecords, long skippedCount) {
        CustomerHeader previous = delegate.getHeader(digest);
        boolean damaged = delegate.isCustomerDamaged(digest);
        long nextSequence = previous == null ? 1 : previous.getSequence() + (damaged && replacesRecords ? 0 : 1);
        Environment.require(
                replacesRecords || damaged
                        ? header.getSequence() >= nextSequence
                        : skippedCount >= 0 && header.getSequence() == nextSequence + skippedCount,
                Invariant.ONE_HOME,
                () -> "a replica applies sequence " + header.getSequence() + " of " + digest + ", expected "
                        + (nextSequence + skippedCount));
        Environment.require(
                previous == null
                        || header.getSequence() == previous.getSequence()
                        || header.getCommitTime() > previous.getCommitTime(),
                Invariant.COMMIT_TIME,
                () -> "a replica applies commit time " + header.getCommitTime() + " of " + digest + " after "
                        + previous.getCommitTime());
    }
}
