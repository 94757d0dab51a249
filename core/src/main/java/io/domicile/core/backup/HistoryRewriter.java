package io.domicile.core.backup;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupChain;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Erases what a purge has removed from a customer's history, once the restore point has the snapshot that follows the purge. The
 * store erases only whole generations, so it copies the later history into the next one, for one customer at a time.
 */
final class HistoryRewriter implements Repository.WriteObserver {
    /** {@code header} is that of its start, and {@code nextKey} the first key that {@code target} lacks. */
    private record Rewrite(Digest digest, StoredHeader header, RecordStore.Import target, ByteString nextKey) {
        boolean retainsKey(Slice key) {
            return SystemKeys.isSystemKey(key)
                    || PartRecords.isPartKey(key)
                    || !header.precedesPendingPurge(Versions.getStamp(key));
        }
    }

    private final Repository repository;
    private final RecordStore store;
    private final Function<Digest, PartitionProgress> durableProgress;
    private final int sliceBytes;
    private final SequencedSet<Digest> requestedDigests = new LinkedHashSet<>();
    private @Nullable Rewrite openRewrite;

    HistoryRewriter(Repository repository, Function<Digest, PartitionProgress> durableProgress, int sliceBytes) {
        this.repository = repository;
        this.durableProgress = durableProgress;
        this.sliceBytes = sliceBytes;
        store = repository.getStore();
    }

    /** It drops a request that comes before the snapshot, so the caller repeats it. */
    void requestRewrite(Digest digest) {
        requestedDigests.add(digest);
    }

    /** Returns whether it has done a step. */
    boolean runStep() {
        if ((openRewrite == null && requestedDigests.isEmpty()) || store.hasImportBacklog()) {
            return false;
        }
        try {
            if (openRewrite == null) {
                startRewrite(requestedDigests.removeFirst());
            }
            if (openRewrite != null) {
                copySlice(openRewrite);
            }
        } catch (DamagedCustomerException _) {
            // The store has marked the customer, so a repair follows.
            discardRewrite();
        }
        return true;
    }

    @Override
    public void observeWrite(Digest digest, StoredHeader header, List<StoredRecord> mutations) {
        Rewrite rewrite = openRewrite;
        if (rewrite == null || !rewrite.digest.equals(digest)) {
            return;
        }
        if (Objects.equals(header.pendingPurge(), rewrite.header.pendingPurge())) {
            repository.addToHistory(
                    rewrite.target,
                    mutations.stream()
                            .filter(mutation -> !mutation.getKey().equals(Versions.CHAINS)
                                    && rewrite.retainsKey(Slice.copyOf(mutation.getKey())))
                            .toList());
        } else {
            discardRewrite();
        }
    }

    private void startRewrite(Digest digest) {
        StoredHeader header = repository.readHeader(digest);
        if (header.pendingPurge() == null) {
            return;
        }
        PartitionProgress progress = durableProgress.apply(digest);
        ChainSelector.Selection state =
                ChainSelector.selectState(listRetainedChains(digest, header), progress, progress.getRestorePoint());
        if (state != null && state.match() != BackupMatch.BACKUP_MATCH_LATER) {
            openRewrite = new Rewrite(digest, header, repository.beginHistory(digest, header), Versions.WRITES);
        }
    }

    private void copySlice(Rewrite rewrite) {
        List<StoredRecord> records = new ArrayList<>();
        ByteString nextKey = store.scanSlice(
                        rewrite.digest,
                        rewrite.nextKey,
                        0,
                        sliceBytes,
                        record -> !rewrite.retainsKey(record.getKey()) || records.add(record.toMessage()))
                .nextKey();
        repository.addToHistory(rewrite.target, records);
        if (nextKey != null) {
            openRewrite = new Rewrite(rewrite.digest, rewrite.header, rewrite.target, nextKey);
            return;
        }
        repository.addToHistory(
                rewrite.target, List.of(Repository.encodeChains(listRetainedChains(rewrite.digest, rewrite.header))));
        repository.replaceHistory(repository.readHeader(rewrite.digest), rewrite.target);
        openRewrite = null;
    }

    private List<BackupChain> listRetainedChains(Digest digest, StoredHeader header) {
        return repository.readChains(digest).stream()
                .filter(chain -> !header.precedesPendingPurge(Stamp.forStart(chain)))
                .toList();
    }

    private void discardRewrite() {
        if (openRewrite != null) {
            openRewrite.target.discard();
            openRewrite = null;
        }
    }
}
