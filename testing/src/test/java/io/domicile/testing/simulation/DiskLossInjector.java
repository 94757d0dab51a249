package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawLogUniform;

import io.domicile.client.internal.ShardAddress;
import io.domicile.core.customer.SystemRecordKind;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Request;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The faults that destroy durable state. The product promises to survive one such replica, so a jurisdiction gets no
 * loss on another node until the last one has recovered.
 */
final class DiskLossInjector {
    private static final int POLL_MILLIS = 200;
    private static final int CORRUPTION_INTERVAL_MILLIS = 100;
    private static final int ISOLATION_MILLIS = 1_500;
    private static final int RETIRE_RETRY_MILLIS = 500;

    /** How long an unflagged restore stays in contact with the node that can see it. */
    private static final int DETECTION_MILLIS = 400;

    /** With {@link #DETECTION_MILLIS}, it stays below the time for which a start waits. */
    private static final int MAX_ANSWER_DELAY_MILLIS = 1_900;

    private static final int MAX_SWAP_DOWN_MILLIS = 300;

    /** A disk takes part in writes only once it has recovered. */
    private static final int MAX_SWAP_GAP_MILLIS = 2_000;

    /** An earlier state of a node, with the maps that it had. {@code installation} runs while the node is down. */
    private record OldState(
            String kind, Topology topology, boolean isFlagged, boolean isFirstLineage, Runnable installation) {}

    private final Cluster cluster;
    private final EventQueue events;
    private final SplittableRandom random;
    private final ActiveFaults active;
    private final NetworkFaultInjector links;

    /** The jurisdictions that a disaster can strike at any time. */
    private final Set<Integer> reservedJurisdictions;

    /** By jurisdiction, the node that may lack durable state. */
    private final SimulatedNode[] unrecoveredNodes = new SimulatedNode[Scenario.JURISDICTIONS.size()];

    private final boolean[] formedJurisdictions = new boolean[Scenario.JURISDICTIONS.size()];
    private final boolean[] isDamagedInAllRegions = new boolean[Scenario.JURISDICTIONS.size()];
    private final int[] lossCounts = new int[Scenario.JURISDICTIONS.size()];

    DiskLossInjector(
            Cluster cluster, ActiveFaults active, NetworkFaultInjector links, Set<Integer> reservedJurisdictions) {
        this.reservedJurisdictions = reservedJurisdictions;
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
        unrecoveredNodes[node.machine.jurisdiction] = node;
        if (cluster.environment.combinesFeatures() && random.nextBoolean()) {
            damageJournalOnRead(node, durationMillis);
        } else {
            scheduleRecordCorruption(node, cluster.monitor.customers, durationMillis);
        }
    }

    /** The damage shows in the middle of a read of the feed, instead of in a load or in the scrubber. */
    private void damageJournalOnRead(SimulatedNode node, int durationMillis) {
        node.getDevice().corrupted = true;
        List<DamageOnRead> faults =
                node.getShards().stream().map(shard -> shard.damageOnRead).toList();
        faults.forEach(fault -> fault.scheduleDamage(key -> SystemRecordKind.matchesKey(
                Slice.copyOf(key),
                kind -> kind == SystemRecordKind.JOURNAL || kind == SystemRecordKind.REPLACED_RECORDS)));
        active.addFault(node.machine.jurisdiction, "journal damage of " + node.getDevice(), durationMillis, () -> {
            cluster.environment.addCount(
                    "damaged_journal_reads",
                    faults.stream().filter(DamageOnRead::hasFailed).count());
            faults.forEach(fault -> fault.scheduleDamage(_ -> false));
        });
    }

    /** Damages each customer in one random region of the jurisdiction of {@code node}, which then gets no further loss. */
    void corruptRecordsInAllRegions(SimulatedNode node, int durationMillis) {
        int jurisdiction = node.machine.jurisdiction;
        if (unrecoveredNodes[jurisdiction] != null) {
            return;
        }
        unrecoveredNodes[jurisdiction] = node;
        isDamagedInAllRegions[jurisdiction] = true;
        Map<Integer, List<Customer>> customersByRegion = cluster.monitor.customers.stream()
                .collect(Collectors.groupingBy(_ -> random.nextInt(Topology.REGION_COUNT)));
        for (SimulatedNode each : cluster.listNodes(jurisdiction)) {
            if (customersByRegion.containsKey(each.machine.region)) {
                scheduleRecordCorruption(each, customersByRegion.get(each.machine.region), durationMillis);
            }
        }
    }

    private void scheduleRecordCorruption(SimulatedNode node, List<Customer> customers, int durationMillis) {
        int jurisdiction = node.machine.jurisdiction;
        Device device = node.getDevice();
        device.corrupted = true;
        boolean[] healed = {false};
        active.addFault(jurisdiction, "record corruption of " + device, durationMillis, () -> healed[0] = true);
        for (int delayMillis = 0; delayMillis < durationMillis; delayMillis += CORRUPTION_INTERVAL_MILLIS) {
            events.scheduleMillis(delayMillis, () -> {
                if (!healed[0]) {
                    device.corruptRecords(Draws.drawElement(random, customers));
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
        Device device = node.getDevice();
        SimulatedDisk.Snapshot snapshot = device.disk.takeSnapshot();
        Topology topology = device.topology;
        OldState state = new OldState(
                flagged ? "flagged_restore" : "unflagged_restore",
                topology,
                flagged || node.isUntrusted(),
                device.isInFirstLineage(),
                () -> restoreSnapshot(device, snapshot, topology));
        scheduleReturn(node, state, downMillis, true, _ -> {});
    }

    /** Copies some files now and the others later, and then restores that copy. A node recognizes any copy of its files. */
    void scheduleNonAtomicRestore(SimulatedNode node, int downMillis) {
        Device device = node.getDevice();
        SimulatedDisk.Snapshot earlier = device.disk.takeSnapshot();
        boolean splitsDirectories = random.nextBoolean();
        Map<String, Boolean> earlyPaths = new HashMap<>();
        Predicate<String> isCopiedEarly = path -> earlyPaths.computeIfAbsent(
                splitsDirectories ? path : path.substring(0, path.indexOf('/')), _ -> random.nextBoolean());
        events.scheduleMillis(drawLogUniform(random, 20, 4_000), () -> {
            if (mayLoseStateLater(node, device)) {
                SimulatedDisk.Snapshot copy = device.disk.takeSnapshot().replaceFiles(isCopiedEarly, earlier);
                beginLoss(node, "non_atomic_copy", downMillis);
                restoreSnapshot(device, copy, device.topology);
                // Files of one directory that do not belong together fail their checksums.
                device.corrupted |= splitsDirectories;
                device.incompleteStores.set(0, device.topology.shardCount());
                node.markUntrusted();
            }
        });
    }

    /** Later removes the files of one store, or restores their present state, without a flag. */
    void scheduleStoreLoss(SimulatedNode node, int downMillis) {
        Device device = node.getDevice();
        SimulatedDisk.Snapshot source =
                random.nextBoolean() ? device.disk.takeSnapshot() : SimulatedDisk.Snapshot.EMPTY;
        int shardIndex = random.nextInt(device.topology.shardCount());
        String directory = SimulatedShard.getStoreDirectory(shardIndex) + "/";
        events.scheduleMillis(drawLogUniform(random, 20, 4_000), () -> {
            if (mayLoseStateLater(node, device)) {
                beginLoss(node, "store_loss", downMillis);
                restoreSnapshot(
                        device,
                        device.disk.takeSnapshot().replaceFiles(path -> path.startsWith(directory), source),
                        device.topology);
                device.incompleteStores.set(shardIndex);
            }
        });
    }

    /** Installs an empty disk, and then swaps it with the previous one up to three times. */
    void alternateDisks(SimulatedNode node, int downMillis) {
        if (mayLoseState(node)) {
            int shortDownMillis = Math.min(downMillis, MAX_SWAP_DOWN_MILLIS);
            Device spare = node.getDevice();
            boolean isSpareUntrusted = node.isUntrusted();
            beginLoss(node, "replacement", shortDownMillis);
            node.replaceDevice(false);
            int swapCount = random.nextInt(1, 4);
            events.scheduleMillis(
                    shortDownMillis + random.nextInt(MAX_SWAP_GAP_MILLIS),
                    () -> scheduleSwap(node, spare, isSpareUntrusted, shortDownMillis, swapCount));
        }
    }

    private void scheduleSwap(
            SimulatedNode node, Device spare, boolean isSpareUntrusted, int downMillis, int swapCount) {
        if (swapCount == 0 || spare.retired) {
            scheduleRetirement(spare);
            return;
        }
        Device device = node.getDevice();
        boolean[] wasUntrusted = {false};
        OldState state =
                new OldState("replaced_disk_return", spare.topology, isSpareUntrusted, spare.isInFirstLineage(), () -> {
                    wasUntrusted[0] = node.isUntrusted();
                    node.reinstallDevice(spare);
                });
        scheduleReturn(node, state, downMillis, false, remainingMillis -> {
            if (node.getDevice() == spare) {
                events.scheduleMillis(
                        remainingMillis + random.nextInt(MAX_SWAP_GAP_MILLIS),
                        () -> scheduleSwap(node, device, wasUntrusted[0], downMillis, swapCount - 1));
            } else {
                scheduleRetirement(spare);
            }
        });
    }

    /**
     * Lets the node go on, often beside a lagging peer, and then returns it to {@code state}. Without a flag, that needs a
     * reachable node that has seen a later state. Only one such node is kept reachable, and it may answer late.
     *
     * @param isSameDisk a witness can compare {@code state} with the present one
     * @param onDecided receives the time until the detection, once the return has happened or was left out
     */
    private void scheduleReturn(
            SimulatedNode node, OldState state, int downMillis, boolean isSameDisk, IntConsumer onDecided) {
        int jurisdiction = node.machine.jurisdiction;
        Device device = node.getDevice();
        boolean isPresentLineage = isSameDisk && unrecoveredNodes[jurisdiction] != node;
        LaterStateObservers observers = new LaterStateObservers(cluster, node, isPresentLineage, state.isFirstLineage);
        int delayMillis = drawLogUniform(random, 200, 6_000);
        SimulatedNode lagging = Draws.drawElement(random, cluster.listNodes(jurisdiction));
        if (lagging != node) {
            scheduleLag(lagging, random.nextBoolean() ? 0 : random.nextInt(delayMillis / 2), delayMillis - 1);
        }
        events.scheduleMillis(delayMillis, () -> {
            List<SimulatedNode> detectors = observers.finishObservation().stream()
                    .filter(observer -> isReachableAtStart(observer, node, state.topology))
                    .map(observer -> observer.node)
                    .toList();
            if (!mayLoseStateLater(node, device) || (!state.isFlagged && detectors.isEmpty())) {
                onDecided.accept(0);
                return;
            }
            int answerDelayMillis =
                    state.isFlagged || random.nextBoolean() ? 0 : random.nextInt(MAX_ANSWER_DELAY_MILLIS);
            int detectionMillis = downMillis + answerDelayMillis + DETECTION_MILLIS;
            beginLoss(node, state.kind, downMillis);
            state.installation.run();
            if (state.isFlagged) {
                node.markUntrusted();
            } else {
                node.hasUndetectedRollback = true;
                Machine detector = Draws.drawElement(random, detectors).machine;
                cluster.environment.addCount(
                        detector.jurisdiction == jurisdiction
                                ? "detections_left_to_peer"
                                : "detections_left_to_witness",
                        1);
                limitContacts(node.machine, List.of(lagging.machine), downMillis + answerDelayMillis);
                limitContacts(node.machine, List.of(lagging.machine, detector), detectionMillis);
                IntStream.range(0, Scenario.JURISDICTIONS.size())
                        .forEach(each -> active.reserveJurisdiction(each, detectionMillis));
            }
            if (lagging != node) {
                limitContacts(lagging.machine, List.of(node.machine), detectionMillis);
                if (random.nextBoolean()) {
                    events.scheduleMillis(detectionMillis, () -> isolatePair(node.machine, lagging.machine));
                }
            }
            onDecided.accept(detectionMillis);
        });
    }

    /** Makes writes depend on the disk that will forget them. The lagging peer may restart too. */
    private void scheduleLag(SimulatedNode lagging, int fromMillis, int toMillis) {
        events.scheduleMillis(fromMillis, () -> {
            if (active.acceptsFault(lagging.machine.jurisdiction) && cluster.nodes.contains(lagging)) {
                limitContacts(lagging.machine, List.of(), toMillis - fromMillis);
                if (random.nextBoolean()) {
                    lagging.crash(true);
                }
            }
        });
    }

    private void limitContacts(Machine machine, List<Machine> contacts, int millis) {
        links.cutLinks(
                machine.jurisdiction,
                millis,
                (from, to) ->
                        (from == machine && !contacts.contains(to)) || (to == machine && !contacts.contains(from)));
    }

    /** Returns whether the node, started with {@code topology}, will be in contact with the observer's shard. */
    private boolean isReachableAtStart(SimulatedShard observer, SimulatedNode node, Topology topology) {
        if (!isUndisturbed(node)
                || !isUndisturbed(observer.node)
                || topology.findLocation(observer.node.nodeId).isEmpty()) {
            return false;
        }
        boolean isWitness = observer.node.machine.jurisdiction != node.machine.jurisdiction;
        return (!isWitness || active.countFaults(ActiveFaults.NO_JURISDICTION) == 0)
                && topology.listPartitions(node.nodeId).stream()
                        .filter(partition -> topology.getShard(partition) == observer.index)
                        .anyMatch(partition -> isWitness
                                || topology.listPartitions(observer.node.nodeId).contains(partition));
    }

    private boolean isUndisturbed(SimulatedNode node) {
        return node.isRunning()
                && !node.isLeaving
                && !node.getDevice().syncFailurePending
                && !reservedJurisdictions.contains(node.machine.jurisdiction)
                && active.countFaults(node.machine.jurisdiction) == 0;
    }

    private void restoreSnapshot(Device device, SimulatedDisk.Snapshot snapshot, Topology topology) {
        device.disk.restoreSnapshot(snapshot);
        device.topology = topology;
        cluster.monitor.residency.observeRestore(device);
        cluster.membershipChecker.observeRestore(device);
    }

    /** Returns whether a fault that was prepared on {@code device} may take effect now. */
    private boolean mayLoseStateLater(SimulatedNode node, Device device) {
        return node.getDevice() == device && active.acceptsFault(node.machine.jurisdiction) && mayLoseState(node);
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
        return (unrecoveredNode == null || unrecoveredNode == node)
                && !isDamagedInAllRegions[node.machine.jurisdiction]
                && cluster.nodes.contains(node)
                && !node.isLeaving;
    }

    /** A new jurisdiction needs each of its first nodes once, so none may be destroyed before that. */
    private boolean hasFormed(int jurisdiction) {
        formedJurisdictions[jurisdiction] |=
                cluster.listNodes(jurisdiction).stream().allMatch(SimulatedNode::hasJoinedCluster);
        return formedJurisdictions[jurisdiction];
    }

    private void beginLoss(SimulatedNode node, String kind, int downMillis) {
        int jurisdiction = node.machine.jurisdiction;
        cluster.environment.addCount("disk_loss." + kind, 1);
        active.addFault(jurisdiction, kind + " of " + node.getDevice(), downMillis, node::release);
        node.holdDown(true);
        node.lossCount++;
        unrecoveredNodes[jurisdiction] = node;
        int lossCount = ++lossCounts[jurisdiction];
        cluster.monitor.observeDiskLoss(jurisdiction);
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
