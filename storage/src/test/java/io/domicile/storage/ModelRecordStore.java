package io.domicile.storage;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.QuarantinedCustomer;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The simplest store that meets the contract, all in memory. It never drops an expired record. */
public final class ModelRecordStore implements RecordStore {
    /** Never changed once stored, so copying the map of customers takes a snapshot. */
    private record Customer(CustomerHeader header, NavigableMap<ByteString, StoredRecord> records, boolean damaged) {}

    private final Executor completionExecutor;
    private final NavigableMap<Digest, Customer> customers = new TreeMap<>();
    private NavigableMap<Digest, Customer> durableCustomers = new TreeMap<>();
    private long dirtyBytes;
    private boolean closed;

    /** {@code completionExecutor} must run its tasks later, on the caller's thread. */
    public ModelRecordStore(Executor completionExecutor) {
        this.completionExecutor = completionExecutor;
    }

    /** Closes this store and returns one with the state of its last completed checkpoint. */
    public ModelRecordStore reopenAfterCrash(Executor newCompletionExecutor) {
        close();
        ModelRecordStore store = new ModelRecordStore(newCompletionExecutor);
        store.customers.putAll(durableCustomers);
        store.durableCustomers = durableCustomers;
        return store;
    }

    /** Searches the keys and values of the current and the durable state. */
    public boolean containsBytes(byte[] pattern) {
        return List.of(customers, durableCustomers).stream()
                .flatMap(state -> state.values().stream())
                .flatMap(customer -> customer.records.values().stream())
                .anyMatch(record -> ByteSearch.containsBytes(record.toByteArray(), pattern));
    }

    @Override
    public boolean isResident(Digest digest) {
        CustomerHeader header = getHeader(digest);
        return header != null && HeaderView.isResident(header.getPlacement());
    }

    @Override
    public boolean readHeader(long digestHigh, long digestLow, HeaderView target) {
        CustomerHeader header = getHeader(new Digest(digestHigh, digestLow));
        if (header != null) {
            target.copyFrom(header);
        }
        return header != null;
    }

    @Override
    public boolean readRecord(long digestHigh, long digestLow, Slice key, RecordView target) {
        StoredRecord record = getRecord(new Digest(digestHigh, digestLow), key.toByteString());
        if (record != null) {
            target.readFields(new ProtoReader().wrap(new Slice().wrap(record.toByteArray())));
        }
        return record != null;
    }

    @Override
    public ScanStatus scanPrefix(long digestHigh, long digestLow, ScanView scan, Predicate<RecordView> visitor) {
        ByteString prefix = scan.getPrefix().toByteString();
        ByteString toKey = prefix.concat(ByteString.copyFrom(new byte[] {SYSTEM_KEY_PREFIX}));
        scanRecords(new Digest(digestHigh, digestLow), prefix, toKey, scan.getReverse(), record -> {
            int order = Slice.copyOf(record.getKey()).compareBytes(scan.getAfterKey());
            boolean isSkipped = !scan.getAfterKey().isEmpty() && (scan.getReverse() ? order >= 0 : order <= 0);
            return isSkipped || visitor.test(RecordView.copyOf(record));
        });
        return ScanStatus.COMPLETE;
    }

    @Override
    public long getIndexBytes() {
        return 0;
    }

    @Override
    public long getIndexLimitBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public long getCustomerCount() {
        return customers.size();
    }

    @Override
    public void setCacheFillExecutor(Consumer<Runnable> executor) {}

    @Override
    public ReadAheadStatus getReadAheadStatus() {
        return ReadAheadStatus.UNAVAILABLE;
    }

    @Override
    public void readCustomerAhead(Digest digest) {}

    @Override
    public CacheCounts getCacheCounts() {
        return new CacheCounts(0, 0, 0);
    }

    @Override
    public long getLargeBlockByteCount() {
        return 0;
    }

    @Override
    public void setReadLimit(int byteCount) {
        throw new UnsupportedOperationException("the model has no read limit");
    }

    @Override
    public void setNonBlocking(boolean isNonBlocking) {}

    @Override
    public boolean isCold() {
        return false;
    }

    @Override
    public LoadStatus loadRecords(Runnable reads, boolean forcesTrial, Runnable onLoaded) {
        return LoadStatus.READY;
    }

    @Override
    public boolean pollLoadProgress() {
        return true;
    }

    @Override
    public @Nullable CustomerHeader getHeader(Digest digest) {
        Customer customer = customers.get(digest);
        return customer == null ? null : customer.header;
    }

    @Override
    public @Nullable StoredRecord getRecord(Digest digest, ByteString key) {
        return getIntactRecords(digest).get(key);
    }

    @Override
    public void scanRecords(
            Digest digest,
            ByteString fromKey,
            @Nullable ByteString toKey,
            boolean reverse,
            Predicate<StoredRecord> visitor) {
        NavigableMap<ByteString, StoredRecord> range = getIntactRecords(digest).tailMap(fromKey, true);
        if (toKey != null) {
            if (range.comparator().compare(fromKey, toKey) >= 0) {
                return;
            }
            range = range.headMap(toKey, false);
        }
        Collection<StoredRecord> records = (reverse ? range.descendingMap() : range).values();
        for (StoredRecord record : records) {
            if (!visitor.test(record)) {
                return;
            }
        }
    }

    @Override
    public void apply(ChangeView change) {
        apply(
                change.getDigest(),
                change.getHeader().toMessage(),
                change.isClear(),
                change.toMessage().getMutationsList());
    }

    @Override
    public void apply(Digest digest, CustomerHeader header, boolean clear, List<StoredRecord> mutations) {
        NavigableMap<ByteString, StoredRecord> records = clear ? createRecordMap() : new TreeMap<>(getRecords(digest));
        for (StoredRecord mutation : mutations) {
            dirtyBytes += mutation.getSerializedSize();
            if (mutation.getDeleted()) {
                records.remove(mutation.getKey());
            } else {
                records.put(mutation.getKey(), mutation);
            }
        }
        dirtyBytes += header.getSerializedSize();
        customers.put(digest, new Customer(header, records, !clear && isCustomerDamaged(digest)));
    }

    private record MutationList(List<StoredRecord> mutations) implements SortedMutations {
        @Override
        public long getSizeBytes() {
            return mutations.stream().mapToLong(StoredRecord::getSerializedSize).sum();
        }
    }

    @Override
    public SortedMutations sortMutations(Slice mutations) {
        return new MutationList(mutations.parseMessage(Change.parser()).getMutationsList());
    }

    @Override
    public ExtentBatch createExtentBatch() {
        throw new UnsupportedOperationException("The model has no extents");
    }

    @Override
    public SortedMutations verifyExtents(Digest digest, Slice extents, Slice mutations) {
        throw new UnsupportedOperationException("The model has no extents");
    }

    @Override
    public boolean hasImportBacklog() {
        return false;
    }

    @Override
    public Import beginImport(Digest digest, int generation) {
        return createImport(digest, true);
    }

    private Import createImport(Digest digest, boolean clear) {
        List<StoredRecord> stagedMutations = new ArrayList<>();
        return new Import() {
            @Override
            public void add(List<StoredRecord> mutations) {
                stagedMutations.addAll(mutations);
            }

            @Override
            public void add(SortedMutations mutations) {
                add(((MutationList) mutations).mutations());
            }

            @Override
            public void install(CustomerHeader header) {
                apply(digest, header, clear, stagedMutations);
            }

            @Override
            public void discard() {
                stagedMutations.clear();
            }
        };
    }

    @Override
    public ScannedSlice scanSlice(
            Digest digest, ByteString fromKey, long minVersion, long maxScannedBytes, Predicate<RecordView> visitor) {
        long scannedBytes = 0;
        for (StoredRecord record :
                getIntactRecords(digest).tailMap(fromKey, true).values()) {
            scannedBytes += record.getSerializedSize();
            if ((record.getVersion() >= minVersion && !visitor.test(RecordView.copyOf(record)))
                    || scannedBytes >= maxScannedBytes) {
                return new ScannedSlice(record.getKey().concat(ByteString.copyFrom(new byte[1])), scannedBytes);
            }
        }
        return new ScannedSlice(null, scannedBytes);
    }

    @Override
    public boolean salvageRecords(
            Digest digest, ByteString fromKey, ByteString endKey, Predicate<StoredRecord> visitor) {
        Customer customer = customers.get(digest);
        if (customer != null) {
            for (StoredRecord record :
                    customer.records.subMap(fromKey, endKey).reversed().values()) {
                if (!visitor.test(record)) {
                    break;
                }
            }
        }
        return !isCustomerDamaged(digest);
    }

    @Override
    public boolean salvageRecord(Digest digest, ByteString key, Consumer<StoredRecord> visitor) {
        Optional.ofNullable(customers.get(digest))
                .map(customer -> customer.records.get(key))
                .ifPresent(visitor);
        return !isCustomerDamaged(digest);
    }

    @Override
    public boolean hasDelta(Digest digest, long baseSequence) {
        return false;
    }

    @Override
    public void setRetainsDeletions(boolean retainsDeletions) {
        // It has no deltas.
    }

    @Override
    public long getSpareBytes() {
        return getUsableBytes();
    }

    @Override
    public long estimateCustomerBytes(Digest digest) {
        return 0;
    }

    @Override
    public boolean acceptsDelta(Digest digest) {
        return customers.containsKey(digest) && !isCustomerDamaged(digest);
    }

    @Override
    public Import beginDeltaImport(Digest digest) {
        return createImport(digest, false);
    }

    @Override
    public void removeCustomers(Digest first, Digest last) {
        customers.keySet().removeIf(digest -> digest.compareTo(first) >= 0 && digest.compareTo(last) <= 0);
    }

    @Override
    public void visitHeaders(Digest first, BiPredicate<Digest, HeaderView> visitor) {
        for (var entry : customers.tailMap(first, true).entrySet()) {
            if (!visitor.test(entry.getKey(), new HeaderView().copyFrom(entry.getValue().header))) {
                return;
            }
        }
    }

    @Override
    public List<IndexEntry> listCustomers(Digest first, Digest last, int limit) {
        return customers.tailMap(first, true).entrySet().stream()
                .takeWhile(entry -> entry.getKey().compareTo(last) <= 0)
                .limit(limit)
                .map(entry ->
                        new IndexEntry(entry.getKey(), entry.getValue().header.getSequence()))
                .toList();
    }

    @Override
    public NavigableMap<Digest, QuarantinedCustomer> getQuarantinedCustomers() {
        NavigableMap<Digest, QuarantinedCustomer> quarantined = new TreeMap<>();
        customers.forEach((digest, customer) -> {
            if (Quarantine.isQuarantined(customer.header.getPlacement())) {
                quarantined.put(digest, Quarantine.describeCustomer(digest, customer.header.getPlacement()));
            }
        });
        return quarantined;
    }

    @Override
    public List<Digest> listCustomersWithWork(Digest first, Digest last) {
        return customers.subMap(first, true, last, true).keySet().stream()
                .filter(digest -> customers.get(digest).header.hasWork())
                .toList();
    }

    @Override
    public NavigableSet<Digest> getCustomersWithUnfinishedMoves() {
        return customers.keySet().stream()
                .filter(digest -> customers.get(digest).header.getHasUnfinishedMoves())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public void checkpoint(Runnable onDurable) {
        NavigableMap<Digest, Customer> snapshot = new TreeMap<>(customers);
        long snapshotBytes = dirtyBytes;
        completionExecutor.execute(() -> {
            if (!closed) {
                durableCustomers = snapshot;
                dirtyBytes -= snapshotBytes;
                onDurable.run();
            }
        });
    }

    @Override
    public void purge(Consumer<Set<Digest>> onPartlyErased, Runnable onErased) {
        checkpoint(() -> {
            onPartlyErased.accept(Set.of());
            onErased.run();
        });
    }

    @Override
    public void runAfterDeferredErasures(Digest digest, Runnable onErased) {
        onErased.run();
    }

    @Override
    public long getExecutingStepNumber() {
        return 0;
    }

    @Override
    public double getCheckpointProgress() {
        return 1;
    }

    @Override
    public long getUsableBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public long getStoredBytes() {
        return 0;
    }

    @Override
    public long getDirtyBytes() {
        return dirtyBytes;
    }

    @Override
    public boolean hasCapacity() {
        return true;
    }

    @Override
    public boolean isCustomerDamaged(long digestHigh, long digestLow) {
        Digest digest = new Digest(digestHigh, digestLow);
        Customer customer = customers.get(digest);
        return customer != null && customer.damaged;
    }

    @Override
    public List<Digest> listDamagedCustomers(Digest first, Digest last, int limit) {
        return customers.subMap(first, true, last, true).keySet().stream()
                .filter(this::isCustomerDamaged)
                .limit(limit)
                .toList();
    }

    @Override
    public void markCustomerDamaged(Digest digest) {
        customers.computeIfPresent(digest, (_, customer) -> new Customer(customer.header, customer.records, true));
    }

    @Override
    public void verifySlice(int maxBytes, Consumer<VerifiedSlice> onVerified) {
        completionExecutor.execute(() -> onVerified.accept(new VerifiedSlice(0, true)));
    }

    @Override
    public boolean isDamaged() {
        return false;
    }

    @Override
    public void clearDamage() {
        // Memory is never damaged.
    }

    @Override
    public long getCommitNumber() {
        return 0;
    }

    @Override
    public void requireCommitNumber(long commitNumber, long highestCommitNumber) {
        // Memory has no older copy.
    }

    @Override
    public void close() {
        closed = true;
    }

    private NavigableMap<ByteString, StoredRecord> getIntactRecords(Digest digest) {
        if (isCustomerDamaged(digest)) {
            throw new DamagedCustomerException();
        }
        return getRecords(digest);
    }

    private NavigableMap<ByteString, StoredRecord> getRecords(Digest digest) {
        Customer customer = customers.get(digest);
        return customer == null ? createRecordMap() : customer.records;
    }

    private static NavigableMap<ByteString, StoredRecord> createRecordMap() {
        return new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    }
}
