package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawLogUniform;

import io.domicile.client.internal.ShardAddress;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Request;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * The faults that destroy durable state. The product promises to survive one such replica, so a jurisdiction gets no
 * loss on another node until the last one has recovered.
 */
final class DiskLossInjector {
    private static final int POLL_MILLIS = 200;
    private static final int CORRUPTION_INTERVAL_MILLIS = 100;
    private static final int ISOLATION_MILLIS = 1_500;
    private static final int RETIRE_RETRY_MILLIS = 500;

    /** How long after its start an unflagged restore stays in contact with the peer that can see it. */
    private static final int DETECTION_MILLIS = 400;

    private final Cluster cluster;
    private final EventQueue events;
    private final SplittableRandom random;
    private final ActiveFaults active;
    private final NetworkFaultInjector links;

    /** By jurisdiction, the node that may lack durable state. */
    private final SimulatedNode[] unrecoveredNodes = new SimulatedNode[Scenario.JURISDICTIONS.size()];

    private final boolean[] formedJurisdictions = new boolean[Scenario.JURISDICTIONS.size()];
    private final int[] lossCounts = new int[Scenario.JURISDICTIONS.size()];

    DiskLossInjector(Cluster cluster, ActiveFaults active, NetworkFaultInjector links) {
        this.links = links;
        this.cluster = cluster;
        this.active = active;
        events = cluster.environment.events;
        random = cluster.environment.createRandom("disk losses");
    }

    /** Flips bits or makes sectors unreadable while the node is down. The store meets some only in later reads. */
    void corruptDisk(SimulatedNode node, int downMillis, boolean failsReads) {
        if (!mayLoseState(node)) {
            return;
        }
        Device device = node.getDevice();
        beginLoss(node, failsReads ? "read_errors" : "corruption", downMillis);
        device.corrupted = true;
        for (int count = drawLogUniform(random, 1, 30); count > 0; count--) {
            if (failsReads) {
                device.disk.makeRandomSectorUnreadable("");
            } else {
                device.disk.corruptRandomBit("");
            }
        }
    }

    /** Damages the stored records of random customers again and again, while the node runs. */
    void corruptRecords(SimulatedNode node, int durationMillis) {
        if (!mayLoseState(node)) {
            return;
        }
        int jurisdiction = node.machine.jurisdiction;
        Device device = node.getDevice();
        unrecoveredNodes[jurisdiction] = node;
        device.corrupted = true;
        boolean[] healed = {false};
        active.addFault(jurisdiction, "record corruption of " + device, durationMillis, () -> healed[0] = true);
        for (int delayMillis = 0; delayMillis < durationMillis; delayMillis += CORRUPTION_INTERVAL_MILLIS) {
            events.scheduleMillis(delayMillis, () -> {
                if (!healed[0]) {
                    device.corruptRecords(Draws.drawElement(random, cluster.monitor.customers));
                }
            });
        }
    }

    /** Damages a store footer of two nodes. That must need no operator, however far the third node lags. */
    void corruptTwoFooters(SimulatedNode first, int downMillis) {
        SimulatedNode second = Draws.drawElement(random, cluster.listNodes(first.machine.jurisdiction));
        if (unrecoveredNodes[first.machine.jurisdiction] != null
                || first == second
                || !mayLoseState(first)
                || !mayLoseState(second)) {
            return;
        }
        for (SimulatedNode node : List.of(first, second)) {
            beginLoss(node, "footer_corruption", random.nextInt(downMillis));
            node.getDevice().corrupted = true;
            node.getDevice().damageFooter(random, Draws.drawElement(random, List.of(Device.FooterDamage.values())));
        }
    }

    void replaceDisk(SimulatedNode node, int downMillis) {
        if (!mayLoseState(node)) {
            return;
        }
        Device oldDevice = node.getDevice();
        beginLoss(node, "replacement", downMillis);
        boolean retiresAtOnce = random.nextBoolean();
        node.replaceDevice(retiresAtOnce);
        if (!retiresAtOnce) {
            scheduleRetirement(oldDevice);
        }
    }

    /**
     * Destroys nodes of one region, unless the jurisdiction is recovering from a loss. It gets no other loss until
     * {@code isReplaced} is true.
     */
    boolean tryDestroyNodes(List<SimulatedNode> nodes, BooleanSupplier isReplaced) {
        int jurisdiction = nodes.getFirst().machine.jurisdiction;
        if (unrecoveredNodes[jurisdiction] != null || !hasFormed(jurisdiction)) {
            return false;
        }
        unrecoveredNodes[jurisdiction] = nodes.getFirst();
        for (SimulatedNode node : nodes) {
            cluster.environment.trace(Environment.TraceLevel.EVENTS, () -> "FAULT: " + node.machine + " is destroyed");
            cluster.environment.addCount("nodes_destroyed", 1);
            cluster.decommissionNode(node, true);
            node.listDevices().forEach(this::scheduleRetirement);
        }
        pollReplacement(jurisdiction, isReplaced);
        return true;
    }

    /** Takes a snapshot now, and restores it later if the assumptions hold then. */
    void scheduleRestore(SimulatedNode node, int downMillis, boolean flagged) {
        int jurisdiction = node.machine.jurisdiction;
        Device device = node.getDevice();
        SimulatedDisk.Snapshot snapshot = device.disk.takeSnapshot();
        Topology topology = device.topology;
        Map<SimulatedShard, Long> snapshotPositions = new LinkedHashMap<>();
        node.getShards().forEach(shard -> snapshotPositions.put(shard, shard.log.getDurablePosition()));
        int peerStartCount = countPeerStarts(node);
        boolean wasUntrusted = node.isUntrusted();
        int delayMillis = drawLogUniform(random, 200, 6_000);
        Machine lagging = Draws.drawElement(random, cluster.listNodes(jurisdiction)).machine;
        boolean cutsPeer = lagging != node.machine;
        if (cutsPeer) {
            // Writes then depend on the disk that forgets them. The peer that got them can still see the rollback.
            links.cutLinks(
                    jurisdiction,
                    delayMillis + downMillis + DETECTION_MILLIS,
                    (from, to) -> from == lagging || to == lagging);
        }
        events.scheduleMillis(delayMillis, () -> {
            if (node.getDevice() != device || !active.acceptsFault(jurisdiction) || !mayLoseState(node)) {
                return;
            }
            if (!flagged) {
                // A peer sees the rollback only if it remembers what the node told it, and is reachable at the start.
                if (countPeerStarts(node) != peerStartCount
                        || active.countFaults(jurisdiction) > (cutsPeer ? 1 : 0)
                        || !areAllRunning(jurisdiction)
                        || isProgressUnreported(snapshotPositions)) {
                    return;
                }
                active.reserveJurisdiction(jurisdiction, downMillis + DETECTION_MILLIS);
            }
            beginLoss(node, flagged ? "flagged_restore" : "unflagged_restore", downMillis);
            device.disk.restoreSnapshot(snapshot);
            device.topology = topology;
            cluster.monitor.residency.observeRestore(device);
            cluster.membershipChecker.observeRestore(device);
            if (flagged || wasUntrusted) {
                node.markUntrusted();
            } else {
                node.hasUndetectedRollback = true;
            }
            if (cutsPeer && random.nextBoolean()) {
                events.scheduleMillis(downMillis + DETECTION_MILLIS, () -> isolatePair(node.machine, lagging));
            }
        });
    }

    /** To its peers, a rollback over unreported syncs is the same as a power loss before them. */
    private static boolean isProgressUnreported(Map<SimulatedShard, Long> snapshotPositions) {
        return !snapshotPositions.isEmpty()
                && snapshotPositions.entrySet().stream()
                        .noneMatch(entry ->
                                entry.getKey().isStopped() || entry.getKey().reportedPosition > entry.getValue());
    }

    /** Leaves the two replicas that lack the latest writes alone, so that they could elect a leader. */
    private void isolatePair(Machine first, Machine second) {
        if (active.acceptsFault(first.jurisdiction)) {
            List<Machine> pair = List.of(first, second);
            links.cutLinks(
                    first.jurisdiction,
                    ISOLATION_MILLIS,
                    (from, to) -> pair.contains(from) != pair.contains(to) && !from.hostsClient && !to.hostsClient);
        }
    }

    private void pollReplacement(int jurisdiction, BooleanSupplier isReplaced) {
        if (isReplaced.getAsBoolean()) {
            unrecoveredNodes[jurisdiction] = null;
        } else {
            events.scheduleMillis(POLL_MILLIS, () -> pollReplacement(jurisdiction, isReplaced));
        }
    }

    private void scheduleRetirement(Device device) {
        active.addFault(
                ActiveFaults.NO_JURISDICTION,
                "missing attestation for " + device,
                random.nextInt(10_000),
                () -> retireDevice(device));
    }

    private boolean mayLoseState(SimulatedNode node) {
        SimulatedNode unrecoveredNode = unrecoveredNodes[node.machine.jurisdiction];
        return (unrecoveredNode == null || unrecoveredNode == node) && cluster.nodes.contains(node) && !node.isLeaving;
    }

    /** A new jurisdiction needs each of its first nodes once, so none may be destroyed before that. */
    private boolean hasFormed(int jurisdiction) {
        formedJurisdictions[jurisdiction] |=
                cluster.listNodes(jurisdiction).stream().allMatch(SimulatedNode::hasJoinedCluster);
        return formedJurisdictions[jurisdiction];
    }

    private boolean areAllRunning(int jurisdiction) {
        return cluster.listNodes(jurisdiction).stream()
                .allMatch(node -> node.isRunning() && !node.getDevice().syncFailurePending);
    }

    private int countPeerStarts(SimulatedNode node) {
        return cluster.listNodes(node.machine.jurisdiction).stream()
                .filter(peer -> peer != node)
                .mapToInt(SimulatedNode::getStartCount)
                .sum();
    }

    private void beginLoss(SimulatedNode node, String kind, int downMillis) {
        int jurisdiction = node.machine.jurisdiction;
        cluster.environment.addCount("disk_loss." + kind, 1);
        active.addFault(jurisdiction, kind + " of " + node.getDevice(), downMillis, node::release);
        node.holdDown(true);
        unrecoveredNodes[jurisdiction] = node;
        int lossCount = ++lossCounts[jurisdiction];
        events.scheduleMillis(downMillis + DETECTION_MILLIS, () -> pollRecovery(node, lossCount, List.of()));
    }

    /**
     * Ends the loss once the node has recovered, and its logs have made that durable. A corrupt disk never counts as
     * recovered, since a flipped bit may not have been read yet.
     *
     * @param durabilityChecks true once what the last poll saw is durable; empty if that poll saw no recovery
     */
    private void pollRecovery(SimulatedNode node, int lossCount, List<BooleanSupplier> durabilityChecks) {
        int jurisdiction = node.machine.jurisdiction;
        if (lossCounts[jurisdiction] != lossCount || node.getDevice().corrupted) {
            return;
        }
        if (!durabilityChecks.isEmpty() && durabilityChecks.stream().allMatch(BooleanSupplier::getAsBoolean)) {
            unrecoveredNodes[jurisdiction] = null;
            cluster.environment.addCount("disk_losses_recovered", 1);
            return;
        }
        List<BooleanSupplier> nextChecks = new ArrayList<>();
        if (!node.hasUndetectedRollback
                && cluster.maps.isUpToDate(node)
                && node.getShards().stream()
                        .flatMap(shard -> shard.getStatus().getGroupsList().stream())
                        .allMatch(group -> group.getCaughtUp() && !group.getRecovering())) {
            for (SimulatedShard shard : node.getShards()) {
                long position = shard.log.getLastPosition();
                nextChecks.add(() -> !shard.isStopped() && shard.log.getDurablePosition() >= position);
            }
        }
        events.scheduleMillis(POLL_MILLIS, () -> pollRecovery(node, lossCount, nextChecks));
    }

    private void retireDevice(Device device) {
        device.retired = true;
        requestRetirement(
                Holder.newBuilder()
                        .setNodeId(cluster.getNode(device.machine).nodeId)
                        .setDiskId(device.diskId)
                        .build(),
                device.machine.jurisdiction);
    }

    /** Sends the attestation to each shard whenever it lists the disk as a live holder, as an operator would. */
    private void requestRetirement(Holder holder, int jurisdiction) {
        events.scheduleMillis(RETIRE_RETRY_MILLIS, () -> requestRetirement(holder, jurisdiction));
        Request request = Request.newBuilder()
                .setRetireDisk(holder.toBuilder().setRetired(true))
                .build();
        for (SimulatedNode node : cluster.listNodes(jurisdiction)) {
            for (int index = 0; index < node.getShards().size(); index++) {
                if (node.findShard(index).getStatus().getHoldersList().contains(holder)) {
                    SimulatedClient client = cluster.listClients(jurisdiction).getFirst();
                    client.updateTopology(cluster.maps.getTopology());
                    client.submit(request, new ShardAddress(node.nodeId, index), response -> {});
                }
            }
        }
    }
}
