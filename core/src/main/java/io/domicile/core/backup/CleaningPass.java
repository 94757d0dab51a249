package io.domicile.core.backup;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.RepositoryState;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Visits every customer of a shard several times per retention, to drop old history and to find missing snapshots. */
final class CleaningPass {
    /** So a repository holds an eighth more history than its retention. */
    private static final int PASSES_PER_RETENTION = 8;

    private static final int LISTED_CUSTOMER_COUNT = 64;

    private final AgentSettings settings;
    private final LocalClock clock;
    private final Repository repository;
    private final RestorePoints restorePoints;
    private final Function<Digest, PartitionProgress> durableProgress;
    private final Consumer<Digest> onMissingSnapshot;
    private final long intervalMillis;
    private @Nullable Digest position;
    private @Nullable HistoryCleaner cleaner;

    /** On the wall clock, so that restarts do not postpone it. */
    private long nextPassMillis;

    CleaningPass(
            AgentSettings settings,
            LocalClock clock,
            Repository repository,
            RestorePoints restorePoints,
            RepositoryState state,
            Function<Digest, PartitionProgress> durableProgress,
            Consumer<Digest> onMissingSnapshot) {
        this.settings = settings;
        this.clock = clock;
        this.repository = repository;
        this.restorePoints = restorePoints;
        this.durableProgress = durableProgress;
        this.onMissingSnapshot = onMissingSnapshot;
        intervalMillis = TimeUnit.SECONDS.toMillis(settings.backup().retentionSeconds()) / PASSES_PER_RETENTION;
        position = state.hasCleanerPosition() ? CustomerUpdate.getDigest(state.getCleanerPosition()) : null;
        nextPassMillis = state.getNextCleaningMillis() != 0
                ? state.getNextCleaningMillis()
                : clock.getWallMillis() + intervalMillis;
    }

    void exportState(RepositoryState.Builder state) {
        state.setNextCleaningMillis(nextPassMillis);
        if (position != null) {
            state.getCleanerPositionBuilder().setDigestHigh(position.high()).setDigestLow(position.low());
        }
    }

    /** Returns whether it has started a pass. */
    boolean tryStartPass() {
        long wallMillis = clock.getWallMillis();
        nextPassMillis = Math.min(nextPassMillis, wallMillis + intervalMillis);
        if (position != null || wallMillis < nextPassMillis) {
            return false;
        }
        position = Digest.MIN;
        nextPassMillis = wallMillis + intervalMillis;
        return true;
    }

    void forgetErasedKeys() {
        cleaner = cleaner != null && cleaner.isOutdated() ? null : cleaner;
    }

    /** Returns false between two passes. */
    boolean runStep() {
        if (position == null) {
            return false;
        } else if (cleaner == null) {
            findNextCustomer(position);
        } else if (!tryCleanSlice(cleaner)) {
            cleaner = null;
            position = position.getSuccessor();
        }
        return position != null;
    }

    private void findNextCustomer(Digest first) {
        List<RecordStore.IndexEntry> entries =
                repository.getStore().listCustomers(first, Digest.MAX, LISTED_CUSTOMER_COUNT);
        position = null;
        for (RecordStore.IndexEntry entry : entries) {
            Digest digest = entry.digest();
            if (digest.isCatalog()) {
                position = null;
                return;
            }
            cleaner = startCustomer(digest);
            position = cleaner != null ? digest : digest.getSuccessor();
            if (cleaner != null) {
                return;
            }
        }
    }

    private @Nullable HistoryCleaner startCustomer(Digest digest) {
        PartitionProgress progress = durableProgress.apply(digest);
        StoredHeader header = repository.readHeader(digest);
        if (header.listUnreadLinks(restorePoints.computeLowestTime()).isEmpty()) {
            repository.writeCustomer(digest, header, header.withoutUnreadLinks(), List.of());
        }
        if (header.needsSnapshot()
                && header.incarnation() == progress.getPosition().getIncarnation()) {
            onMissingSnapshot.accept(digest);
        }
        try {
            return progress.getRestorePoint() < progress.getEarliestTime()
                    ? null
                    : HistoryCleaner.startCleaning(repository, digest, progress);
        } catch (DamagedCustomerException _) {
            // The store has marked the customer, so a repair follows.
            return null;
        }
    }

    private boolean tryCleanSlice(HistoryCleaner current) {
        try {
            return current.cleanSlice(settings.pageBytes());
        } catch (DamagedCustomerException _) {
            return false;
        }
    }
}
