package io.domicile.core.backup;

import io.domicile.core.customer.HoldLists;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.Timers;
import io.domicile.core.state.Customers;
import io.domicile.core.transaction.LinkReader;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupPage;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.HoldList;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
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
     * @param lostCount those of whom the backup has no records, or damaged ones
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

    /** The backup. */
    public interface PageSource {
        /** Sends {@code query}. The result blocks until it has the answer, or throws. */
        Supplier<BackupPage> requestPage(BackupQuery query);
    }

    private enum Phase {
        NEW,
        COPYING,
        SAVING,
        LOGGED
    }

    /** A customer whose last part is in a later page. */
    private record OpenCustomer(BackupCustomer firstPart, CustomerHeader.Builder header, RecordStore.Import records) {}

    /** The requested page of a partition, and the customer whom it continues. */
    private record OpenRequest(
            Supplier<BackupPage> answer, @Nullable OpenCustomer customer) {}

    /** So many partitions are read at once, which overlaps the agent's work and the round trips with this thread's. */
    private static final int MAX_OPEN_REQUEST_COUNT = 4;

    private final Topology topology;
    private final Topology.Jurisdiction map;
    private final SeedAudit audit;
    private final long time;
    private final long checkpointBytes;
    private final RecordStore store;
    private final SeedLog log;
    private final PageSource backup;
    private final Map<Integer, Topology.Replica> replicasByPartition = new LinkedHashMap<>();
    private final ArrayDeque<BackupQuery> queries = new ArrayDeque<>();
    private final ArrayDeque<OpenRequest> openRequests = new ArrayDeque<>();
    private final Set<Holder> retiredDisks = new LinkedHashSet<>();
    private final long[] countsByMatch = new long[BackupMatch.values().length];
    private Phase phase = Phase.NEW;
    private boolean isCheckpointing;
    private long hybridTime;
    private int highestIncarnation;

    /**
     * Replays {@code log}, and changes nothing.
     *
     * @param checkpointBytes the unsaved changes at which the store is saved
     * @throws BackupException unless the shard is empty, or has only a seed of the same time
     */
    public ShardSeeder(
            Topology topology,
            int nodeId,
            int shardIndex,
            SeedAudit audit,
            long checkpointBytes,
            WriteAheadLog log,
            RecordStore store,
            PageSource backup) {
        this.topology = topology;
        this.audit = audit;
        time = audit.getTime();
        this.checkpointBytes = checkpointBytes;
        this.store = store;
        this.backup = backup;
        this.log = new SeedLog(log, store, time, audit.computeChecksum());
        map = topology.locateNode(nodeId).jurisdiction();
        hybridTime = time;
        for (int partition = 0; partition <= topology.getCatalogPartition(); partition++) {
            for (Topology.Replica replica : topology.listReplicas(map, partition)) {
                if (replica.nodeId() == nodeId && topology.getShard(partition) == shardIndex) {
                    replicasByPartition.put(partition, replica);
                }
                Topology.Node holder = topology.getNode(replica.nodeId());
                if (holder.state() == Topology.NodeState.REMOVED
                        && replica.region() == topology.locateNode(nodeId).regionIndex()
                        && topology.getReplica(map, partition, replica.region()).equals(holder)) {
                    throw new BackupException(
                            FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                            "cluster.json still has replicas of this region on the removed node " + holder.name()
                                    + ", so its seed would be incomplete; seed another region");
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
        BackupQuery.Builder query = BackupQuery.newBuilder()
                .setTime(time)
                .setDigestHigh(first.high())
                .setDigestLow(first.low())
                .setLastDigestHigh(last.high())
                .setLastDigestLow(last.low())
                .setIncludesSystemRecords(true)
                .setReplacesUnreadableCustomers(true)
                .setIsForSeed(true);
        audit.findExactUntilTime().ifPresent(query::setExactUntilTime);
        return query.build();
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
        while (!queries.isEmpty() && openRequests.size() < MAX_OPEN_REQUEST_COUNT) {
            openRequests.add(new OpenRequest(backup.requestPage(queries.remove()), null));
        }
        if (!isCheckpointing && (openRequests.isEmpty() || store.getDirtyBytes() >= checkpointBytes)) {
            isCheckpointing = true;
            store.checkpoint(() -> isCheckpointing = false);
            phase = openRequests.isEmpty() ? Phase.SAVING : phase;
        }
        if (openRequests.isEmpty() || store.hasImportBacklog() || store.getDirtyBytes() >= 2 * checkpointBytes) {
            return Progress.WAITING;
        }
        OpenRequest request = openRequests.remove();
        BackupPage page = request.answer.get();
        Supplier<BackupPage> nextAnswer = page.hasNext() ? backup.requestPage(page.getNext()) : null;
        retiredDisks.addAll(page.getRetiredDisksList());
        OpenCustomer customer = request.customer;
        for (BackupCustomer part : page.getCustomersList()) {
            if (part.getFirst() && customer != null) {
                customer.records.discard();
                countCustomer(customer.firstPart, -1);
            }
            customer = addPart(part, part.getFirst() ? beginCustomer(part) : customer);
        }
        if (nextAnswer != null) {
            openRequests.add(new OpenRequest(nextAnswer, customer));
        }
        return Progress.ADVANCED;
    }

    /** Returns {@code customer} if a further part follows. */
    private @Nullable OpenCustomer addPart(BackupCustomer part, @Nullable OpenCustomer customer) {
        if (customer == null) {
            return null;
        }
        if (Customers.isResident(customer.header.build()) && part.getRecordsCount() > 0) {
            // A backup has no timers.
            Change.Builder change = Change.newBuilder().setHeader(customer.header);
            part.getRecordsList()
                    .forEach(record -> Timers.addRecord(change, completeHolds(record, customer.firstPart)));
            customer.header.setFirstDeadlineMillis(change.getHeader().getFirstDeadlineMillis());
            customer.records.add(change.getMutationsList());
        }
        if (part.getLast() && Customers.isResident(customer.header.build())) {
            // A seed has no links. Its audit has checked the transactions up to that time, and the recovery's search
            // checks later ones.
            customer.records.add(List.of(LinkReader.createHorizon(
                    Math.max(time, customer.firstPart.getTime()), customer.header.getWatermarkMillis())));
        }
        if (part.getLast()) {
            customer.records.install(customer.header.build());
        }
        return part.getLast() ? null : customer;
    }

    /** The recovery adds no audited hold that precedes the seeded header. An agent of release 0.4.0 omits {@code may_lack_holds}. */
    private static StoredRecord completeHolds(StoredRecord record, BackupCustomer first) {
        Placement placement = first.getHeader().getPlacement();
        if (!record.getKey().equals(SystemKeys.HOLDS)
                || !placement.getHasHolds()
                || !(first.getMayLackHolds() || Quarantine.isQuarantined(placement))) {
            return record;
        }
        HoldList.Builder holds =
                HoldList.newBuilder().addAllHolds(HoldLists.addRecoveredHold(record, placement.getBlocksMove()));
        return record.toBuilder().setValue(holds.build().toByteString()).build();
    }

    private @Nullable OpenCustomer beginCustomer(BackupCustomer first) {
        audit.requireAuditedState(first);
        highestIncarnation = Math.max(highestIncarnation, first.getPartitionIncarnation());
        Digest digest = PartLister.getDigest(first);
        CustomerHeader header = SeedHeaders.createHeader(first, audit.needsQuarantine(digest));
        if (header == null) {
            return null;
        }
        hybridTime = Math.max(hybridTime, header.getCommitTime());
        countCustomer(first, 1);
        return new OpenCustomer(first, header.toBuilder(), store.beginImport(digest, header.getGeneration()));
    }

    private void countCustomer(BackupCustomer first, int increment) {
        countsByMatch[first.getMatchValue()] += Customers.isResident(first.getHeader()) ? increment : 0;
    }

    private Progress logGroups() {
        log.appendMark(highestIncarnation);
        log.appendCommit(hybridTime);
        replicasByPartition.forEach((partition, replica) ->
                log.appendGroups(partition, replica, topology.listReplicas(map, partition), retiredDisks));
        phase = Phase.LOGGED;
        return Progress.ADVANCED;
    }
}
