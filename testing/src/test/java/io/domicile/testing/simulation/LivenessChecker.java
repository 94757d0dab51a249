package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.core.runtime.Incarnations;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Demands progress once the faults have healed. Each method runs the simulation until its condition holds. */
final class LivenessChecker {
    private static final int POLL_MILLIS = 100;
    private static final int SETTLE_TIMEOUT_MILLIS = 60_000;
    private static final int SERVICE_TIMEOUT_MILLIS = 15_000;

    private final Cluster cluster;
    private final Recorder recorder;
    private final Workload workload;
    private final List<Customer> customers;
    private final List<MembershipOperator> operators;
    private final EventQueue events;
    private final List<Supplier<String>> unmetExpectations = new ArrayList<>();

    LivenessChecker(
            Cluster cluster,
            Recorder recorder,
            Workload workload,
            List<Customer> customers,
            List<MembershipOperator> operators) {
        this.operators = operators;
        this.cluster = cluster;
        this.recorder = recorder;
        this.workload = workload;
        this.customers = customers;
        events = cluster.environment.events;
    }

    /** Every call ends, every move finishes, every group is led from its home, and no forbidden copy remains. */
    void awaitSettledCluster() {
        waitUntilResolved(SETTLE_TIMEOUT_MILLIS, () -> {
            for (MembershipOperator operator : operators) {
                String change = operator.resolvePendingChange();
                if (change != null) {
                    return change;
                }
            }
            String obstacle = recorder.getOutstandingCount() > 0 ? "a call has not ended" : findUnfinishedMove();
            obstacle = obstacle != null ? obstacle : findUnsettledShard();
            obstacle = obstacle != null ? obstacle : findUnfinishedMembershipChange();
            return obstacle != null ? obstacle : cluster.monitor.residency.findForbiddenCopy();
        });
    }

    /** Every client of a customer's jurisdiction can write and then read all records, or learns of the erasure. */
    void awaitService() {
        for (Customer customer : customers) {
            PlacementTracker tracker = cluster.monitor.getTracker(customer);
            if (tracker.getOwner() == TrackedMove.NOWHERE) {
                int jurisdiction = tracker.hasLostHistory()
                        ? tracker.followHints(customer.issuer())
                        : tracker.getMoves().stream().toList().getLast().source;
                expectResponse(
                        cluster.listClients(jurisdiction).getFirst(),
                        customer,
                        createFullScan(customer),
                        response -> hasFailure(response, FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND));
            } else if (tracker.getStoredHeader(customer.issuer()) == null) {
                expectResponse(
                        cluster.listClients(customer.issuer()).getFirst(),
                        customer,
                        workload.drawCreation(customer),
                        response -> response.hasPlacement()
                                || hasFailure(response, FailureCode.FAILURE_CODE_CUSTOMER_EXISTS));
            }
        }
        awaitExpectations();
        expectFromEveryClient(true);
        awaitReads();
    }

    /** Every client of a resident's jurisdiction can read all its records. */
    void awaitReads() {
        expectFromEveryClient(false);
    }

    /** Exports each quarantined resident, and releases it, erases it, or restores it from that export, as an operator would. */
    void decideQuarantinedCustomers() {
        for (Customer customer : customers) {
            int owner = cluster.monitor.getTracker(customer).getOwner();
            CustomerHeader header = owner == TrackedMove.NOWHERE
                    ? null
                    : cluster.monitor.getTracker(customer).getLatestHeader(owner);
            if (header != null && Quarantine.isQuarantined(header.getPlacement())) {
                decideCustomer(customer, owner, header.getPlacement().getHasGap());
                cluster.environment.addCount(
                        "decided_" + Quarantine.getName(Quarantine.getReason(header.getPlacement())), 1);
            }
        }
    }

    private void decideCustomer(Customer customer, int owner, boolean hasGap) {
        SimulatedClient client = cluster.listClients(owner).getFirst();
        for (Request request :
                List.of(createFullScan(customer).get(), QuarantineSteps.createMoveAbroad(customer, owner))) {
            expectResponse(
                    client,
                    customer,
                    request,
                    response -> hasFailure(response, FailureCode.FAILURE_CODE_RECORDS_DAMAGED));
        }
        List<StoredRecord> exported = awaitExport(customer);
        PlacementTracker tracker = cluster.monitor.getTracker(customer);
        if (Quarantine.getReasons(tracker.getLatestHeader(owner).getPlacement())
                .contains(QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE)) {
            Request erasure = customer.createRequest()
                    .setStartMove(StartMove.getDefaultInstance())
                    .build();
            expectResponse(client, customer, erasure, _ -> tracker.getOwner() == TrackedMove.NOWHERE);
            awaitExpectations();
            return;
        }
        expectResponse(
                client,
                customer,
                hasGap ? RecoveredHistory.createRestore(customer, exported) : QuarantineSteps.createRelease(customer),
                _ -> !Quarantine.isQuarantined(tracker.getLatestHeader(owner).getPlacement()));
        awaitExpectations();
        Environment.require(
                hasGap || awaitRecords(customer).equals(exported),
                Invariant.QUARANTINE,
                () -> "the release of " + customer + " has changed its records");
    }

    /** Returns all records of a resident customer, as a client reads them. */
    List<StoredRecord> awaitRecords(Customer customer) {
        return awaitRecords(customer, createFullScan(customer).get());
    }

    /** Like {@link #awaitRecords}, also for a quarantined resident. */
    List<StoredRecord> awaitExport(Customer customer) {
        return awaitRecords(customer, QuarantineSteps.createExport(customer, false));
    }

    private List<StoredRecord> awaitRecords(Customer customer, Request scan) {
        List<StoredRecord> records = new ArrayList<>();
        int owner = cluster.monitor.getTracker(customer).getOwner();
        expectResponse(cluster.listClients(owner).getFirst(), customer, scan, response -> {
            records.addAll(response.getScan().getRecordsList());
            return response.hasScan();
        });
        awaitExpectations();
        return records;
    }

    /** The source of each customer's last move reports its end. */
    void awaitMoveReports() {
        for (Customer customer : customers) {
            List<TrackedMove> moves =
                    List.copyOf(cluster.monitor.getTracker(customer).getMoves());
            if (!moves.isEmpty()) {
                TrackedMove move = moves.getLast();
                expectResponse(
                        cluster.listClients(move.source).getFirst(),
                        customer,
                        customer.createRequest()
                                .setGetMove(MoveReference.newBuilder().setAttempt(move.attempt))
                                .build(),
                        response -> response.getMove().getState() == move.state);
            }
        }
        awaitExpectations();
    }

    /** All three replicas of every jurisdiction reach the latest header, with equal records. */
    void awaitEqualReplicas() {
        waitUntilResolved(SERVICE_TIMEOUT_MILLIS, () -> {
            for (Customer customer : customers) {
                for (int jurisdiction = 0; jurisdiction < Scenario.JURISDICTIONS.size(); jurisdiction++) {
                    String obstacle = findDivergentReplica(customer, jurisdiction);
                    if (obstacle != null) {
                        return obstacle;
                    }
                }
            }
            return null;
        });
    }

    private void expectFromEveryClient(boolean writes) {
        for (Customer customer : customers) {
            int owner = cluster.monitor.getTracker(customer).getOwner();
            for (SimulatedClient client :
                    owner == TrackedMove.NOWHERE ? List.<SimulatedClient>of() : cluster.listClients(owner)) {
                expectResponse(
                        client,
                        customer,
                        writes ? workload.getGenerator(customer)::createUnconditionalWrite : createFullScan(customer),
                        response -> !response.hasFailure());
            }
        }
        awaitExpectations();
    }

    private void expectResponse(SimulatedClient client, Customer customer, Request request, Predicate<Response> test) {
        expectResponse(client, customer, () -> request, test);
    }

    /** Makes calls until a response passes {@code test}. */
    private void expectResponse(
            SimulatedClient client, Customer customer, Supplier<Request> requests, Predicate<Response> test) {
        Request request = requests.get();
        Supplier<String> pending =
                () -> client.machine + " gets no valid answer to " + request.getCommandCase() + " for " + customer;
        unmetExpectations.add(pending);
        recorder.makeCall(client, customer, request, call -> {
            if (test.test(call.response())) {
                unmetExpectations.remove(pending);
            } else {
                events.scheduleMillis(POLL_MILLIS, () -> {
                    unmetExpectations.remove(pending);
                    expectResponse(client, customer, requests, test);
                });
            }
        });
    }

    private void awaitExpectations() {
        waitUntilResolved(
                SERVICE_TIMEOUT_MILLIS,
                () -> unmetExpectations.isEmpty()
                        ? null
                        : unmetExpectations.getFirst().get());
    }

    /** Runs until {@code obstacleFinder} returns null. */
    void waitUntilResolved(int timeoutMillis, Supplier<String> obstacleFinder) {
        long deadlineMillis = events.getNowMillis() + timeoutMillis;
        for (String obstacle = obstacleFinder.get(); obstacle != null; obstacle = obstacleFinder.get()) {
            if (events.getNowMillis() >= deadlineMillis) {
                traceStatuses();
                throw new InvariantViolation(Invariant.LIVENESS, "after " + timeoutMillis + " ms, " + obstacle);
            }
            events.runForMillis(POLL_MILLIS);
        }
    }

    private void traceStatuses() {
        for (SimulatedNode node : cluster.nodes) {
            for (SimulatedShard shard : node.getShards()) {
                cluster.environment.trace(
                        TraceLevel.EVENTS,
                        () -> node.machine + " has status "
                                + TraceText.describeMessage(
                                        shard.getStatus().toBuilder().clearCounters()));
            }
        }
    }

    private String findUnfinishedMove() {
        for (Customer customer : customers) {
            PlacementTracker tracker = cluster.monitor.getTracker(customer);
            boolean awaitsBackup = tracker.awaitsOperator()
                    && !cluster.maps.getMap(0).backups().isEmpty();
            for (TrackedMove move : tracker.getMoves()) {
                if (!TrackedMove.isFinished(move.state)
                        && !(awaitsBackup
                                && move.state == MoveState.MOVE_STATE_ERASING
                                && move.destination != TrackedMove.NOWHERE)) {
                    return move + " is not finished";
                }
            }
            for (int jurisdiction = 0; jurisdiction < Scenario.JURISDICTIONS.size(); jurisdiction++) {
                CustomerHeader header = tracker.getStoredHeader(jurisdiction);
                if (header != null
                        && (header.getWork().hasIntent() || header.getWork().getOpenDecisionCount() > 0)) {
                    return customer + " has an unfinished transaction in " + Scenario.JURISDICTIONS.get(jurisdiction);
                }
                if (header != null
                        && header.getHasUnfinishedMoves()
                        && !(awaitsBackup
                                && (tracker.mayAwaitBackupAbroad(jurisdiction)
                                        || tracker.mayAwaitPurgeSnapshot(jurisdiction)))) {
                    return customer + " has an unfinished move in " + Scenario.JURISDICTIONS.get(jurisdiction);
                }
            }
        }
        return null;
    }

    private String findUnfinishedMembershipChange() {
        String obstacle = cluster.maps.findUnfinishedChange(cluster.nodes);
        return obstacle != null ? obstacle : cluster.membershipChecker.findStrayCopy();
    }

    private String findUnsettledShard() {
        for (SimulatedNode node : cluster.nodes) {
            if (!node.isRunning()) {
                return node.machine + " is not running";
            }
            for (SimulatedShard shard : node.getShards()) {
                if (shard.getUnansweredCount() > 0) {
                    return node.machine + " has not answered a request";
                }
                ShardStatus status = shard.getStatus();
                if (Incarnations.isPending(status.getRecovery().getSearch())) {
                    return node.machine + " awaits the search for partial transactions";
                }
                for (GroupStatus group : status.getGroupsList()) {
                    if (!group.hasLeaderRegion()
                            || group.getLeaderRegion() != group.getHome()
                            || group.getRecovering()
                            || group.getReconciling()
                            || !group.getCaughtUp()) {
                        return node.machine + " has an unsettled group: " + TraceText.describeMessage(group);
                    }
                }
            }
        }
        return null;
    }

    private String findDivergentReplica(Customer customer, int jurisdiction) {
        Topology topology = cluster.scenario.topology();
        int partition = topology.getPartition(customer.digest());
        CustomerHeader expected = cluster.monitor.getTracker(customer).getStoredHeader(jurisdiction);
        List<StoredRecord> firstRecords = null;
        for (Topology.Replica replica : cluster.maps.listReplicas(jurisdiction, partition)) {
            SimulatedNode node = cluster.getNode(replica.nodeId());
            SimulatedShard shard = node.findShard(topology.getShard(partition));
            List<StoredRecord> records = new ArrayList<>();
            boolean[] hasExpectedHeader = {false};
            if (shard != null) {
                // A read of a lost header stops the process, like one that the shard makes.
                shard.execute(() -> {
                    try {
                        shard.store.scanRecords(customer.digest(), ByteString.EMPTY, null, false, records::add);
                    } catch (DamagedCustomerException _) {
                        return;
                    }
                    hasExpectedHeader[0] = Objects.equals(shard.store.getHeader(customer.digest()), expected);
                });
            }
            if (!hasExpectedHeader[0]) {
                return node.machine + " lacks the latest header or intact records of " + customer;
            }
            records.removeIf(record ->
                    record.getExpiresAtMillis() != 0 && record.getExpiresAtMillis() <= expected.getWatermarkMillis());
            if (firstRecords != null && !firstRecords.equals(records)) {
                throw new InvariantViolation(
                        Invariant.REPLICAS_AGREE,
                        node.machine + " has other records of " + customer + " than its peer");
            }
            firstRecords = records;
        }
        return null;
    }

    private static Supplier<Request> createFullScan(Customer customer) {
        return () -> customer.createRequest()
                .setScan(Scan.newBuilder().setLimit(Limits.MAX_SCAN_RECORDS))
                .build();
    }

    private static boolean hasFailure(Response response, FailureCode code) {
        return response.hasFailure() && response.getFailure().getCode() == code;
    }
}
