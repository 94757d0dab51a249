package io.domicile.core.backup;

import io.domicile.core.customer.Timers;
import io.domicile.core.partition.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupPage;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills one shard of a stopped node with a backup's customers as they were at one time, so that {@code region recover} can restart
 * the jurisdiction from it. One thread calls it, and receives the callbacks of the log and the store.
 */
public final class ShardSeeder {
    /** What {@link #runStep} has done. */
    public enum Progress {
        ADVANCED,
        /** The next step can advance only after some disk I/O has completed. */
        WAITING,
        FINISHED
    }

    /**
     * The seeded residents, by how their records relate to the seed's time.
     *
     * @param laterCount those who were created or arrived after that time, and have their first state
     * @param earlierCount those whose history has a gap at that time, and who have their last state before it
     * @param lostCount those of whom the backup has no records
     */
    public record Counts(long exactCount, long laterCount, long earlierCount, long lostCount) {
        public Counts addCounts(Counts other) {
            return new Counts(
                    exactCount + other.exactCount,
                    laterCount + other.laterCount,
                    earlierCount + other.earlierCount,
                    lostCount + other.lostCount);
        }
    }

    private enum Phase {
        NEW,
        COPYING,
        SAVING,
        LOGGED
    }

    /** A customer whose last part is in a later page. */
    private record OpenCustomer(CustomerHeader.Builder header, RecordStore.Import records) {}

    private final Topology topology;
    private final Topology.Jurisdiction map;
    private final long time;
    private final long checkpointBytes;
    private final RecordStore store;
    private final SeedLog log;
    private final Function<BackupQuery, BackupPage> backup;
    private final Map<Integer, Topology.Replica> replicasByPartition = new LinkedHashMap<>();
    private final ArrayDeque<BackupQuery> queries = new ArrayDeque<>();
    private final long[] countsByMatch = new long[BackupMatch.values().length];
    private Phase phase = Phase.NEW;
    private @Nullable OpenCustomer openCustomer;
    private boolean isCheckpointing;
    private long hybridTime;
    private int highestIncarnation;

    /**
     * Replays {@code log}, and changes nothing.
     *
     * @param checkpointBytes the unsaved changes at which the store is saved
     * @param backup answers a query at once, or throws
     * @throws BackupException unless the shard is empty, or has only a seed of the same {@code time}
     */
    public ShardSeeder(
            Topology topology,
            int nodeId,
            int shardIndex,
            long time,
            long checkpointBytes,
            WriteAheadLog log,
            RecordStore store,
            Function<BackupQuery, BackupPage> backup) {
        this.topology = topology;
        this.time = time;
        this.checkpointBytes = checkpointBytes;
        this.store = store;
        this.backup = backup;
        this.log = new SeedLog(log, store, time);
        map = topology.locateNode(nodeId).jurisdiction();
        hybridTime = time;
        for (int partition = 0; partition <= topology.getCatalogPartition(); partition++) {
            for (Topology.Replica replica : topology.listReplicas(map, partition)) {
                if (replica.nodeId() == nodeId && topology.getShard(partition) == shardIndex) {
                    replicasByPartition.put(partition, replica);
                }
            }
        }
        // The nodes write the catalog's records again.
        replicasByPartition.keySet().stream()
                .filter(partition -> partition != topology.getCatalogPartition())
                .forEach(partition -> queries.add(createQuery(partition)));
    }

    private BackupQuery createQuery(int partition) {
        Digest first = topology.getFirstDigest(partition);
        Digest last = topology.getLastDigest(partition);
        return BackupQuery.newBuilder()
                .setTime(time)
                .setDigestHigh(first.high())
                .setDigestLow(first.low())
                .setLastDigestHigh(last.high())
                .setLastDigestLow(last.low())
                .setIncludesSystemRecords(true)
                .build();
    }

    /** Copies at most one page. It throws {@link BackupException} if the disk is full. */
    public Progress runStep() {
        if (!store.hasCapacity()) {
            throw new BackupException(
                    FailureCode.FAILURE_CODE_UNAVAILABLE,
                    "the data volume is full; enlarge it, and repeat the command");
        }
        if (!log.flushRecords()) {
            return Progress.WAITING;
        }
        return switch (phase) {
            case NEW -> {
                log.appendMark(highestIncarnation);
                phase = Phase.COPYING;
                yield Progress.ADVANCED;
            }
            case COPYING -> copyPage();
            case SAVING -> isCheckpointing ? Progress.WAITING : logGroups();
            case LOGGED -> Progress.FINISHED;
        };
    }

    public Counts getCounts() {
        return new Counts(
                countsByMatch[BackupMatch.BACKUP_MATCH_EXACT_VALUE],
                countsByMatch[BackupMatch.BACKUP_MATCH_LATER_VALUE],
                countsByMatch[BackupMatch.BACKUP_MATCH_EARLIER_VALUE],
                countsByMatch[BackupMatch.BACKUP_MATCH_NONE_VALUE]);
    }

    private Progress copyPage() {
        if (!isCheckpointing && (queries.isEmpty() || store.getDirtyBytes() >= checkpointBytes)) {
            isCheckpointing = true;
            store.checkpoint(() -> isCheckpointing = false);
            phase = queries.isEmpty() ? Phase.SAVING : phase;
        }
        if (queries.isEmpty() || store.hasImportBacklog() || store.getDirtyBytes() >= 2 * checkpointBytes) {
            return Progress.WAITING;
        }
        BackupPage page = backup.apply(queries.removeFirst());
        page.getCustomersList().forEach(this::addPart);
        if (page.hasNext()) {
            queries.addFirst(page.getNext());
        }
        return Progress.ADVANCED;
    }

    private void addPart(BackupCustomer part) {
        if (part.getFirst()) {
            openCustomer = beginCustomer(part);
        }
        OpenCustomer customer = openCustomer;
        if (customer == null) {
            return;
        }
        if (Customers.isResident(customer.header.build()) && part.getRecordsCount() > 0) {
            // A backup has no timers.
            Change.Builder change = Change.newBuilder().setHeader(customer.header);
            part.getRecordsList().forEach(record -> Timers.addRecord(change, record));
            customer.header.setFirstDeadlineMillis(change.getHeader().getFirstDeadlineMillis());
            customer.records.add(change.getMutationsList());
        }
        if (part.getLast()) {
            customer.records.install(customer.header.build());
            openCustomer = null;
        }
    }

    private @Nullable OpenCustomer beginCustomer(BackupCustomer first) {
        highestIncarnation = Math.max(highestIncarnation, first.getPartitionIncarnation());
        CustomerHeader header = SeedHeaders.createHeader(first);
        if (header == null) {
            return null;
        }
        hybridTime = Math.max(hybridTime, header.getCommitTime());
        countsByMatch[first.getMatchValue()] += Customers.isResident(first.getHeader()) ? 1 : 0;
        Digest digest = new Digest(first.getDigestHigh(), first.getDigestLow());
        return new OpenCustomer(header.toBuilder(), store.beginImport(digest, header.getGeneration()));
    }

    private Progress logGroups() {
        log.appendMark(highestIncarnation);
        log.appendCommit(hybridTime);
        replicasByPartition.forEach(
                (partition, replica) -> log.appendGroups(partition, replica, topology.listReplicas(map, partition)));
        phase = Phase.LOGGED;
        return Progress.ADVANCED;
    }
}
