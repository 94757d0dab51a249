package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Environment.require;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One run of up to three rounds. Each has a {@link LedgerWorkload} under faults, one of the {@link LedgerRollbacks}, and the checks of the {@link Ledger}. */
final class LedgerSimulation {
    private enum Rollback {
        RECOVERY,
        SEED,
        RESTORE
    }

    private static final List<FaultKind> FAULTS = List.of(
            FaultKind.KILL,
            FaultKind.POWER_LOSS,
            FaultKind.PAUSE,
            FaultKind.REGION_PARTITION,
            FaultKind.PARTIAL_PARTITION,
            FaultKind.BORDER_PARTITION,
            FaultKind.NETWORK_NOISE);
    private static final long BACKUP_RETENTION_SECONDS = 3_600;
    private static final int MAX_REPEAT_COUNT = 25;
    private static final int READ_TIMEOUT_MILLIS = 60_000;
    private static final int POLL_MILLIS = 200;

    private final Environment environment;
    private final SplittableRandom random;
    private final byte[] clusterSecret = new byte[32];
    private final List<Customer> customers;
    private final Cluster cluster;
    private final FaultScript script;
    private final Ledger ledger;
    private final LedgerWorkload workload;
    private final FaultInjector faults;
    private final List<SimulatedBackupAgent> agents;

    LedgerSimulation(Environment environment, Recorder recorder) {
        this.environment = environment;
        random = environment.createRandom("ledger");
        random.nextBytes(clusterSecret);
        Digester digester = new Digester(clusterSecret);
        customers = IntStream.range(0, random.nextInt(4, 9))
                .mapToObj(index -> {
                    String id = "eu:" + Markers.createIdMarker(index).repeat(2);
                    return new Customer(index, id, digester.computeDigest(id), EU);
                })
                .toList();
        cluster = new Cluster(environment, drawScenario(), new Monitor(environment, customers));
        script = new FaultScript(cluster, recorder);
        script.settlePollMillis = POLL_MILLIS;
        ledger = new Ledger(environment);
        workload = new LedgerWorkload(cluster, recorder, ledger);
        faults = new FaultInjector(cluster);
        agents = LedgerWorkload.JURISDICTIONS.stream()
                .map(index -> new SimulatedBackupAgent(
                        cluster, index, cluster.maps.getMap(index).backups().getFirst()))
                .toList();
    }

    private Scenario drawScenario() {
        int nodesPerRegion = drawChance(random, 0.15) ? 2 : 1;
        Topology original = FeedConsumer.enableFeeds(
                ScaleSimulation.createTopology(nodesPerRegion, 2), drawElement(random, List.of(2, 8, 900)));
        List<Topology.Jurisdiction> maps = new ArrayList<>(original.jurisdictions());
        for (int index : LedgerWorkload.JURISDICTIONS) {
            Topology.Jurisdiction map = maps.get(index);
            maps.set(index, map.withBackups(List.of(SimulatedBackupAgent.createBackup(map, BACKUP_RETENTION_SECONDS))));
        }
        Scenario base = ScaleSimulation.createScenario(
                new Topology(original.clusterId(), original.partitionCount(), original.shardCount(), maps, List.of()),
                FaultScript.createSettings(
                        drawElement(random, List.of(1_000, 64_000)), drawElement(random, List.of(4_000, 100_000))),
                new Scenario.Load(customers.size(), 0, 1, 1, 0, 0, 0, 0, 0),
                List.of());
        return new Scenario(
                base.topology(),
                base.shardSettings(),
                base.storeSettings(),
                base.diskSettings(),
                base.maxBatchNanos(),
                base.maxClockDrift(),
                base.lossProbability(),
                base.reordersFrames(),
                base.durationMillis(),
                random.nextBoolean() ? FAULTS : List.of(),
                /* meanFaultGapMillis= */ 1_500,
                /* maxFaultMillis= */ 3_000,
                /* endsDegraded= */ false,
                base.load(),
                base.membership());
    }

    void runRounds() {
        createCustomers();
        LedgerRollbacks rollbacks = new LedgerRollbacks(script, ledger, workload, clusterSecret);
        faults.start();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            runRollback(rollbacks);
            workload.stop();
            faults.healAll();
            agents.forEach(SimulatedBackupAgent::healFaults);
            checkServedCustomers();
            releaseCustomers();
            repeatTransfers();
            checkServedCustomers();
        }
    }

    private void createCustomers() {
        cluster.nodes.forEach(SimulatedNode::start);
        agents.forEach(SimulatedBackupAgent::start);
        script.waitUntilSettled();
        for (Customer customer : customers) {
            environment.trace(
                    TraceLevel.EVENTS,
                    () -> customer + " has digest " + customer.digest() + " and partition "
                            + cluster.scenario.topology().getPartition(customer.digest()));
            CreateCustomer.Builder creation = CreateCustomer.newBuilder()
                    .setCustomerId(customer.id())
                    .setHome(random.nextInt(Topology.REGION_COUNT));
            Response response = sendRequest(EU, customer.createRequest().setCreateCustomer(creation));
            require(response.hasPlacement(), Invariant.LIVENESS, () -> customer + " is not created: " + response);
        }
        agents.forEach(agent -> agent.awaitRestorePoint(script));
    }

    private void runRollback(LedgerRollbacks rollbacks) {
        Rollback rollback = drawElement(random, List.of(Rollback.values()));
        SimulatedBackupAgent agent = agents.get(drawChance(random, 0.8) ? EU : US);
        int loadMillis = random.nextInt(2_000, 12_000);
        environment.trace(TraceLevel.EVENTS, () -> "PHASE: load before a " + rollback);
        if (rollback == Rollback.RECOVERY) {
            rollbacks.scheduleSnapshots(agent.jurisdiction, loadMillis);
        }
        agents.stream().filter(_ -> drawChance(random, 0.3)).forEach(SimulatedBackupAgent::startFaults);
        faults.resumeFaults();
        workload.start();
        script.runForMillis(loadMillis);
        if (rollback != Rollback.RESTORE) {
            faults.healAll();
            if (rollback == Rollback.SEED) {
                rollbacks.seedJurisdiction(agent);
            } else {
                rollbacks.recoverSnapshots(agent.jurisdiction);
            }
            script.runForMillis(random.nextInt(2_000));
        }
        if (rollback == Rollback.RESTORE || drawChance(random, 0.3)) {
            List<Customer> residents = customers.stream()
                    .filter(customer -> workload.getHome(customer) == agent.jurisdiction)
                    .toList();
            rollbacks.restoreCustomers(
                    agent,
                    residents,
                    residents.stream().filter(this::isQuarantinedByLoss).toList());
        }
    }

    /** An unfinished restore alone excuses nothing. */
    private boolean isQuarantinedByLoss(Customer customer) {
        CustomerHeader header = cluster.monitor.getTracker(customer).getLatestHeader(workload.getHome(customer));
        return awaitsOperator(customer)
                && (header == null
                        || !Quarantine.getReasons(header.getPlacement())
                                .equals(Set.of(QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE)));
    }

    private boolean awaitsOperator(Customer customer) {
        return cluster.monitor.getTracker(customer).awaitsOperator();
    }

    /** Returns whether {@code customer list --quarantined} names the customer. */
    private boolean isListed(Customer customer, int jurisdiction) {
        return cluster.getRecoveryOperator(jurisdiction).listReports().stream()
                .flatMap(report -> report.status().getQuarantinedCustomersList().stream())
                .anyMatch(listed -> listed.getDigestHigh() == customer.digest().high()
                        && listed.getDigestLow() == customer.digest().low());
    }

    private void checkServedCustomers() {
        script.waitUntil(() -> script.recorder.getOutstandingCount() == 0);
        script.waitUntilSettled();
        environment.trace(TraceLevel.EVENTS, () -> "PHASE: check of the served customers");
        // The first pass waits for the locks, whose transactions could commit between two reads.
        customers.forEach(this::readRecords);
        Map<Customer, Map<ByteString, Long>> recordsByCustomer = new LinkedHashMap<>();
        for (Customer customer : customers) {
            Map<ByteString, Long> records = readRecords(customer);
            environment.addCount(records == null ? "ledger.quarantined_customers" : "ledger.served_customers", 1);
            if (records != null) {
                recordsByCustomer.put(customer, records);
                checkHolds(customer);
            }
        }
        ledger.checkRecords(recordsByCustomer);
    }

    /** Returns null for a customer who is listed as quarantined. Every other one must be served. */
    private Map<ByteString, Long> readRecords(Customer customer) {
        long deadlineMillis = script.getNowMillis() + READ_TIMEOUT_MILLIS;
        while (true) {
            Response response = sendRequest(
                    workload.getHome(customer),
                    customer.createRequest().setScan(Scan.newBuilder().setLimit(1_000)));
            if (response.hasScan()) {
                require(!response.getScan().getHasMore(), Invariant.PROTOCOL, () -> customer + " exceeds one page");
                return response.getScan().getRecordsList().stream()
                        .collect(Collectors.toMap(
                                StoredRecord::getKey,
                                record -> Long.parseLong(record.getValue().toStringUtf8())));
            } else if (awaitsOperator(customer)
                    && LedgerWorkload.JURISDICTIONS.stream().anyMatch(each -> isListed(customer, each))) {
                return null;
            }
            require(
                    script.getNowMillis() < deadlineMillis,
                    Invariant.LIVENESS,
                    () -> customer + " is neither served nor listed: " + TraceText.describeMessage(response));
            script.runForMillis(POLL_MILLIS);
        }
    }

    private void checkHolds(Customer customer) {
        if (workload.expectsHold(customer)) {
            Response response = sendRequest(
                    workload.getHome(customer), customer.createRequest().setListHolds(Empty.getDefaultInstance()));
            require(
                    !response.hasHoldList() || response.getHoldList().getHoldsCount() > 0,
                    Invariant.HOLD,
                    () -> customer + " has lost an acknowledged hold");
            environment.addCount("ledger.holds_verified", response.hasHoldList() ? 1 : 0);
        }
    }

    private void releaseCustomers() {
        for (Customer customer : customers) {
            int home = workload.getHome(customer);
            if (isListed(customer, home)
                    && drawChance(random, 0.6)
                    && sendRequest(home, customer.createRequest().setReleaseCustomer(Empty.getDefaultInstance()))
                            .hasPlacement()) {
                ledger.nameCustomer(customer, "released");
            }
        }
    }

    /** Repeats keyed transfers, whether their last calls have succeeded or not. */
    private void repeatTransfers() {
        List<Ledger.Transfer> transfers = new ArrayList<>(ledger.transfers);
        transfers.removeIf(transfer -> !transfer.hasKey);
        Collections.shuffle(transfers, random);
        for (Ledger.Transfer transfer : transfers.subList(0, Math.min(transfers.size(), MAX_REPEAT_COUNT))) {
            script.waitUntil(() -> script.recorder.getOutstandingCount() < 4);
            workload.sendTransfer(transfer);
        }
    }

    private Response sendRequest(int jurisdiction, Request.Builder request) {
        return script.await(script.startUnrecordedCall(jurisdiction, request.build()));
    }
}
