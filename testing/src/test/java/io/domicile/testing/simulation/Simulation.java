package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.history.Call;
import io.domicile.testing.history.HistoryChecker;
import io.domicile.testing.history.Violation;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** One run: the workload under faults, then healing and the demand for progress, then the history check. */
final class Simulation {
    /**
     * How a run ended.
     *
     * @param failure null if every check passed
     * @param eventHash covers the time and bytes of every message, and the number of events
     */
    record Result(
            long seed,
            Throwable failure,
            long simulatedMillis,
            long eventHash,
            Map<String, Long> counters,
            List<Call> history) {
        String describeFailure() {
            return "seed " + seed + " fails at " + simulatedMillis + " ms: " + failure
                    + "\n  replay: bin/simulate --seeds " + seed + " --trace events";
        }
    }

    private static final double DOUBLE_CORRUPTION_PROBABILITY = 0.25;
    private static final double FEED_PROBABILITY = 0.25;
    private static final List<Integer> FEED_RETENTIONS_SECONDS = List.of(1, Limits.DEFAULT_FEED_RETENTION_SECONDS);
    private static final double PURGE_PROBABILITY = 0.2;
    private static final double HOLD_PROBABILITY = 0.15;
    private static final double EXPIRY_PROBABILITY = 0.15;
    private static final double TRANSFER_PROBABILITY = 0.5;
    private static final double RESTORE_PROBABILITY = 0.15;
    private static final int FEED_TIMEOUT_MILLIS = 60_000;
    private static final int EXPIRY_TIMEOUT_MILLIS = 30_000;
    private static final int RESTORE_FAULT_MILLIS = 3_000;
    private static final int RESTORE_TIMEOUT_MILLIS = 60_000;

    private final Environment environment;
    private final Recorder recorder;
    private List<FeedConsumer> consumers = List.of();

    private Simulation(Environment environment) {
        this.environment = environment;
        recorder = new Recorder(environment);
    }

    static Result runSeed(long seed, TraceLevel traceLevel, PrintStream traceOutput) {
        Environment environment = new Environment(seed, traceLevel, traceOutput);
        Simulation simulation = new Simulation(environment);
        Throwable failure = null;
        try {
            LogCapture.runCapturing(
                    simulation::checkLogLine, environment.runsLedger() ? simulation::runLedger : simulation::runPhases);
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        EventQueue events = environment.events;
        environment.hashEvent((int) events.getEventCount());
        environment.addCount("events", events.getEventCount());
        environment.addCount("simulated_millis", events.getNowMillis());
        return new Result(
                seed,
                failure,
                events.getNowMillis(),
                environment.getEventHash(),
                environment.getCounters(),
                simulation.recorder.getHistory());
    }

    private void runLedger() {
        new LedgerSimulation(environment, recorder).runRounds();
    }

    private void runPhases() {
        SplittableRandom feedRandom = environment.createRandom("feed");
        int feedRetentionSeconds = environment.drawFeature(feedRandom, FEED_PROBABILITY)
                ? Draws.drawElement(feedRandom, FEED_RETENTIONS_SECONDS)
                : 0;
        Scenario scenario = Scenario.drawScenario(environment, feedRetentionSeconds);
        environment.trace(TraceLevel.EVENTS, scenario::toString);
        boolean hasTransfers = scenario.load().customerCount() > 1
                && environment.drawFeature(environment.createRandom("has transfers"), TRANSFER_PROBABILITY);
        List<Customer> customers = Customer.drawCustomers(
                environment.createRandom("customers"), scenario.load().customerCount(), hasTransfers);
        customers.forEach(customer -> environment.trace(
                TraceLevel.EVENTS,
                () -> customer + " has digest " + customer.digest() + " and partition "
                        + scenario.topology().getPartition(customer.digest())));
        Cluster cluster = new Cluster(environment, scenario, new Monitor(environment, customers));
        Workload workload = new Workload(cluster, recorder, customers);
        Optional<TransferWorkload> transfers = hasTransfers ? Optional.of(workload.addTransfers()) : Optional.empty();
        if (environment.drawFeature(environment.createRandom("has purges"), PURGE_PROBABILITY)) {
            workload.addPurges();
        }
        FaultInjector faults = new FaultInjector(cluster);
        List<MembershipOperator> operators = faults.startOperators();
        LivenessChecker liveness = new LivenessChecker(cluster, recorder, workload, customers, operators);

        if (environment.createRandom("legacy disk ids").nextInt(3) == 0) {
            cluster.nodes.forEach(SimulatedNode::assignLegacyDiskId);
        }
        cluster.nodes.forEach(SimulatedNode::start);
        List<Disaster> disasters = Disaster.scheduleDisasters(cluster, customers, faults);
        // The checks of a recovery know neither holds nor deadlines.
        Optional<HoldWorkload> holds =
                disasters.isEmpty() && environment.drawFeature(environment.createRandom("has holds"), HOLD_PROBABILITY)
                        ? Optional.of(new HoldWorkload(cluster, recorder))
                        : Optional.empty();
        Optional<ExpiryWorkload> sessions = disasters.isEmpty()
                        && environment.drawFeature(environment.createRandom("has sessions"), EXPIRY_PROBABILITY)
                ? Optional.of(new ExpiryWorkload(cluster, recorder, workload))
                : Optional.empty();
        workload.start();
        holds.ifPresent(HoldWorkload::start);
        sessions.ifPresent(ExpiryWorkload::start);
        faults.start();
        ListingChecker listing =
                new ListingChecker(cluster, customers.getFirst().issuer());
        listing.startListing();
        consumers = feedRetentionSeconds > 0 ? FeedConsumer.scheduleConsumers(cluster, feedRandom) : List.of();
        BackupPhases backups = new BackupPhases(cluster);
        backups.startFaults();
        environment.events.runForMillis(scenario.durationMillis());

        environment.trace(TraceLevel.EVENTS, () -> "PHASE: all faults heal");
        workload.stop();
        holds.ifPresent(HoldWorkload::stop);
        sessions.ifPresent(ExpiryWorkload::stop);
        listing.stop();
        pauseConsumers(true);
        backups.healFaults();
        operators.forEach(MembershipOperator::stop);
        faults.healAll();
        liveness.awaitSettledCluster();
        sessions.ifPresent(each -> liveness.waitUntilResolved(EXPIRY_TIMEOUT_MILLIS, each::findRemainingSession));
        disasters.forEach(
                disaster -> liveness.waitUntilResolved(Disaster.SETTLE_TIMEOUT_MILLIS, disaster::findBrokenPromise));
        if (disasters.stream().anyMatch(Disaster::hasLostState)) {
            transfers.ifPresent(each -> each.auditRecoveries(liveness::awaitExport));
            runAfterRecovery(cluster, workload, faults, liveness);
        }
        if (scenario.endsDegraded()) {
            environment.trace(TraceLevel.EVENTS, () -> "PHASE: service under one fault per jurisdiction");
            faults.degradeJurisdictions();
            liveness.awaitService();
            faults.healAll();
        }

        environment.trace(TraceLevel.EVENTS, () -> "PHASE: final calls");
        liveness.awaitService();
        transfers.ifPresent(each -> each.checkFinalSum(liveness::awaitRecords));
        liveness.awaitMoveReports();
        liveness.awaitEqualReplicas();
        liveness.awaitSettledCluster();
        // An earlier corruption can be latent in the third replica.
        if (Draws.drawChance(environment.createRandom("double corruption"), DOUBLE_CORRUPTION_PROBABILITY)
                && cluster.nodes.stream().noneMatch(node -> node.getDevice().corrupted)) {
            environment.trace(TraceLevel.EVENTS, () -> "PHASE: each customer is damaged in two regions");
            environment.addCount("double_corruptions", 1);
            faults.corruptTwoReplicas();
            liveness.awaitReads();
            liveness.awaitEqualReplicas();
            liveness.awaitSettledCluster();
        }
        if (Draws.drawChance(environment.createRandom("restore"), RESTORE_PROBABILITY)) {
            runRestores(cluster, faults, liveness);
        }
        cluster.nodes.forEach(SimulatedNode::collectCounters);
        // Checksums reveal all injected damage, so a mismatch is a divergence, which the scrubber's repair would hide.
        long mismatchCount = environment.getCounters().get("shard.scrub_mismatches");
        require(
                mismatchCount == 0,
                Invariant.REPLICAS_AGREE,
                () -> "the scrubber found " + mismatchCount + " mismatches between replicas");
        List<Violation> violations = HistoryChecker.findViolations(
                ExpiryWorkload.removeSessions(cluster.monitor.selectIntactHistory(recorder.getHistory())));
        require(
                violations.isEmpty(),
                Invariant.HISTORY,
                () -> violations.getFirst().toString());
        pauseConsumers(false);
        consumers.forEach(consumer -> awaitFeed(cluster, liveness, consumer));
        pauseConsumers(true);
        backups.runRestores(faults, liveness);
        holds.ifPresent(HoldWorkload::checkPlacements);
        if (environment.combinesFeatures()) {
            holds.ifPresent(HoldWorkload::forgetHolds);
            ProgressPhases progress = new ProgressPhases(cluster, liveness, backups.listAgents());
            progress.runUnderLoad();
            progress.runOnFullDisks();
        }
    }

    /** Runs the workload again, and applies all checks from the state in which the recoveries left each resident. */
    private void runAfterRecovery(Cluster cluster, Workload workload, FaultInjector faults, LivenessChecker liveness) {
        environment.trace(TraceLevel.EVENTS, () -> "PHASE: a new history after the recovery");
        liveness.decideQuarantinedCustomers();
        faults.expireAttempts();
        for (Customer customer : cluster.monitor.customers) {
            PlacementTracker tracker = cluster.monitor.getTracker(customer);
            if (tracker.getOwner() != TrackedMove.NOWHERE && tracker.getLatestHeader(tracker.getOwner()) != null) {
                cluster.monitor.recoveredHistory.checkRecords(customer, liveness.awaitRecords(customer));
            }
        }
        liveness.awaitService();
        liveness.awaitEqualReplicas();
        liveness.awaitSettledCluster();

        for (Customer customer : cluster.monitor.customers) {
            PlacementTracker tracker = cluster.monitor.getTracker(customer);
            if (tracker.hasLostHistory() && tracker.getOwner() != TrackedMove.NOWHERE) {
                cluster.monitor.recoveredHistory.beginHistory(recorder, customer, liveness.awaitRecords(customer));
                tracker.resumeTracking();
                workload.getGenerator(customer).forgetCalls();
                environment.addCount("histories_after_recovery", 1);
            }
        }
        workload.startWorkers();
        pauseConsumers(false);
        faults.resumeFaults();
        environment.events.runForMillis(cluster.scenario.durationMillis());
        workload.stop();
        pauseConsumers(true);
        faults.healAll();
        liveness.awaitSettledCluster();
    }

    private void runRestores(Cluster cluster, FaultInjector faults, LivenessChecker liveness) {
        environment.trace(TraceLevel.EVENTS, () -> "PHASE: each customer is damaged in all regions, and restored");
        List<RestoreChecker> checkers = cluster.monitor.customers.stream()
                .filter(customer -> cluster.monitor.getTracker(customer).getOwner() != TrackedMove.NOWHERE)
                .map(customer -> new RestoreChecker(cluster, customer, liveness.awaitRecords(customer)))
                .toList();
        faults.resumeFaults();
        environment.events.runForMillis(RESTORE_FAULT_MILLIS / 2);
        pauseConsumers(false);
        checkers.forEach(RestoreChecker::start);
        environment.events.runForMillis(RESTORE_FAULT_MILLIS);
        faults.healAll();
        checkers.forEach(checker -> liveness.waitUntilResolved(RESTORE_TIMEOUT_MILLIS, checker::findObstacle));
        pauseConsumers(true);
        liveness.awaitSettledCluster();
        liveness.awaitEqualReplicas();
    }

    /** A cluster with a waiting request is not settled. */
    private void pauseConsumers(boolean paused) {
        consumers.forEach(consumer -> consumer.setPaused(paused));
    }

    private static void awaitFeed(Cluster cluster, LivenessChecker liveness, FeedConsumer consumer) {
        consumer.minimizePauses();
        for (Customer customer : cluster.monitor.customers) {
            List<StoredRecord> records = cluster.monitor.getTracker(customer).getOwner() == consumer.jurisdiction
                    ? liveness.awaitRecords(customer)
                    : null;
            liveness.waitUntilResolved(FEED_TIMEOUT_MILLIS, () -> consumer.findDifference(customer, records));
        }
    }

    private void checkLogLine(String line) {
        environment.trace(TraceLevel.EVENTS, () -> line);
        require(Markers.findCustomers(line, true) == 0, Invariant.NO_CONTENTS_IN_LOGS, () -> line);
    }
}
