package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawLogUniform;

import com.google.protobuf.ByteString;
import io.domicile.core.backup.BackupException;
import io.domicile.core.backup.BackupStates;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Reads an agent's repository at random times of its retention, and compares each customer with the {@link AppliedHistory}. */
final class BackupChecker implements PlacementTracker.MoveListener {
    private static final int MAX_CHECK_GAP_MILLIS = 400;

    final SimulatedBackupAgent agent;

    private final Cluster cluster;
    private final Environment environment;
    private final AppliedHistory history;
    private final SplittableRandom random;
    private final Map<Digest, PartitionProgress> progressByDigest = new HashMap<>();

    /** The call precedes the first change. */
    BackupChecker(Cluster cluster, SimulatedBackupAgent agent) {
        this.cluster = cluster;
        this.agent = agent;
        environment = cluster.environment;
        history = cluster.monitor.recordHistory(agent.jurisdiction);
        random = environment.createRandom("checks of " + agent.backup.name());
        cluster.monitor.addMoveListener(this);
        scheduleCheck();
    }

    /** Checks the agents of the initial maps, which start with their first restart. */
    static List<BackupChecker> createCheckers(Cluster cluster) {
        List<BackupChecker> checkers = new ArrayList<>();
        for (int jurisdiction = 0; jurisdiction < Scenario.JURISDICTIONS.size(); jurisdiction++) {
            for (Topology.Backup backup : cluster.maps.getMap(jurisdiction).backups()) {
                checkers.add(new BackupChecker(cluster, new SimulatedBackupAgent(cluster, jurisdiction, backup)));
            }
        }
        return checkers;
    }

    /** The {@link ResidencyChecker} searches the disk. */
    @Override
    public void observeMove(TrackedMove move, Move record, Machine machine) {
        if (move.state == MoveState.MOVE_STATE_DONE
                && move.source == agent.jurisdiction
                && (agent.device.writtenCustomerMask & move.customer.getMask()) != 0) {
            Environment.require(
                    Slice.copyOf(record.getReceipt().getBody()).parseMessage(Receipt.parser()).getHoldersList().stream()
                            .anyMatch(holder -> holder.getBackup()
                                    && holder.getNode().equals(agent.backup.name())
                                    && holder.getDiskId() == agent.device.diskId
                                    && (holder.hasStatement() || agent.device.retired)),
                    Invariant.RECEIPT,
                    () -> "the receipt of " + move + " omits " + agent.backup.name());
            environment.addCount("backup_receipts_verified", 1);
        }
    }

    /** Returns null once the restore point has the header, the records and the idempotency keys that the nodes have. */
    String findDifference(Customer customer) {
        BackupReport report = agent.getShard(customer.digest()).createReport();
        BackupCustomer copy = findCopy(customer, report.getRestorePoint());
        Topology topology = cluster.maps.getTopology();
        int partition = topology.getPartition(customer.digest());
        RecordStore store = cluster.getNode(cluster.maps
                        .listReplicas(agent.jurisdiction, partition)
                        .getFirst()
                        .nodeId())
                .findShard(topology.getShard(partition))
                .store;
        CustomerHeader header = store.getHeader(customer.digest());
        List<StoredRecord> expected = new ArrayList<>();
        if (header != null && Customers.isResident(header)) {
            store.scanRecords(customer.digest(), ByteString.EMPTY, null, false, record -> {
                boolean isKept = !SystemKeys.isSystemKey(record.getKey())
                        || SystemKeys.isBackedUp(Slice.copyOf(record.getKey()));
                return !isKept || Customers.isExpired(record, header) || expected.add(record);
            });
            expected.add(store.getRecord(customer.digest(), SystemKeys.CUSTOMER_ID).toBuilder()
                    .clearVersion()
                    .build());
        }
        String difference = copy == null ? "cannot be read" : describeDifference(copy, header, expected);
        return difference == null
                ? null
                : customer + " in " + agent.backup.name() + " " + difference + " " + report.getProblem();
    }

    private String describeDifference(BackupCustomer copy, CustomerHeader header, List<StoredRecord> expected) {
        if (header != null
                && !(copy.getHeader().getPlacement().equals(header.getPlacement())
                        && copy.getHeader().getGeneration() == header.getGeneration()
                        && copy.getHeader().getVersion() == header.getVersion())) {
            return "has the header " + TraceText.describeMessage(copy.getHeader());
        } else if (expected.isEmpty()) {
            // A customer whom a recovery has lost keeps its history.
            return copy.getRecordsCount() == 0 || history.hasLostChanges() ? null : "has records";
        } else if (copy.getMatch() != BackupMatch.BACKUP_MATCH_EXACT) {
            return "has " + copy.getMatch();
        }
        return Stream.concat(expected.stream(), copy.getRecordsList().stream())
                .filter(record ->
                        expected.contains(record) != copy.getRecordsList().contains(record))
                .map(record -> (expected.contains(record) ? "lacks " : "has ") + TraceText.describeMessage(record))
                .findFirst()
                .orElse(copy.getRecordsList().equals(expected) ? null : "has records in another order");
    }

    private void scheduleCheck() {
        environment.events.scheduleMillis(drawLogUniform(random, 20, MAX_CHECK_GAP_MILLIS), () -> {
            if (agent.isRunning()) {
                cluster.monitor.customers.forEach(this::checkCustomer);
            }
            scheduleCheck();
        });
    }

    private void checkCustomer(Customer customer) {
        BackupReport report = agent.getShard(customer.digest()).createReport();
        checkRestorePoints(customer);
        if (report.getRestorePoint() == 0
                || report.getRestorePoint() < report.getEarliestTime()
                || history.hasLostChanges()) {
            return;
        }
        checkTime(customer, report.getRestorePoint());
        checkTime(customer, report.getEarliestTime());
        // A time beside a change or a decision is more telling than a uniform one.
        Map.Entry<Long, AppliedHistory.State> change = history.getStates(customer.digest())
                .ceilingEntry(random.nextLong(report.getEarliestTime(), report.getRestorePoint() + 1));
        if (change != null) {
            long decisionTime = change.getValue().part().getDecisionTime();
            long time = (decisionTime != 0 ? decisionTime : change.getKey()) - random.nextInt(2);
            checkTime(customer, Math.clamp(time, report.getEarliestTime(), report.getRestorePoint()));
        }
    }

    /** Checks every partition of the customer's shard. */
    private void checkRestorePoints(Customer customer) {
        Topology topology = cluster.scenario.topology();
        for (int partition = 0; partition < topology.partitionCount(); partition++) {
            Digest first = topology.getFirstDigest(partition);
            if (agent.getShard(first) != agent.getShard(customer.digest())) {
                continue;
            }
            PartitionProgress progress = agent.getShard(first).getDurableProgress(first);
            PartitionProgress previous = progressByDigest.getOrDefault(first, progress);
            progressByDigest.put(first, progress);
            // The first restore point of an incarnation replaces that of the discarded history, whose clocks may have
            // been ahead.
            boolean wasOfEarlierIncarnation = previous.getPosition().getIncarnation()
                            < progress.getPosition().getIncarnation()
                    || (previous.getPosition().getIncarnation() > 0
                            && previous.getRestorePoint() > previous.getResolvedTime());
            requireBackup(
                    customer,
                    progress.getRestorePoint() >= previous.getRestorePoint()
                            || (wasOfEarlierIncarnation && progress.getRestorePoint() > 0),
                    "has lost a restore point");
        }
    }

    private void checkTime(Customer customer, long time) {
        BackupCustomer copy = findCopy(customer, time);
        if (copy == null) {
            return;
        }
        BackupMatch match = copy.getMatch();
        environment.addCount(
                "backup_reads_" + match.name().replace("BACKUP_MATCH_", "").toLowerCase(Locale.ROOT), 1);
        NavigableMap<Long, AppliedHistory.State> states = history.getStates(customer.digest());
        CustomerHeader header = history.getState(customer.digest(), time).header();
        if (Customers.isServed(header.getPlacement()) && !agent.device.corrupted) {
            boolean staysServed = states.tailMap(time, false).values().stream()
                    .allMatch(state -> (!state.isClear() || isPurgeCommit(state.header()))
                            && Customers.isServed(state.header().getPlacement()));
            requireBackup(
                    customer, match != BackupMatch.BACKUP_MATCH_NONE || !staysServed, "has no records at " + time);
            requireBackup(
                    customer, match == BackupMatch.BACKUP_MATCH_EXACT || mayHaveGap(states), "has a gap at " + time);
        }
        if (match == BackupMatch.BACKUP_MATCH_NONE) {
            return;
        }
        requireBackup(
                customer,
                Long.signum(copy.getTime() - time)
                        == Map.of(BackupMatch.BACKUP_MATCH_EARLIER, -1, BackupMatch.BACKUP_MATCH_LATER, 1)
                                .getOrDefault(match, 0),
                "reports " + match + " for a state of another time");
        requireBackup(
                customer,
                match != BackupMatch.BACKUP_MATCH_EARLIER
                        || copy.getNextTime() != 0
                        || BackupStates.mayLackWrites(copy)
                        || states.subMap(copy.getTime(), false, time, true).values().stream()
                                .allMatch(state -> state.mutations().isEmpty()),
                "lacks writes up to " + time + ", and does not report it");
        AppliedHistory.State expected = history.getStateAtCut(customer.digest(), copy.getTime());
        // Beside a gap, the resolve of a decided part may be missing.
        AppliedHistory.State alternative = history.getState(customer.digest(), copy.getTime());
        requireBackup(
                customer,
                hasRecords(copy, expected)
                        || (match != BackupMatch.BACKUP_MATCH_EXACT && hasRecords(copy, alternative)),
                "has other records than the history at " + copy.getTime() + ", which is " + match);
        for (AppliedHistory.State state : states.values()) {
            boolean isIncluded =
                    state.header().getCommitTime() <= expected.header().getCommitTime();
            requireBackup(
                    customer,
                    match != BackupMatch.BACKUP_MATCH_EXACT
                            || state.mutations().isEmpty()
                            || state.header().getGeneration()
                                    != expected.header().getGeneration()
                            || !Customers.isResident(state.header())
                            || isIncluded == state.header().getVersion() <= copy.getVersion(),
                    "has version " + copy.getVersion() + ", which does not separate the writes at " + time);
        }
    }

    private static boolean isPurgeCommit(CustomerHeader header) {
        return header.getPlacement().getMovesList().stream()
                .anyMatch(move -> move.getPurge() && move.getDecisionSequence() == header.getSequence());
    }

    private boolean mayHaveGap(NavigableMap<Long, AppliedHistory.State> states) {
        long watermarkMillis = states.lastEntry().getValue().header().getWatermarkMillis();
        return states.tailMap(0L, false).values().stream()
                        .anyMatch(state -> state.isClear()
                                || !Customers.isServed(state.header().getPlacement())
                                || state.header().getWatermarkMillis() + state.retentionSeconds() * 1_000L
                                        <= watermarkMillis)
                || cluster.nodes.stream()
                        .flatMap(node -> node.listDevices().stream())
                        .anyMatch(device -> device.corrupted);
    }

    private static boolean hasRecords(BackupCustomer copy, AppliedHistory.State state) {
        List<StoredRecord> records = listUserRecords(copy);
        return Customers.isResident(state.header())
                && records.size() == state.records().size()
                && AppliedHistory.applyMutations(Map.of(), records).equals(state.records());
    }

    static List<StoredRecord> listUserRecords(BackupCustomer copy) {
        return copy.getRecordsList().stream()
                .filter(record -> !SystemKeys.isSystemKey(record.getKey()))
                .toList();
    }

    /** Returns null before the first backup, and for injected damage. */
    BackupCustomer findCopy(Customer customer, long time) {
        try {
            return agent.readCustomer(customer.digest(), time);
        } catch (BackupException e) {
            requireBackup(
                    customer,
                    e.getCode() == FailureCode.FAILURE_CODE_RECORDS_DAMAGED
                            ? agent.device.corrupted
                            : !isReadable(customer, time),
                    "fails: " + e.getMessage());
            return null;
        }
    }

    private boolean isReadable(Customer customer, long time) {
        BackupReport report = agent.getShard(customer.digest()).createReport();
        return time > 0 && report.getEarliestTime() <= time && time <= report.getRestorePoint();
    }

    private void requireBackup(Customer customer, boolean condition, String problem) {
        Environment.require(
                condition,
                Invariant.BACKUP,
                () -> "the backup of " + customer + " in " + agent.backup.name() + " " + problem);
    }
}
