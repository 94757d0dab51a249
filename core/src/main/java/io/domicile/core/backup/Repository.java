package io.domicile.core.backup;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.PlacementTransition;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupChain;
import io.domicile.protocol.wire.BackupChains;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.RepositoryState;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The headers and histories of the customers of one shard, in a store of their own. The methods that read a history throw {@link
 * DamagedCustomerException}.
 */
final class Repository {
    private static final Digest STATE_DIGEST = Digest.MAX;
    private static final ByteString STATE_KEY = ByteString.copyFromUtf8("state");

    /** Sees each {@link #writeCustomer} before the store does. */
    interface WriteObserver {
        void observeWrite(Digest digest, StoredHeader header, List<StoredRecord> mutations);
    }

    private final RecordStore store;
    private final IntSupplier activeLevel;
    private final List<WriteObserver> observers = new ArrayList<>();
    private long erasureCount;

    /** {@code activeLevel} returns the active feature level of the jurisdiction. */
    Repository(RecordStore store, IntSupplier activeLevel) {
        this.store = store;
        this.activeLevel = activeLevel;
    }

    /** Release 0.4.0 would serve a departed history, and erase that of a return with it. */
    boolean retainsDepartures() {
        return activeLevel.getAsInt() >= FeatureSet.RELEASE_0_5_LEVEL;
    }

    /** Lists the customers whom release 0.4.0 must read again after a rollback, since it knows nothing of their pending purges. */
    Set<Digest> listRepairsForRollback(Digest first, Digest last) {
        return activeLevel.getAsInt() >= FeatureSet.RELEASE_0_5_LEVEL
                ? Set.of()
                : store.getCustomersWithUnfinishedMoves().subSet(first, true, last, true);
    }

    RecordStore getStore() {
        return store;
    }

    void addWriteObserver(WriteObserver observer) {
        observers.add(observer);
    }

    /** Counts the erased histories, whose bytes the next purge overwrites. */
    long getErasureCount() {
        return erasureCount;
    }

    RepositoryState readState() {
        StoredRecord record = store.getRecord(STATE_DIGEST, STATE_KEY);
        return record == null
                ? RepositoryState.getDefaultInstance()
                : Slice.copyOf(record.getValue()).parseMessage(RepositoryState.parser());
    }

    /** Returns the copy in the state's header, which outlasts damage to its record. Release 0.4.0 wrote none. */
    @Nullable
    RepositoryState findStateCopy() {
        CustomerHeader header = store.getHeader(STATE_DIGEST);
        return header == null || !header.getPlacement().hasRepositoryState()
                ? null
                : Slice.copyOf(header.getPlacement().getRepositoryState()).parseMessage(RepositoryState.parser());
    }

    void writeState(RepositoryState state) {
        // A start finds the customers without a snapshot again, so the copy omits their lists.
        RepositoryState.Builder copy = state.toBuilder();
        copy.getPartitionsBuilderList()
                .forEach(progress -> progress.clearRepairDigests()
                        .getPositionBuilder()
                        .clearWindow()
                        .clearPostponedDigests());
        CustomerHeader previous = store.getHeader(STATE_DIGEST);
        store.apply(
                STATE_DIGEST,
                CustomerHeader.newBuilder()
                        .setSequence(previous == null ? 1 : previous.getSequence() + 1)
                        .setPlacement(PlacementTransition.CREATE
                                .applyTo(Placement.newBuilder())
                                .setRepositoryState(copy.build().toByteString()))
                        .build(),
                /* clear= */ true,
                List.of(StoredRecord.newBuilder()
                        .setKey(STATE_KEY)
                        .setValue(state.toByteString())
                        .build()));
    }

    StoredHeader readHeader(Digest digest) {
        CustomerHeader stored = store.getHeader(digest);
        return stored == null ? StoredHeader.UNKNOWN : StoredHeader.decode(stored);
    }

    /** Atomically replaces the {@code previous} header, erases the history if {@code next} says so, and applies {@code mutations}. */
    void writeCustomer(Digest digest, StoredHeader previous, StoredHeader next, List<StoredRecord> mutations) {
        boolean erases = next.storeGeneration() != previous.storeGeneration();
        erasureCount += erases ? 1 : 0;
        if (!mutations.isEmpty() || !next.equals(previous)) {
            observers.forEach(observer -> observer.observeWrite(digest, next, mutations));
            store.apply(digest, next.encode(), erases, mutations);
        }
    }

    /** Starts an invisible history, in the store generation that follows that of {@code header}. */
    RecordStore.Import beginHistory(Digest digest, StoredHeader header) {
        return store.beginImport(digest, header.eraseHistory().storeGeneration());
    }

    void addToHistory(RecordStore.Import history, List<StoredRecord> mutations) {
        history.add(mutations);
    }

    /** Atomically erases the history of {@code previous}, and installs a result of {@link #beginHistory}. */
    void replaceHistory(StoredHeader previous, RecordStore.Import history) {
        erasureCount++;
        history.install(
                previous.eraseHistory().withOpenChain(previous.hasOpenChain()).encode());
    }

    /** Like {@link #replaceHistory}, for a copy whose chains have ended, and that a pending purge has yet to erase. */
    void installSalvagedHistory(StoredHeader previous, RecordStore.Import history) {
        erasureCount++;
        StoredHeader erased = previous.eraseHistory();
        history.install(new StoredHeader(
                        erased.source(), erased.incarnation(), erased.storeGeneration(), false, previous.pendingPurge())
                .encode());
    }

    /** Stores a header that has no contents with it. Returns false if it is of an earlier incarnation. */
    boolean tryWriteTombstone(Digest digest, int incarnation, CustomerHeader header) {
        StoredHeader previous = readHeader(digest);
        if (!previous.fences(incarnation, header)) {
            writeCustomer(digest, previous, previous.adoptHeader(incarnation, header, retainsDepartures()), List.of());
        }
        return incarnation >= previous.incarnation();
    }

    List<BackupChain> readChains(Digest digest) {
        StoredRecord record = store.getRecord(digest, Versions.CHAINS);
        return record == null
                ? List.of()
                : Slice.copyOf(record.getValue())
                        .parseMessage(BackupChains.parser())
                        .getChainsList();
    }

    /** Returns the chains that are not in the departed history of {@code header}. */
    List<BackupChain> readCurrentChains(Digest digest, StoredHeader header) {
        return readChains(digest).stream()
                .filter(chain -> !header.precedesDeparture(chain))
                .toList();
    }

    /**
     * Erases the departed history if {@code move} releases it. It leaves that to the {@link HistoryRewriter} if the customer has returned,
     * and has a new snapshot, on which the source of the return may rely.
     */
    void releaseDepartedHistory(Digest digest, Move move) {
        StoredHeader header = readHeader(digest);
        if (header.isReleasedBy(move) && !(header.isAtHome() && hasCurrentSnapshot(digest, header))) {
            writeCustomer(digest, header, header.eraseHistory(), List.of());
        }
    }

    private boolean hasCurrentSnapshot(Digest digest, StoredHeader header) {
        try {
            return readCurrentChains(digest, header).stream().anyMatch(BackupChain::hasCompleteTime);
        } catch (DamagedCustomerException _) {
            return false;
        }
    }

    static StoredRecord encodeChains(List<BackupChain> chains) {
        return StoredRecord.newBuilder()
                .setKey(Versions.CHAINS)
                .setValue(BackupChains.newBuilder().addAllChains(chains).build().toByteString())
                .build();
    }

    /** Returns the last write of {@code chain} up to {@code time}, or null. */
    @Nullable
    StoredRecord findLastWrite(Digest digest, BackupChain chain, long time) {
        StoredRecord write = findFirstRecord(
                digest,
                Versions.createKey(Versions.WRITES, new Stamp(chain.getIncarnation(), time)),
                Versions.skipVersions(Versions.WRITES),
                /* reverse= */ false);
        return write == null || Versions.getStamp(write).isBefore(Stamp.forStart(chain)) ? null : write;
    }

    /** Returns the first write after {@code stamp} in the same incarnation, or null. */
    @Nullable
    StoredRecord findNextWrite(Digest digest, Stamp stamp) {
        return findFirstRecord(
                digest,
                Versions.createKey(Versions.WRITES, new Stamp(stamp.incarnation(), Long.MAX_VALUE)),
                Versions.createKey(Versions.WRITES, stamp),
                /* reverse= */ true);
    }

    /** A later snapshot counts too if it repeats an earlier restore. */
    boolean hasRestoreAfter(Digest digest, Stamp stamp) {
        return findFirstRecord(
                        digest, Versions.RESTORES, Versions.createKey(Versions.RESTORES, stamp), /* reverse= */ false)
                != null;
    }

    long countWritesAfter(Digest digest, Stamp stamp, long maxCount) {
        long[] count = {0};
        store.scanRecords(
                digest, Versions.WRITES, Versions.createKey(Versions.WRITES, stamp), false, _ -> ++count[0] < maxCount);
        return count[0];
    }

    @Nullable
    StoredRecord findFirstRecord(Digest digest, ByteString fromKey, ByteString toKey, boolean reverse) {
        List<StoredRecord> records = new ArrayList<>(1);
        store.scanRecords(digest, fromKey, toKey, reverse, record -> !records.add(record));
        return records.isEmpty() ? null : records.getFirst();
    }
}
