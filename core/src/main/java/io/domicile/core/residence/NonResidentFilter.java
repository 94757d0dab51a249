package io.domicile.core.residence;

import io.domicile.core.listing.ReadIndexes;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.DigestFilter;
import io.domicile.protocol.Topology;
import io.domicile.storage.RecordStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The digests of one partition that have a header and are not resident. It is created once the replica is a holder.
 *
 * <p>The scan starts when the replica has applied a read index from after that time, so it sees every move that was
 * decided earlier. Any later move waits for this holder, which passes it to {@link #addDeparture}, during the scan too.
 */
final class NonResidentFilter {
    private static final int CUSTOMERS_PER_STEP = 256;
    private static final long QUERY_INTERVAL_MILLIS = 200;

    /** The capacity of a resized filter, as a multiple of the expected number of digests. */
    private static final double GROWTH_FACTOR = 1.5;

    private final Partition partition;
    private final LocalClock clock;
    private final RecordStore store;
    private final Digest firstDigest;
    private final Digest lastDigest;
    private final LoopScheduler.Task scanTask;
    private final ReadIndexes.Query readIndexQuery;
    private DigestFilter filter = DigestFilter.createEmpty(0);
    private long nextQueryMillis;
    private boolean hasAppliedReadIndex;

    /** Null once the scan is complete. */
    private @Nullable Digest nextDigest;

    NonResidentFilter(
            Topology topology,
            Partition partition,
            LocalClock clock,
            LoopScheduler scheduler,
            RecordStore store,
            ReadIndexes readIndexes) {
        this.partition = partition;
        this.clock = clock;
        this.store = store;
        firstDigest = topology.getFirstDigest(partition.getIndex());
        lastDigest = topology.getLastDigest(partition.getIndex());
        nextDigest = firstDigest;
        scanTask = scheduler.createTask(WorkClass.RESIDENCE_FILTER, this::scanNextCustomers);
        readIndexQuery = readIndexes.openQuery(partition, scanTask::wakeTask);
    }

    /** Returns the complete filter. Otherwise it resumes the work on it, and returns null. */
    @Nullable
    DigestFilter pollFilter() {
        if (nextDigest == null && filter.needsResize()) {
            restartScan(lastDigest);
        }
        if (nextDigest == null) {
            return filter;
        }
        if (!hasAppliedReadIndex && clock.getNowMillis() >= nextQueryMillis) {
            nextQueryMillis = clock.getNowMillis() + QUERY_INTERVAL_MILLIS;
            readIndexQuery.sendRequests();
        }
        scanTask.wakeTask();
        return null;
    }

    void addDeparture(Digest digest) {
        filter.addDigest(digest.high(), digest.low());
    }

    void close() {
        readIndexQuery.close();
        scanTask.cancelTask();
        // A leader's pending answer can still wake the task.
        nextDigest = null;
    }

    private boolean scanNextCustomers() {
        Digest startDigest = nextDigest;
        if (startDigest == null || !checkReadIndex()) {
            return false;
        }
        List<RecordStore.IndexEntry> entries = store.listCustomers(startDigest, lastDigest, CUSTOMERS_PER_STEP);
        for (RecordStore.IndexEntry entry : entries) {
            if (!store.isResident(entry.digest())) {
                addDeparture(entry.digest());
            }
        }
        Digest endDigest = entries.size() < CUSTOMERS_PER_STEP
                ? lastDigest
                : entries.getLast().digest();
        nextDigest = endDigest.equals(lastDigest) ? null : endDigest.getSuccessor();
        if (filter.needsResize()) {
            restartScan(endDigest);
        }
        return nextDigest != null;
    }

    /** The applied index passes detached changes, and the customers that a running merge has yet to copy. */
    private boolean checkReadIndex() {
        List<Long> indexes = hasAppliedReadIndex ? null : readIndexQuery.findIndexes();
        if (indexes != null
                && partition.getDetachedChanges().isEmpty()
                && partition.getGroups().stream()
                        .allMatch(group -> group.isServing()
                                && partition.getAppliedIndex(group) >= indexes.get(group.getHome()))) {
            hasAppliedReadIndex = true;
            readIndexQuery.close();
        }
        return hasAppliedReadIndex;
    }

    /** Digests are uniform, so the count up to {@code scannedDigest} predicts that of the partition. */
    private void restartScan(Digest scannedDigest) {
        double scannedFraction = (double) countPrefixes(scannedDigest) / (double) countPrefixes(lastDigest);
        filter = DigestFilter.createEmpty((long) (GROWTH_FACTOR * (double) filter.getDigestCount() / scannedFraction));
        nextDigest = firstDigest;
    }

    private long countPrefixes(Digest endDigest) {
        return ((endDigest.high() - firstDigest.high()) >>> 32) + 1;
    }
}
