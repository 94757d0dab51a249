package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Move;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;

/** Draws faults at random times, and right after moves change state. Any number of them may overlap. */
final class FaultInjector implements PlacementTracker.MoveListener {
    private static final int MIN_FAULT_MILLIS = 30;
    private static final int SHUTDOWN_POLL_MILLIS = 20;
    private static final int SHUTDOWN_TIMEOUT_MILLIS = 1_000;

    /** A fault of the borders matters only while a move runs, so it lasts longer than other faults. */
    private static final int BORDER_NOISE_FACTOR = 4;

    private static final int PERMANENT_MILLIS = 3_600_000;

    private final Cluster cluster;
    private final Scenario scenario;
    private final EventQueue events;
    private final SplittableRandom random;
    private final ActiveFaults active;
    private final NetworkFaultInjector links;
    private final DiskLossInjector diskLosses;
    private final SyncFailureInjector syncFailures;
    private final ClockFaultInjector clocks;
    private final double moveTriggerProbability;
    private final Set<Integer> reservedJurisdictions = new HashSet<>();

    FaultInjector(Cluster cluster) {
        this.cluster = cluster;
        scenario = cluster.scenario;
        events = cluster.environment.events;
        random = cluster.environment.createRandom("faults");
        active = new ActiveFaults(cluster.environment);
        links = new NetworkFaultInjector(cluster, active);
        diskLosses = new DiskLossInjector(cluster, active, links, reservedJurisdictions);
        syncFailures = new SyncFailureInjector(cluster.environment, active);
        clocks = new ClockFaultInjector(cluster, active);
        moveTriggerProbability = drawElement(random, List.of(0.0, 0.1, 0.4));
    }

    void start() {
        if (!scenario.faults().isEmpty()) {
            cluster.monitor.addMoveListener(this);
            scheduleNextFault();
        }
    }

    /** Starts the operators of the jurisdictions whose nodes change. */
    List<MembershipOperator> startOperators() {
        return scenario.membership().jurisdictions().stream()
                .map(jurisdiction -> new MembershipOperator(cluster, jurisdiction, active, diskLosses))
                .toList();
    }

    /** Keeps every fault that destroys or distrusts a disk out of a jurisdiction. */
    void reserveDisks(int jurisdiction) {
        reservedJurisdictions.add(jurisdiction);
    }

    /** Lets so much time pass that no earlier attempt of a call can take effect. */
    void expireAttempts() {
        clocks.skipRequestRetention();
    }

    /** In half of the runs, injects the faults again that lose no state. */
    void resumeFaults() {
        cluster.machines.forEach(machine -> reserveDisks(machine.jurisdiction));
        if (random.nextBoolean()) {
            active.resumeFaults();
        }
    }

    void healAll() {
        active.healAll();
    }

    /** Gives each jurisdiction wrong wall clocks and one fault, until {@link #healAll}, that leaves two regions and all clients in contact. */
    void degradeJurisdictions() {
        for (int jurisdiction = 0; jurisdiction < Scenario.JURISDICTIONS.size(); jurisdiction++) {
            // Corruption that has not been read yet can still take its node out, which must not be a second node.
            List<SimulatedNode> nodes = cluster.listNodes(jurisdiction);
            SimulatedNode node = nodes.stream()
                    .filter(each -> each.getDevice().corrupted)
                    .findFirst()
                    .orElse(drawElement(random, nodes));
            clocks.stepWallClocks(jurisdiction, PERMANENT_MILLIS);
            Machine first = node.machine;
            Machine second = drawElement(random, cluster.listMachines(jurisdiction));
            switch (random.nextInt(6)) {
                case 0 -> holdNodeDown(node, PERMANENT_MILLIS, true);
                case 1 -> stallDisk(node, PERMANENT_MILLIS);
                case 2 -> links.cutLinks(jurisdiction, PERMANENT_MILLIS, (from, to) -> from == first);
                case 3 -> links.cutLinks(jurisdiction, PERMANENT_MILLIS, (from, to) -> to == first);
                case 4 -> links.cutLinks(jurisdiction, PERMANENT_MILLIS, (from, to) -> from == first && to == second);
                default ->
                    links.cutLinks(
                            jurisdiction,
                            PERMANENT_MILLIS,
                            (from, to) -> (from == first && to == second) || (from == second && to == first));
            }
        }
    }

    /** Damages each resident in two regions, and restarts some of those nodes. The replicas must be equal. */
    void corruptTwoReplicas() {
        for (Customer customer : cluster.monitor.customers) {
            int intactRegion = random.nextInt(Topology.REGION_COUNT);
            for (SimulatedNode node :
                    cluster.listNodes(cluster.monitor.getTracker(customer).getOwner())) {
                if (node.machine.region != intactRegion) {
                    node.getDevice().corrupted = true;
                    node.getDevice().corruptRecords(customer);
                    if (drawChance(random, 0.3)) {
                        node.crash(random.nextBoolean());
                    }
                }
            }
        }
    }

    @Override
    public void observeMove(TrackedMove move, Move record, Machine machine) {
        if (drawChance(random, moveTriggerProbability)) {
            boolean hitsSource = move.destination == TrackedMove.NOWHERE || random.nextBoolean();
            SimulatedNode node = hitsSource && random.nextBoolean()
                    ? cluster.getNode(machine)
                    : drawElement(random, cluster.listNodes(hitsSource ? move.source : move.destination));
            events.scheduleMillis(drawLogUniform(random, 1, 400) - 1, () -> injectFault(node));
        }
    }

    private void scheduleNextFault() {
        events.scheduleMillis(random.nextInt(2 * scenario.meanFaultGapMillis()), () -> {
            injectFault(drawElement(random, cluster.nodes));
            scheduleNextFault();
        });
    }

    private void injectFault(SimulatedNode node) {
        Machine machine = node.machine;
        int jurisdiction = machine.jurisdiction;
        if (!active.acceptsFault(jurisdiction) || !cluster.nodes.contains(node)) {
            return;
        }
        FaultKind kind = drawElement(random, scenario.faults());
        if (kind.losesState() && reservedJurisdictions.contains(jurisdiction)) {
            return;
        }
        int millis = random.nextBoolean()
                ? drawLogUniform(random, MIN_FAULT_MILLIS, scenario.maxFaultMillis())
                : random.nextInt(MIN_FAULT_MILLIS, scenario.maxFaultMillis());
        Device device = node.getDevice();
        cluster.environment.addCount("fault." + kind.name().toLowerCase(Locale.ROOT), 1);
        switch (kind) {
            case KILL, POWER_LOSS -> holdNodeDown(node, millis, kind == FaultKind.POWER_LOSS);
            case POWER_LOSS_IN_TASK -> {
                device.disk.armCrashPoint(
                        drawLogUniform(random, 1, 100) - 1, () -> node.crash(drawChance(random, 0.8)));
                active.addFault(jurisdiction, "crash point on " + machine, millis, device.disk::disarmCrashPoint);
            }
            case POWER_LOSS_IN_RECOVERY -> {
                holdNodeDown(node, millis, random.nextBoolean());
                node.interruptNextStart(drawLogUniform(random, 1, 30) - 1);
            }
            case JURISDICTION_POWER_LOSS ->
                cluster.listNodes(jurisdiction).forEach(each -> holdNodeDown(each, random.nextInt(millis), true));
            case SHUTDOWN -> shutDownNode(node, millis);
            case PAUSE, SUSPENSION -> pauseMachine(machine, millis, kind == FaultKind.SUSPENSION);
            case CLIENT_PAUSE ->
                pauseMachine(drawElement(random, cluster.listClients(jurisdiction)).machine, millis, false);
            case REGION_PARTITION ->
                links.cutLinks(
                        jurisdiction, millis, (from, to) -> isInRegion(from, machine) != isInRegion(to, machine));
            case ONE_WAY_PARTITION -> {
                boolean cutsOutbound = random.nextBoolean();
                links.cutLinks(jurisdiction, millis, (from, to) -> (cutsOutbound ? from : to) == machine);
            }
            case PARTIAL_PARTITION -> {
                double share = random.nextDouble(0.1, 0.5);
                links.cutLinks(
                        jurisdiction,
                        millis,
                        (from, to) -> from.jurisdiction == jurisdiction
                                && to.jurisdiction == jurisdiction
                                && drawChance(random, share));
            }
            case BORDER_PARTITION -> links.cutBorder(jurisdiction, millis);
            case BORDER_NOISE -> links.addBorderNoise(BORDER_NOISE_FACTOR * millis);
            case SLOW_BORDER -> links.slowBorders(BORDER_NOISE_FACTOR * millis);
            case SLOW_LINKS -> links.slowLinks(machine, millis);
            case NETWORK_NOISE -> links.addNoise(jurisdiction, millis);
            case WALL_CLOCK_STEP -> clocks.stepWallClocks(jurisdiction, millis);
            case TIME_JUMP -> clocks.skipTime();
            case DISK_STALL -> stallDisk(node, millis);
            case DISK_FULL -> {
                device.disk.setCapacityBytes(random.nextBoolean() ? 0 : device.disk.getUsedBytes());
                active.addFault(
                        jurisdiction, "full " + device, millis, () -> device.disk.setCapacityBytes(Long.MAX_VALUE));
            }
            case SYNC_FAILURE -> syncFailures.failSync(device);
            case TRANSIENT_READ_ERRORS -> failReads(node, millis);
            case DISK_CORRUPTION, READ_ERRORS -> diskLosses.corruptDisk(node, millis, kind == FaultKind.READ_ERRORS);
            case RECORD_CORRUPTION -> diskLosses.corruptRecords(node, millis);
            case MULTI_NODE_RECORD_CORRUPTION -> diskLosses.corruptRecordsInAllRegions(node, millis);
            case TWO_DAMAGED_DISKS -> diskLosses.corruptTwoFooters(node, millis);
            case DISK_REPLACEMENT -> diskLosses.replaceDisk(node, millis);
            case FLAGGED_RESTORE, UNFLAGGED_RESTORE ->
                diskLosses.scheduleRestore(node, millis, kind == FaultKind.FLAGGED_RESTORE);
            case NON_ATOMIC_COPY -> diskLosses.scheduleNonAtomicRestore(node, millis);
            case STORE_LOSS -> diskLosses.scheduleStoreLoss(node, millis);
            case REPLACED_DISK_RETURN -> diskLosses.alternateDisks(node, millis);
            case DIRECTORY_COPY -> {
                for (SimulatedNode each : cluster.listNodes(jurisdiction)) {
                    // A copy of a disk that holds nothing yet is an empty disk.
                    if (drawChance(random, 0.7) && each.hasJoinedCluster()) {
                        holdNodeDown(each, random.nextInt(millis), false);
                        each.markUntrusted();
                        cluster.getRecoveryOperator(jurisdiction).start();
                    }
                }
            }
        }
    }

    private void holdNodeDown(SimulatedNode node, int millis, boolean losesPower) {
        active.addOutage(node.machine.jurisdiction, node.machine + " down", millis, node::release);
        node.holdDown(losesPower);
    }

    private void shutDownNode(SimulatedNode node, int downMillis) {
        node.getShards().forEach(SimulatedShard::beginShutdown);
        int startCount = node.getStartCount();
        boolean[] stopped = {false};
        Runnable stop = () -> {
            if (!stopped[0] && node.isRunning() && node.getStartCount() == startCount) {
                stopped[0] = true;
                holdNodeDown(node, downMillis, false);
            }
        };
        active.addFault(node.machine.jurisdiction, "shutdown of " + node.machine, SHUTDOWN_TIMEOUT_MILLIS, stop);
        for (int millis = SHUTDOWN_POLL_MILLIS; millis < SHUTDOWN_TIMEOUT_MILLIS; millis += SHUTDOWN_POLL_MILLIS) {
            events.scheduleMillis(millis, () -> {
                if (node.getShards().stream().noneMatch(SimulatedShard::isLeading)) {
                    stop.run();
                }
            });
        }
    }

    private void pauseMachine(Machine machine, int millis, boolean stopsClock) {
        long monotonicNanos = machine.clock.getMonotonicNanos();
        machine.pause();
        active.addFault(machine.jurisdiction, (stopsClock ? "suspension of " : "pause of ") + machine, millis, () -> {
            if (stopsClock) {
                machine.clock.rewindMonotonicClock(monotonicNanos);
            }
            machine.resume();
        });
    }

    private void failReads(SimulatedNode node, int millis) {
        Device device = node.getDevice();
        if (random.nextBoolean()) {
            holdNodeDown(node, random.nextInt(millis), random.nextBoolean());
        }
        device.hasTransientReadErrors = true;
        device.disk.failReadsAfter(
                drawLogUniform(random, 1, 100) - 1, drawLogUniform(random, 1, 300), random.nextBoolean());
        active.addFault(node.machine.jurisdiction, "read errors on " + device, millis, () -> {
            device.disk.cancelReadFailures();
            device.hasTransientReadErrors = false;
        });
    }

    private void stallDisk(SimulatedNode node, int millis) {
        Device device = node.getDevice();
        device.disk.setStalled(true);
        active.addFault(node.machine.jurisdiction, "stall of " + device, millis, () -> device.disk.setStalled(false));
    }

    private static boolean isInRegion(Machine machine, Machine member) {
        return machine.jurisdiction == member.jurisdiction && machine.region == member.region;
    }
}
