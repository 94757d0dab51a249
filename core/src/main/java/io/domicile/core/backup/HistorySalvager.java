package io.domicile.core.backup;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupChain;
import io.domicile.protocol.wire.BackupChains;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.KeyRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies the readable part of a damaged history into the store's next generation, for one customer at a time. The times that need an
 * unreadable version become gaps. It fails if a damaged block can have had several keys, since any state may then lack one.
 */
final class HistorySalvager implements Repository.WriteObserver {
    private final Repository repository;
    private final RecordStore store;
    private final Function<Digest, PartitionProgress> durableProgress;
    private final int sliceBytes;
    private final Consumer<Digest> onSalvaged;
    private final SequencedSet<Digest> requestedDigests = new LinkedHashSet<>();
    private final Set<Digest> failedDigests = new HashSet<>();
    private @Nullable Salvage openSalvage;

    /** {@code onSalvaged} receives a customer who needs a new snapshot. */
    HistorySalvager(
            Repository repository,
            Function<Digest, PartitionProgress> durableProgress,
            int sliceBytes,
            Consumer<Digest> onSalvaged) {
        this.repository = repository;
        this.durableProgress = durableProgress;
        this.sliceBytes = sliceBytes;
        this.onSalvaged = onSalvaged;
        store = repository.getStore();
    }

    /** Returns whether the history is damaged, and only its erasure can repair it. */
    boolean hasFailed(Digest digest) {
        return failedDigests.contains(digest);
    }

    void requestSalvage(Digest digest) {
        requestedDigests.add(digest);
    }

    /** Returns whether it has done a step. */
    boolean runStep() {
        if ((openSalvage == null && requestedDigests.isEmpty()) || store.hasImportBacklog()) {
            return false;
        }
        Salvage salvage = openSalvage;
        if (salvage == null) {
            Digest digest = requestedDigests.removeFirst();
            openSalvage = store.isCustomerDamaged(digest) && !hasFailed(digest) ? new Salvage(digest) : null;
            return true;
        }
        try {
            if (salvage.copySlice()) {
                salvage.installHistory();
                openSalvage = null;
                onSalvaged.accept(salvage.digest);
            }
        } catch (DamagedCustomerException _) {
            failedDigests.add(salvage.digest);
            discardSalvage(salvage);
        }
        return true;
    }

    /** A damaged history gets no mutations, so only its erasure matters. */
    @Override
    public void observeWrite(Digest digest, StoredHeader header, List<StoredRecord> mutations) {
        boolean isOpen = openSalvage != null && openSalvage.digest.equals(digest);
        if ((isOpen || hasFailed(digest))
                && header.storeGeneration() != repository.readHeader(digest).storeGeneration()) {
            failedDigests.remove(digest);
            if (isOpen && openSalvage != null) {
                discardSalvage(openSalvage);
            }
        }
    }

    private void discardSalvage(Salvage salvage) {
        salvage.target.discard();
        openSalvage = null;
    }

    private final class Salvage {
        private final Digest digest;
        private final RecordStore.Import target;

        /** Null if the last chain may lack changes up to the partition's position. */
        private final @Nullable PartitionProgress progress;

        private final Set<KeyRange> reportedRanges = new HashSet<>();

        /** The reported ranges that the copy has not reached. */
        private final List<KeyRange> pendingRanges = new ArrayList<>();

        private final List<LostVersions> losses = new ArrayList<>();
        private final Map<Integer, Long> lastWriteTimes = new HashMap<>();
        private List<BackupChain> chains = List.of();
        private ByteString lastKey = ByteString.EMPTY;
        private ByteString nextKey = ByteString.EMPTY;

        Salvage(Digest digest) {
            this.digest = digest;
            StoredHeader header = repository.readHeader(digest);
            progress = header.hasOpenChain() ? durableProgress.apply(digest) : null;
            target = repository.beginHistory(digest, header);
        }

        /** Returns whether it has copied the last record. */
        boolean copySlice() {
            List<StoredRecord> records = new ArrayList<>();
            ByteString sliceEnd = store.salvageSlice(digest, nextKey, sliceBytes, records::add, this::addRange)
                    .nextKey();
            records.forEach(this::observeRecord);
            repository.addToHistory(target, records);
            nextKey = sliceEnd != null ? sliceEnd : nextKey;
            return sliceEnd == null;
        }

        void installHistory() {
            List.copyOf(pendingRanges).forEach(this::addLoss);
            List<BackupChain> kept = chains.stream()
                    .filter(BackupChain::hasCompleteTime)
                    .map(this::endChain)
                    .toList();
            for (LostVersions loss : losses) {
                kept = kept.stream()
                        .flatMap(chain -> loss.splitChain(chain).stream())
                        .toList();
            }
            repository.addToHistory(target, List.of(Repository.encodeChains(kept)));
            repository.installSalvagedHistory(repository.readHeader(digest), target);
        }

        private void addRange(KeyRange range) {
            if (!Versions.haveSameRecordPrefix(range.firstKey(), range.lastKey())) {
                throw new DamagedCustomerException();
            } else if (reportedRanges.add(range)) {
                pendingRanges.add(range);
            }
        }

        private void observeRecord(StoredRecord record) {
            ByteString key = record.getKey();
            pendingRanges.stream()
                    .filter(range -> !Versions.isBefore(key, range.firstKey()))
                    .toList()
                    .forEach(this::addLoss);
            if (key.equals(Versions.CHAINS)) {
                chains = Slice.copyOf(record.getValue())
                        .parseMessage(BackupChains.parser())
                        .getChainsList();
            } else if (key.startsWith(Versions.WRITES)) {
                Stamp stamp = Versions.getStamp(record);
                lastWriteTimes.merge(stamp.incarnation(), stamp.time(), Math::max);
            }
            lastKey = key;
        }

        /** {@link #lastKey} is the last readable one before {@code range}. */
        private void addLoss(KeyRange range) {
            pendingRanges.remove(range);
            Stamp oldest = Versions.getStamp(Slice.copyOf(range.lastKey()));
            long[] firstCut = {0};
            store.salvageRecord(
                    digest,
                    Versions.createKey(Versions.WRITES, oldest),
                    write -> firstCut[0] = Versions.getEffectiveTime(write));
            losses.add(new LostVersions(
                    oldest,
                    Versions.getStamp(Slice.copyOf(range.firstKey())),
                    firstCut[0],
                    Versions.haveSameRecordPrefix(lastKey, range.firstKey())
                            ? Versions.getStamp(Slice.copyOf(lastKey))
                            : null));
        }

        /** Every cut up to a stored write is whole, as is every cut up to the position if no change was dropped. */
        private BackupChain endChain(BackupChain chain) {
            if (chain.hasEndTime()) {
                return chain;
            } else if (progress != null) {
                return ChainSelector.boundChain(chain, progress);
            }
            long writeTime = Math.max(chain.getTime(), lastWriteTimes.getOrDefault(chain.getIncarnation(), 0L));
            return chain.toBuilder()
                    .setEndTime(writeTime)
                    .setResolvedTime(writeTime)
                    .build();
        }
    }
}
