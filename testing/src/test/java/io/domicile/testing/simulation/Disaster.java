package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.ReplicaReport;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Two or three regions of one jurisdiction lose their disks or are rolled back, and an operator recovers it. Committed
 * changes are lost, so the customers that the jurisdiction knew are judged by the promises of {@code region recover}
 * until a {@link RecoveredHistory} begins. Nodes may be added, drained, destroyed and removed before and after the snapshots.
 */
final class Disaster {
    /** What happens to the disks of one region. */
    private enum Loss {
        NONE,
        REPLACEMENT,
        ROLLBACK
    }

    /** The files of one disk, its maps, and the partitions of which it has a complete replica. */
    private record Snapshot(
            SimulatedDisk.Snapshot files, Topology topology, int heldCustomerMask, List<Integer> partitions) {}

    static final int SETTLE_TIMEOUT_MILLIS = 15_000;

    private static final double PROBABILITY = 0.25;
    private static final double PARTIAL_LAG_PROBABILITY = 0.08;
    private static final int SNAPSHOT_RETRY_MILLIS = 200;
    private static final double SECOND_JURISDICTION_PROBABILITY = 0.15;
    private static final double MOVE_TRIGGER_PROBABILITY = 0.15;
    private static final double LAG_PROBABILITY = 0.7;
    private static final int MIN_SNAPSHOT_MILLIS = 1_500;
    private static final int ISOLATION_MILLIS = 500;
    private static final int MAX_DOWN_MILLIS = 2_000;
    private static final int MAX_OPERATOR_DELAY_MILLIS = 4_000;

    private final Cluster cluster;
    private final List<Customer> customers;
    private final int jurisdiction;
    private final SplittableRandom random;
    private final EventQueue events;
    private final Map<SimulatedNode, Snapshot> snapshots = new HashMap<>();
    private final Map<SimulatedShard, Long> joinPositions = new HashMap<>();
    private final List<SimulatedNode> initialNodes;
    private final List<Loss> lossesByRegion = new ArrayList<>();
    private final List<Customer> erasedCustomers = new ArrayList<>();
    private final List<Customer> witnessedCustomers = new ArrayList<>();
    private final List<SimulatedNode> isolatedNodes = new ArrayList<>();
    private final List<Runnable> lagEndings = new ArrayList<>();
    private boolean survivorKeepsRunning;

    /** The survivor receives only the logs that one other region leads, so a re-home can leave it with a gap. */
    private boolean lagsPartially;

    private boolean hasLostState;
    private boolean isPast;
    private boolean awaitsOperator;
    private long lossMillis;

    private Disaster(Cluster cluster, List<Customer> customers, int jurisdiction, SplittableRandom random) {
        this.cluster = cluster;
        this.customers = customers;
        this.jurisdiction = jurisdiction;
        this.random = random;
        events = cluster.environment.events;
        initialNodes = cluster.listNodes(jurisdiction);
    }

    /** Schedules the run's disasters. A jurisdiction that has one gets no other loss of a disk. */
    static List<Disaster> scheduleDisasters(Cluster cluster, List<Customer> customers, FaultInjector faults) {
        SplittableRandom random = cluster.environment.createRandom("disasters");
        List<Disaster> disasters = new ArrayList<>();
        if (Draws.drawChance(random, PROBABILITY)) {
            int first = random.nextInt(Scenario.JURISDICTIONS.size());
            for (int index = Draws.drawChance(random, SECOND_JURISDICTION_PROBABILITY) ? 1 : 0; index >= 0; index--) {
                int jurisdiction = (first + index) % Scenario.JURISDICTIONS.size();
                faults.reserveDisks(jurisdiction);
                disasters.add(new Disaster(cluster, customers, jurisdiction, random.split()));
                disasters.getLast().schedule();
            }
        } else if (Draws.drawChance(random, PARTIAL_LAG_PROBABILITY)) {
            int jurisdiction = random.nextInt(Scenario.JURISDICTIONS.size());
            faults.reserveDisks(jurisdiction);
            disasters.add(new Disaster(cluster, customers, jurisdiction, random.split()));
            disasters.getLast().lagsPartially = true;
            disasters.getLast().schedule();
        }
        return disasters;
    }

    /** Describes a promise of the recovery that does not hold yet. Returns null if there is none. */
    String findBrokenPromise() {
        for (Customer customer : customers) {
            PlacementTracker tracker = cluster.monitor.getTracker(customer);
            // An operator's erasures do not reach an earlier home that was restored too.
            if (erasedCustomers.contains(customer)
                    && tracker.getOwner() != TrackedMove.NOWHERE
                    && !tracker.isRestoredOutside(jurisdiction)) {
                return customer + " is back after an erasure that the operator repeated";
            }
            if (witnessedCustomers.contains(customer)
                    && tracker.hasIntactWitness()
                    && tracker.getOwner() != TrackedMove.NOWHERE) {
                return customer + " is back after an erasure that another jurisdiction witnessed";
            }
            CustomerHeader header = tracker.getLatestHeader(jurisdiction);
            if (header != null
                    && header.getPlacement().getLost()
                    && cluster.getRecoveryOperator(jurisdiction)
                            .listLostCustomers()
                            .isEmpty()
                    && cluster.scenario.faults().isEmpty()) {
                return customer + " is lost, and no shard has reported it";
            }
            String problem = tracker.hasLostHistory() ? tracker.findInconsistency() : null;
            if (problem != null) {
                return problem;
            }
        }
        return null;
    }

    boolean hasLostState() {
        return hasLostState;
    }

    private void schedule() {
        survivorKeepsRunning = random.nextBoolean();
        int survivor = random.nextInt(Topology.REGION_COUNT);
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            Loss other = region == survivor ? Loss.NONE : Loss.REPLACEMENT;
            boolean mayRollBack = region != survivor || !lagsPartially;
            lossesByRegion.add(random.nextBoolean() && mayRollBack ? Loss.ROLLBACK : other);
        }
        int endMillis = cluster.scenario.durationMillis() - 1;
        int lastSnapshotMillis = random.nextInt(MIN_SNAPSHOT_MILLIS, endMillis * 2 / 3);
        boolean sharesSnapshotTime = random.nextBoolean();
        for (SimulatedNode node : cluster.listNodes(jurisdiction)) {
            int millis =
                    lastSnapshotMillis - (sharesSnapshotTime ? 0 : Draws.drawLogUniform(random, 1, lastSnapshotMillis));
            events.scheduleMillis(millis, () -> takeSnapshot(node));
        }
        events.scheduleMillis(
                lastSnapshotMillis,
                () -> cluster.listNodes(jurisdiction).stream()
                        .filter(node -> !initialNodes.contains(node))
                        .forEach(this::takeSnapshot));
        // Most disasters follow a step of a move that the snapshots lack.
        events.scheduleMillis(
                lastSnapshotMillis,
                () -> cluster.monitor.addMoveListener((move, _, _) -> {
                    if ((move.getParticipantMask() & TrackedMove.getJurisdictionMask(jurisdiction)) != 0
                            && Draws.drawChance(random, MOVE_TRIGGER_PROBABILITY)) {
                        events.scheduleMillis(Draws.drawLogUniform(random, 1, MAX_DOWN_MILLIS), this::loseState);
                    }
                }));
        events.scheduleMillis(endMillis, this::loseState);
    }

    private void takeSnapshot(SimulatedNode node) {
        if (isPast) {
            return;
        }
        if (!hasJoinedDurably(node)) {
            events.scheduleMillis(SNAPSHOT_RETRY_MILLIS, () -> takeSnapshot(node));
            return;
        }
        Device device = node.getDevice();
        snapshots.put(
                node,
                new Snapshot(
                        device.disk.takeSnapshot(),
                        device.topology,
                        device.heldCustomerMask,
                        listVotingPartitions(node)));
        if (lossesByRegion.get(node.machine.region) == Loss.NONE && lagsPartially) {
            int senderRegion = (node.machine.region + random.nextInt(1, Topology.REGION_COUNT)) % Topology.REGION_COUNT;
            for (SimulatedNode other : cluster.listNodes(jurisdiction)) {
                if (other.machine.region == senderRegion) {
                    cutLink(node.machine, other.machine);
                } else if (other.machine.region != node.machine.region) {
                    cutLinks(node.machine, other.machine);
                }
            }
        } else if (lossesByRegion.get(node.machine.region) == Loss.NONE && Draws.drawChance(random, LAG_PROBABILITY)) {
            // The survivor lags as far as a rollback would leave it.
            if (survivorKeepsRunning) {
                cluster.machines.forEach(other -> cutLinks(node.machine, other));
                events.scheduleMillis(ISOLATION_MILLIS, () -> node.machine.runTask(() -> isolatedNodes.add(node)));
            } else {
                node.holdDown(true);
                lagEndings.add(node::release);
            }
        }
    }

    private void cutLinks(Machine first, Machine second) {
        cutLink(first, second);
        cutLink(second, first);
    }

    private void cutLink(Machine from, Machine to) {
        cluster.network.cutLink(from, to);
        lagEndings.add(() -> cluster.network.healLink(from, to));
    }

    /** A node with a stalled disk can apply entries, but a snapshot of that disk would be empty. */
    private boolean hasJoinedDurably(SimulatedNode node) {
        if (!node.hasJoinedCluster()) {
            return false;
        }
        node.getShards().forEach(shard -> joinPositions.putIfAbsent(shard, shard.log.getLastPosition()));
        return node.getShards().stream().allMatch(shard -> shard.log.getDurablePosition() >= joinPositions.get(shard));
    }

    private static List<Integer> listVotingPartitions(SimulatedNode node) {
        return node.getShards().stream()
                .flatMap(shard -> shard.getStatus().getReplicasList().stream())
                .filter(ReplicaReport::getVoting)
                .map(ReplicaReport::getPartition)
                .toList();
    }

    /** No recovery can restore a partition of which no member's disk has a replica. */
    private boolean hasSurvivingReplicaOfEachPartition() {
        Set<Integer> partitions = new HashSet<>();
        for (SimulatedNode node : cluster.listNodes(jurisdiction)) {
            Loss loss = node.isLeaving ? Loss.REPLACEMENT : lossesByRegion.get(node.machine.region);
            if (snapshots.containsKey(node) && (loss == Loss.ROLLBACK || (loss == Loss.NONE && !node.isRunning()))) {
                // An intact disk may have erased a replica since its snapshot, but only after a change of its map.
                snapshots.get(node).partitions().stream()
                        .filter(partition -> loss == Loss.ROLLBACK
                                || hasSameReplicas(
                                        snapshots.get(node).topology(), node.getDevice().topology, partition))
                        .forEach(partitions::add);
            } else if (loss == Loss.NONE && node.getShards().stream().allMatch(Disaster::hasDurableEntry)) {
                partitions.addAll(listVotingPartitions(node));
            }
        }
        return partitions.size() > cluster.scenario.topology().partitionCount();
    }

    /** The power loss leaves nothing on a disk that has stalled since before its first entry. */
    private static boolean hasDurableEntry(SimulatedShard shard) {
        return shard.getStatus().getReplicasCount() == 0 || shard.log.getDurablePosition() >= shard.firstEntryPosition;
    }

    private boolean hasSameReplicas(Topology first, Topology second, int partition) {
        return first.listReplicas(first.jurisdictions().get(jurisdiction), partition)
                .equals(second.listReplicas(second.jurisdictions().get(jurisdiction), partition));
    }

    private void loseState() {
        if (isPast) {
            return;
        }
        isPast = true;
        if (!hasSurvivingReplicaOfEachPartition()) {
            lagEndings.forEach(Runnable::run);
            return;
        }
        cluster.environment.trace(
                Environment.TraceLevel.EVENTS,
                () -> "DISASTER in " + Scenario.JURISDICTIONS.get(jurisdiction) + ": " + lossesByRegion);
        cluster.environment.addCount("disasters", 1);
        RecoveryOperator operator = cluster.getRecoveryOperator(jurisdiction);
        for (Customer customer : customers) {
            CustomerHeader header = cluster.monitor.getTracker(customer).getLatestHeader(jurisdiction);
            if (header != null && cluster.monitor.getTracker(customer).hasIntactWitness()) {
                witnessedCustomers.add(customer);
            }
            cluster.monitor.getTracker(customer).getMoves().stream()
                    .filter(move -> move.state == MoveState.MOVE_STATE_DONE)
                    .reduce((_, later) -> later)
                    .filter(move -> move.destination != jurisdiction && move.destination != TrackedMove.NOWHERE)
                    .ifPresent(move -> operator.movesAbroad.add(new MoveId(customer.digest(), move.attempt)));
            if (header != null && header.getPlacement().getErased() && random.nextBoolean()) {
                erasedCustomers.add(customer);
                operator.erasures.add(
                        new MoveId(customer.digest(), header.getPlacement().getAttempt()));
            }
        }
        for (SimulatedNode node : cluster.listNodes(jurisdiction)) {
            // A survivor that was in contact until now could still hold a lease, and serve reads with it.
            if (isolatedNodes.contains(node)) {
                continue;
            }
            node.holdDown(true);
            Loss loss = lossesByRegion.get(node.machine.region);
            Snapshot snapshot = snapshots.get(node);
            if (loss == Loss.REPLACEMENT || (loss == Loss.ROLLBACK && snapshot == null)) {
                node.replaceDevice(true);
            } else if (loss == Loss.ROLLBACK) {
                // With more nodes, a partition can keep a trusted quorum, and then takes no part in the recovery.
                if (cluster.listNodes(jurisdiction).size() == Topology.REGION_COUNT) {
                    node.getDevice().originalCustomerMask |= node.getDevice().heldCustomerMask;
                }
                node.getDevice().disk.restoreSnapshot(snapshot.files());
                node.getDevice().topology = snapshot.topology();
                node.getDevice().heldCustomerMask = snapshot.heldCustomerMask();
                node.markUntrusted();
            }
            events.scheduleMillis(random.nextInt(MAX_DOWN_MILLIS), node::release);
        }
        reportSurvivingChanges();
        cluster.restartDestroyedNodes(jurisdiction);
        cluster.membershipChecker.forgetReleases(jurisdiction);
        lagEndings.forEach(Runnable::run);
        hasLostState = true;
        Runnable endLoss = cluster.monitor.acceptDataLoss(jurisdiction);
        awaitsOperator = true;
        lossMillis = events.getNowMillis();
        cluster.monitor.addResponseListener(this::checkResponse);
        events.scheduleMillis(random.nextInt(MAX_OPERATOR_DELAY_MILLIS), () -> {
            awaitsOperator = false;
            operator.setRecoveryListener(endLoss);
            operator.start();
        });
    }

    private void reportSurvivingChanges() {
        Map<Digest, Long> storedSequences = new HashMap<>();
        List<LoggedChange> loggedChanges = new ArrayList<>();
        for (SimulatedNode node : cluster.listNodes(jurisdiction)) {
            for (int index = 0; index < cluster.scenario.topology().shardCount() && !node.isLeaving; index++) {
                DeviceChecker.readDurableState(cluster, node.getDevice(), index, (log, store) -> {
                    DeviceChecker.listCustomers(store)
                            .forEach(entry -> storedSequences.merge(entry.digest(), entry.sequence(), Math::max));
                    log.replay(record -> LoggedChange.parseRecord(
                                    Slice.copyOf(record).parseMessage(LogRecord.parser()))
                            .ifPresent(loggedChanges::add));
                });
            }
        }
        cluster.monitor.gaps.beginLoss(jurisdiction, storedSequences, loggedChanges);
    }

    private void checkResponse(Machine machine, Request request, long arrivalMillis, Response response) {
        // A leader that has read a committed departure asks the destination before it answers, and needs no quorum for
        // that.
        boolean reportsEarlierDeparture = request.hasStartMove()
                && arrivalMillis < lossMillis
                && TrackedMove.isCommitted(response.getMove().getState());
        require(
                !awaitsOperator
                        || machine.jurisdiction != jurisdiction
                        || reportsEarlierDeparture
                        || !(response.hasTransaction() || response.hasScan() || response.hasMove()),
                Invariant.RECOVERY,
                () -> machine + " serves without an operator's order, after two regions lost state");
    }
}
