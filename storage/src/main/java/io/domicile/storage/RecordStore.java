package io.domicile.storage;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.QuarantinedCustomer;
import io.domicile.protocol.wire.StoredRecord;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of one shard: a header and ordered records per customer.
 *
 * <p>Only the shard's thread calls it, and callbacks run later on that thread, never inside the call that registered
 * them. A change is visible at once and durable after the next checkpoint. After a crash each customer, independently
 * of the others, is in exactly one of its past states, no older than the last completed checkpoint.
 *
 * <p>Keys are ordered as unsigned bytes. A store may drop a record whose nonzero {@code expires_at_millis} is at most
 * its customer's {@code watermark_millis}, and may return it until then.
 *
 * <p>A <em>delta</em> is the records and deletions whose version exceeds that of an earlier header, its base. This
 * requires that each mutation has a version above that of the preceding header, and that a key's expiry time never
 * falls. No delta spans a mutation of version 0.
 *
 * <p>A customer whose records fail a checksum or cannot be read becomes <em>damaged</em>. It keeps its header and accepts
 * changes, but reads of its records throw {@link DamagedCustomerException} until a change clears them or an import
 * replaces them. The mark is part of the customer's state, so a checkpoint makes it durable.
 */
public interface RecordStore extends AutoCloseable {
    /** The first byte of the keys that belong to the system. No key of a user contains it. */
    byte SYSTEM_KEY_PREFIX = (byte) 0xFF;

    /** The second and last byte of the system key of a customer's id, which the change feed reads with each change. */
    byte CUSTOMER_ID_KIND = 'c';

    /** The result of {@link #scanPrefix}. */
    enum ScanStatus {
        /** The range or the visitor has ended the scan. */
        COMPLETE,
        /** The scan has visited a record and passed a page's size of deletion markers, and another record follows. */
        PAGE_FULL,
        /** The scan has met many new deletion markers. A repetition gets further. */
        INTERRUPTED
    }

    /** A customer's position in its history. */
    record IndexEntry(Digest digest, long sequence) {}

    /** The calls of {@link #readRecord} and {@link #scanPrefix} that a cache answered, and those that it did not. */
    record CacheCounts(long hitCount, long missCount, long readAheadCustomerCount) {}

    /**
     * The result of {@link #scanSlice}.
     *
     * @param nextKey the key at which the scan continues, or null after the last key
     */
    record ScannedSlice(@Nullable ByteString nextKey, long scannedBytes) {
        public static final ScannedSlice EMPTY = new ScannedSlice(null, 0);
    }

    /** Both keys are inclusive. */
    record KeyRange(ByteString firstKey, ByteString lastKey) {}

    /** The result of {@link #verifySlice}. */
    record VerifiedSlice(long byteCount, boolean endsPass) {}

    /** The result of {@link #sortMutations}, which one import of the same store takes over. */
    interface SortedMutations {
        long getSizeBytes();
    }

    /** A replacement for all records of one customer, built in several steps and invisible until installed. */
    interface Import {
        /** Adds or deletes records. A later mutation of a key overrides an earlier one. */
        void add(List<StoredRecord> mutations);

        /** Does the same without work per record, if the keys follow all earlier ones. */
        void add(SortedMutations mutations);

        /** Atomically replaces the customer's header and records. The header has the import's generation. */
        void install(CustomerHeader header);

        void discard();
    }

    /** The result of {@link #loadRecords}. */
    enum LoadStatus {
        /** The reads can run now without waiting for the disk. */
        READY,
        /** The callback will run once what they missed is in memory. They may then miss more. */
        LOADING,
        /** The reads would wait, and too many loads are in progress to start theirs. */
        OVERLOADED
    }

    /**
     * Finds out whether {@code reads} would wait for the disk, and if so loads their data in the background.
     *
     * @param reads reads records, and has no effects. It may run once as a trial, in
     *     which records that are not in memory appear to be missing.
     * @param forcesTrial runs the trial even if the store is not {@linkplain #isCold cold}
     */
    LoadStatus loadRecords(Runnable reads, boolean forcesTrial, Runnable onLoaded);

    /** Returns false if loads are pending, and no load has finished since the previous call. */
    boolean pollLoadProgress();

    /** Until the next call, makes a read of records throw {@link NotLoadedException} instead of waiting for the device. */
    void setNonBlocking(boolean isNonBlocking);

    /** Returns false while {@link #loadRecords} would return {@code READY} without a trial, unless it is forced. */
    boolean isCold();

    /**
     * Until the next call, makes {@link #readRecord} and {@link #scanPrefix} throw {@link ReadLimitException} instead of reading
     * more than {@code byteCount} bytes of needed values in all. 0 means no limit.
     */
    void setReadLimit(int byteCount);

    /** Returns the total size of the large blocks that reads have loaded, including those that they did not return. */
    long getLargeBlockByteCount();

    /** Copies the header to {@code target}, or returns false if the customer has none. */
    boolean readHeader(long digestHigh, long digestLow, HeaderView target);

    /** Returns whether the customer has a header, and is resident. Unlike {@link #readHeader}, it never reads the disk. */
    boolean isResident(Digest digest);

    /** Points {@code target} at a record until the next call of the store, or returns false if there is none. */
    boolean readRecord(long digestHigh, long digestLow, Slice key, RecordView target);

    /**
     * Visits the records that have the scan's prefix and follow its {@code after_key} in its direction, until {@code
     * visitor} returns false. It omits the keys in which byte 0xFF follows the prefix, and therefore the system's keys.
     * The visitor may modify the view, but must not call the store.
     */
    ScanStatus scanPrefix(long digestHigh, long digestLow, ScanView scan, Predicate<RecordView> visitor);

    /** Hints that these requests, which may be invalid, are about to run. It has no visible effect, and does no I/O. */
    default void prefetchRequests(List<RequestView> requests) {}

    /** Like {@link #prefetchRequests}, for the headers of the customers whose digests have these high halves. */
    default void prefetchHeaders(LongList digestHighs) {}

    /** Adds a change of a customer that this replica serves, and may have cached, to the next {@link #prefetchChanges}. */
    default void announceChange(ChangeView change) {}

    /** Adds only a customer's header to the next {@link #prefetchChanges}. */
    default void announceHeader(long digestHigh) {}

    /** Like {@link #prefetchRequests}, for the announced changes. */
    default void prefetchChanges() {}

    /** Returns a hint whether {@link #announceChange} is useful for a customer whose header was just prefetched. */
    default boolean mayHaveCachedRecords(long digestHigh) {
        return true;
    }

    default @Nullable CustomerHeader getHeader(Digest digest) {
        HeaderView header = new HeaderView();
        return readHeader(digest.high(), digest.low(), header) ? header.toMessage() : null;
    }

    /** Like {@link #readRecord}, for background work: it neither uses nor fills a cache of records. */
    @Nullable
    StoredRecord getRecord(Digest digest, ByteString key);

    /**
     * Visits the records with {@code fromKey <= key < toKey} until {@code visitor} returns false.
     *
     * @param toKey null for no upper bound
     * @param reverse visit in descending order
     */
    void scanRecords(
            Digest digest,
            ByteString fromKey,
            @Nullable ByteString toKey,
            boolean reverse,
            Predicate<StoredRecord> visitor);

    /**
     * Visits records from {@code fromKey} on in ascending order, until {@code visitor} returns false or the work equals a
     * copy of about {@code maxScannedBytes}. It may end without a visit. The visitor must not call the store.
     *
     * @param minVersion 0 for all records; otherwise it selects the records and deletions of at least this version
     */
    ScannedSlice scanSlice(
            Digest digest, ByteString fromKey, long minVersion, long maxScannedBytes, Predicate<RecordView> visitor);

    /**
     * Visits the readable records from {@code fromKey} to below {@code endKey} in descending order, until {@code visitor} returns false. It
     * also reads a damaged customer, and cannot run as a trial. The visitor must not call the store.
     *
     * @return false if a record may be missing or outdated: some data of the range is unreadable, or the customer's
     *     mark comes from {@link #markCustomerDamaged} or from a store of version 4 or earlier
     */
    boolean salvageRecords(Digest digest, ByteString fromKey, ByteString endKey, Predicate<StoredRecord> visitor);

    /**
     * Like {@link #scanSlice} for all readable records, also of a damaged customer. {@code onLoss} receives the bounds of each unreadable
     * block before any record above its first key is visited, perhaps again in the next slice. Within them, a record may be outdated.
     *
     * @throws DamagedCustomerException if some of the damage has no known bounds
     */
    default ScannedSlice salvageSlice(
            Digest digest,
            ByteString fromKey,
            long maxScannedBytes,
            Consumer<StoredRecord> visitor,
            Consumer<KeyRange> onLoss) {
        return scanSlice(digest, fromKey, 0, maxScannedBytes, record -> {
            visitor.accept(record.toMessage());
            return true;
        });
    }

    /** Like {@link #salvageRecords} for the record of {@code key} alone, if it exists. It makes one lookup. */
    boolean salvageRecord(Digest digest, ByteString key, Consumer<StoredRecord> visitor);

    /**
     * Returns whether {@link #scanSlice} finds the whole delta from the header of {@code baseSequence}. It can become false
     * between two slices, when the store drops deletion markers.
     */
    boolean hasDelta(Digest digest, long baseSequence);

    /** Sets whether the store keeps the deletion markers that only a delta needs. It always does during a move. */
    void setRetainsDeletions(boolean retainsDeletions);

    /**
     * Makes the store reclaim dead and overwritten data without {@link #hasCapacity}, at a higher cost per byte. It keeps one more
     * spare file for that. The call precedes every change.
     */
    default void reclaimSpaceWhenFull() {}

    /**
     * Atomically sets the header and applies the mutations, in order. The header of the view is the customer's whole
     * header. A change that raises the generation is always {@link ChangeView#isClear}.
     */
    void apply(ChangeView change);

    /** Encodes a change, and applies it. */
    default void apply(Digest digest, CustomerHeader header, boolean clear, List<StoredRecord> mutations) {
        apply(ChangeView.copyOf(Change.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setHeader(header)
                .setClear(clear)
                .addAllMutations(mutations)
                .build()));
    }

    /** Prepares an encoded {@link Change} that has only mutations for an import. Any thread may call it. */
    SortedMutations sortMutations(Slice mutations);

    /** Starts to read whole customers for the imports of another store. */
    ExtentBatch createExtentBatch();

    /**
     * Like {@link #sortMutations}, for the output of {@link ExtentBatch#tryWriteRecords}. The result is the first part of an import
     * that is no delta, and that the caller ends within the same step. Returns null unless the extents are intact ones of {@code digest}.
     */
    @Nullable
    SortedMutations verifyExtents(Digest digest, Slice extents, Slice mutations);

    /** Starts an import. A customer has at most one, which the caller ends before the generation passes it. */
    Import beginImport(Digest digest, int generation);

    /** Returns whether enough installed imports wait to be written, so that a copy of many customers should pause. */
    boolean hasImportBacklog();

    /** Returns false if the customer is absent or damaged, or has a large import that awaits a checkpoint. */
    boolean acceptsDelta(Digest digest);

    /**
     * Starts an import of the present generation that keeps the records that it does not mutate. The customer {@link
     * #acceptsDelta}. Until the installation, its changes clear nothing and mutate only keys that the import does too.
     */
    Import beginDeltaImport(Digest digest);

    /**
     * Removes the customers from {@code first} to {@code last} inclusive, headers too. None has an open import. The next
     * completed purge erases all their record data, of every generation and from earlier removals too. The digests may
     * be used again at once, from any sequence and generation. The purge erases a range of several digests beside later
     * purges, and {@link #runAfterDeferredErasures} does not wait for that.
     */
    void removeCustomers(Digest first, Digest last);

    /** Lists at most {@code limit} customers from {@code first} to {@code last} inclusive, in digest order. */
    List<IndexEntry> listCustomers(Digest first, Digest last, int limit);

    /**
     * Visits the headers from {@code first} on in digest order, without I/O, until {@code visitor} returns false. Only their numbers
     * are set. The visitor must not call the store.
     */
    void visitHeaders(Digest first, BiPredicate<Digest, HeaderView> visitor);

    /** Returns the customers whose header has {@code has_unfinished_moves}. The set is valid until the next change. */
    NavigableSet<Digest> getCustomersWithUnfinishedMoves();

    /** Returns the customers whose header has a quarantine mark, without I/O. The map is valid until the next change. */
    NavigableMap<Digest, QuarantinedCustomer> getQuarantinedCustomers();

    /** Lists the customers from {@code first} to {@code last} inclusive whose header has work, without visiting others. */
    List<Digest> listCustomersWithWork(Digest first, Digest last);

    /** Makes every earlier change durable. The caller has at most one checkpoint in progress. */
    void checkpoint(Runnable onDurable);

    /**
     * Returns a {@link #checkpoint} for the changes up to this call, which the caller may start later or never. The later
     * it starts, the more of a customer's further changes it saves in the same write.
     */
    default Consumer<Runnable> prepareCheckpoint() {
        return this::checkpoint;
    }

    /**
     * Physically erases, from files and memory, all record data (imports included) whose generation was below its
     * customer's when the call was made. That covers data written before a crash. It first makes durable the customers
     * that were removed or whose generation has risen, but no others. It may overlap a checkpoint.
     *
     * @param onPartlyErased receives the large customers that remain, once all others of this call are erased,
     *     except removed ranges. It runs before {@code onErased}, and the next purge may start from then on.
     */
    void purge(Consumer<Set<Digest>> onPartlyErased, Runnable onErased);

    default void purge(Runnable onErased) {
        purge(_ -> {}, onErased);
    }

    /** Runs {@code onErased} once the customer's erasures that purges have deferred until now are complete, perhaps at once. */
    void runAfterDeferredErasures(Digest digest, Runnable onErased);

    CacheCounts getCacheCounts();

    enum ReadAheadStatus {
        READY,

        /** The store is sampling reads, or enough customers wait. */
        BUSY,

        /** The cache is nearly full, or reads have too few keys in common. */
        UNAVAILABLE
    }

    ReadAheadStatus getReadAheadStatus();

    /** Hints that a customer will soon be read like the others. It has no visible effect. Call it while the status is {@code READY}. */
    void readCustomerAhead(Digest digest);

    /** Makes the store cache what it has read ahead through {@code executor}, which runs actions in order on the shard's thread. */
    void setCacheFillExecutor(Consumer<Runnable> executor);

    /** Returns the number of customers with a header. */
    long getCustomerCount();

    /** Returns the memory that the index of the customers takes outside the heap. */
    long getIndexBytes();

    /** Returns the {@link #getIndexBytes} from which no customer should be created. The store itself refuses no change. */
    long getIndexLimitBytes();

    /** Returns the size of the changes that await a checkpoint. */
    long getDirtyBytes();

    /** Returns the fraction of its changes that the running checkpoint has written, or 1 if none is running. */
    double getCheckpointProgress();

    /** Returns the number of the background step whose I/O is in progress, or 0. It stays the same while the volume hangs. */
    long getExecutingStepNumber();

    /** Returns about how much more the store can write before {@link #hasCapacity} becomes false. */
    long getSpareBytes();

    /** Returns the size of the customer's records without I/O. It includes superseded ones that the store still has. */
    long estimateCustomerBytes(Digest digest);

    /** Returns a recent measurement of the free space on the store's disk. */
    long getUsableBytes();

    /** Returns the approximate size of the store's files. */
    long getStoredBytes();

    /** Returns the part of {@link #getStoredBytes} that was not superseded at a recent time. */
    default long getLiveBytes() {
        return getStoredBytes();
    }

    /** Returns false while the disk is too full for more changes. It becomes true again once there is space. */
    boolean hasCapacity();

    /** Returns whether a checkpoint could save further changes of {@code byteCount}, if necessary in a part of the reserve. */
    default boolean canSaveChanges(long byteCount) {
        return hasCapacity();
    }

    boolean isCustomerDamaged(long digestHigh, long digestLow);

    default boolean isCustomerDamaged(Digest digest) {
        return isCustomerDamaged(digest.high(), digest.low());
    }

    /** Lists at most {@code limit} damaged customers from {@code first} to {@code last} inclusive, in digest order. */
    List<Digest> listDamagedCustomers(Digest first, Digest last, int limit);

    /** Marks a customer as damaged because its records are known to be wrong. It ignores one without a header. */
    void markCustomerDamaged(Digest digest);

    /**
     * Reads about {@code maxBytes} of the files from the device in the background, continuing after the previous call,
     * and marks the customers whose records are damaged. The caller has at most one call in progress.
     */
    void verifySlice(int maxBytes, Consumer<VerifiedSlice> onVerified);

    /**
     * Returns whether metadata was lost, so that unidentified customers may be missing or in a state older than the last
     * checkpoint. It stays true, across restarts too, until a checkpoint that follows {@link #clearDamage}.
     */
    boolean isDamaged();

    void clearDamage();

    /** Returns the number of the last durable commit, or 0. A checkpoint that saves a change raises it. */
    long getCommitNumber();

    /**
     * Makes the store {@link #isDamaged} if it was opened at a commit below {@code commitNumber}. Its next commit
     * exceeds {@code highestCommitNumber}, so that files which were once missing cannot return and pass for newer ones.
     * The call precedes every change.
     */
    void requireCommitNumber(long commitNumber, long highestCommitNumber);

    /** Releases resources without making anything durable. */
    @Override
    void close();
}
