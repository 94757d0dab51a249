package io.domicile.core.backup;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.wire.BackupChain;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drops the versions of one customer that no retained time needs, in steps. Each key keeps its newest version up to the horizon, so
 * no snapshot is ever renewed.
 */
final class HistoryCleaner {
    private final Repository repository;
    private final Digest digest;
    private final int storeGeneration;
    private final Stamp start;
    private final Stamp horizon;
    private final long lastWriteTime;
    private ByteString nextKey;
    private ByteString prefix = ByteString.EMPTY;
    private boolean hasPassedHorizon;

    /** A deletion hides the older versions of its key, so it is dropped after them. */
    private @Nullable ByteString deletionKey;

    private boolean isAtEnd;

    private HistoryCleaner(
            Repository repository, Digest digest, BackupChain chain, long horizonTime, long lastWriteTime) {
        this.repository = repository;
        this.digest = digest;
        this.lastWriteTime = lastWriteTime;
        StoredHeader header = repository.readHeader(digest);
        storeGeneration = header.storeGeneration();
        start = Stamp.forStart(chain);
        horizon = new Stamp(chain.getIncarnation(), horizonTime);
        // A later recovery can have lost parts that the retained states have, so an audit must still list those.
        nextKey = header.incarnation() > chain.getIncarnation() ? Versions.FIRST_RECORD : Versions.WRITES;
    }

    /** Returns null if the customer has nothing more to drop. {@code progress} is the durable one of its partition. */
    static @Nullable HistoryCleaner startCleaning(Repository repository, Digest digest, PartitionProgress progress) {
        StoredHeader header = repository.readHeader(digest);
        List<BackupChain> chains = repository.readChains(digest);
        ChainSelector.Selection oldest = ChainSelector.selectState(chains, progress, progress.getEarliestTime());
        if (oldest == null || oldest.match() == BackupMatch.BACKUP_MATCH_LATER) {
            return null;
        }
        BackupChain chain = oldest.chain();
        if (header.incarnation() < progress.getPosition().getIncarnation()
                && progress.getPosition().getFromTime() != 0
                && progress.getPreviousFromTime() < progress.getEarliestTime()) {
            // A recovery has forgotten the customer, and nobody has restored or erased it.
            repository.writeCustomer(digest, header, header.eraseHistory(), List.of());
            return null;
        }
        StoredRecord write = repository.findLastWrite(digest, chain, oldest.time());
        long writeTime = write == null ? 0 : Versions.getStamp(write).time();
        return writeTime > chain.getCleanedTime()
                        || Stamp.forStart(chains.getFirst()).isBefore(Stamp.forStart(chain))
                ? new HistoryCleaner(repository, digest, chain, oldest.time(), writeTime)
                : null;
    }

    /** Returns whether the history has been erased, so that this object must not retain its keys. */
    boolean isOutdated() {
        return repository.readHeader(digest).storeGeneration() != storeGeneration;
    }

    /** Scans about {@code maxBytes}, and returns false once the customer is finished. */
    boolean cleanSlice(long maxBytes) {
        StoredHeader header = repository.readHeader(digest);
        if (header.storeGeneration() != storeGeneration) {
            return false;
        }
        List<StoredRecord> mutations = new ArrayList<>();
        ByteString sliceEnd = repository
                .getStore()
                .scanSlice(digest, nextKey, 0, maxBytes, version -> visitVersion(version, mutations))
                .nextKey();
        if (isAtEnd || sliceEnd == null) {
            dropDeletion(mutations);
            mutations.add(Repository.encodeChains(trimChains()));
        } else {
            ByteString horizonKey = Versions.createKey(prefix, horizon);
            nextKey = !prefix.isEmpty() && Versions.isBefore(sliceEnd, horizonKey) ? horizonKey : sliceEnd;
        }
        repository.writeCustomer(digest, header, header, mutations);
        return !isAtEnd && sliceEnd != null;
    }

    private boolean visitVersion(RecordView version, List<StoredRecord> mutations) {
        isAtEnd = SystemKeys.isSystemKey(version.getKey());
        if (isAtEnd) {
            return false;
        }
        ByteString versionPrefix = Versions.getPrefix(version.getKey());
        if (!versionPrefix.equals(prefix)) {
            dropDeletion(mutations);
            prefix = versionPrefix;
            hasPassedHorizon = false;
        }
        Stamp stamp = Versions.getStamp(version.getKey());
        if (horizon.isBefore(stamp)) {
            return true;
        }
        if (hasPassedHorizon || stamp.isBefore(start) || PartRecords.PREFIXES.contains(prefix)) {
            mutations.add(createRemoval(version.getKey().toByteString()));
        } else if (Versions.isDeletion(version)) {
            deletionKey = version.getKey().toByteString();
        }
        hasPassedHorizon = true;
        return true;
    }

    private void dropDeletion(List<StoredRecord> mutations) {
        if (deletionKey != null) {
            mutations.add(createRemoval(deletionKey));
            deletionKey = null;
        }
    }

    private List<BackupChain> trimChains() {
        return repository.readChains(digest).stream()
                .filter(chain -> !Stamp.forStart(chain).isBefore(start))
                .map(chain -> Stamp.forStart(chain).equals(start) ? markCleaned(chain) : chain)
                .toList();
    }

    private BackupChain markCleaned(BackupChain chain) {
        return chain.toBuilder()
                .setCleanedTime(lastWriteTime)
                .clearGaps()
                .addAllGaps(chain.getGapsList().stream()
                        .filter(gap -> gap.getEndTime() > lastWriteTime)
                        .toList())
                .build();
    }

    private static StoredRecord createRemoval(ByteString key) {
        return StoredRecord.newBuilder().setKey(key).setDeleted(true).build();
    }
}
