package io.domicile.testing.harness;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.console.Polling;
import io.domicile.cli.local.LocalStatus;
import io.domicile.protocol.Topology;
import io.domicile.testing.harness.RunLog.Check;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Changes the nodes of one jurisdiction with the operator's commands, while its caller injects faults. */
final class MembershipOperator {
    private static final int MAX_NODES_PER_REGION = 3;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** The lists in the output of {@code region recover} that name a loss. */
    private static final List<String> LOSS_FIELDS =
            List.of("quarantined_customers", "unrepeated_erasures", "rolled_back_customers");

    /** An operator's procedure. */
    enum Change {
        /** A new node joins, and the balancer gives it replicas. */
        ADD,
        /** A node is drained, searched for markers, and removed. */
        DRAIN,
        /** A node stays down until its replicas are rebuilt elsewhere. It then returns with its old files. */
        DEAD_NODE_RETURNS,
        /** A node's disk is destroyed. The node is removed as dead, and its disk is retired. */
        DEAD_NODE_REMOVED,
        /** The region's nodes restart gracefully, one after another. */
        ROLLING_RESTART,
        /** A region's disks are destroyed. A new region replaces it, and the disks are retired. */
        REGION_REPLACE,
        /** All nodes are killed. Two or three regions start on complete copies, and need {@code region recover}. */
        REGION_RECOVER;

        boolean needsSecondNode() {
            return this == DRAIN || this == DEAD_NODE_RETURNS || this == DEAD_NODE_REMOVED;
        }

        boolean rebuildsRegion() {
            return this == REGION_REPLACE || this == REGION_RECOVER;
        }
    }

    private final ProxiedCluster cluster;
    private final RecordingClients clients;
    private final NodeSupervisor supervisor;
    private final FileChecker fileChecker;
    private final RunLog log;
    private final CommandRunner commands;
    private int lastRegionNumber = Topology.REGION_COUNT;

    MembershipOperator(
            ProxiedCluster cluster,
            RecordingClients clients,
            NodeSupervisor supervisor,
            FileChecker fileChecker,
            RunLog log) {
        this.cluster = cluster;
        this.clients = clients;
        this.supervisor = supervisor;
        this.fileChecker = fileChecker;
        this.log = log;
        commands = new CommandRunner(cluster.getProcesses().getDirectory().root());
    }

    /** Runs a change to its end, in a recovered jurisdiction. {@code faults} injects and heals those that overlap it. */
    void runChange(Change change, SplittableRandom random, FaultStep faults) throws IOException, InterruptedException {
        List<LocalStatus.Node> nodes = new ArrayList<>(supervisor.listNodes());
        Collections.shuffle(nodes, random);
        LocalStatus.Node node = nodes.getFirst();
        List<LocalStatus.Node> regionNodes = nodes.stream()
                .filter(each -> each.region().equals(node.region()))
                .toList();
        if (change == Change.ADD && regionNodes.size() >= MAX_NODES_PER_REGION) {
            drainNode(regionNodes.getLast(), faults);
        } else if (change.needsSecondNode() && regionNodes.size() == 1) {
            addNode(node.region(), faults);
        }
        switch (change) {
            case ADD -> addNode(node.region(), faults);
            case DRAIN -> drainNode(node, faults);
            case DEAD_NODE_RETURNS, DEAD_NODE_REMOVED -> replaceDeadNode(change, node, faults);
            case REGION_REPLACE -> replaceRegion(clients.getReplaceableRegion(node.jurisdiction()), faults);
            case REGION_RECOVER -> recoverRegions(node, random.nextBoolean(), faults);
            case ROLLING_RESTART -> {
                recordChange(change, node.region());
                for (LocalStatus.Node each : regionNodes) {
                    supervisor.terminateNode(each);
                    supervisor.startNodes(each.name());
                }
            }
        }
    }

    void addNode(String region, FaultStep faults) throws IOException, InterruptedException {
        LocalStatus.Node node = cluster.installNode(region);
        recordChange(Change.ADD, node.name());
        fileChecker.addNode(node);
        supervisor.startNodes(node.name());
        faults.run();
        waitUntil(node.name() + " has no replica", () -> countReplicas(node) > 0);
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
    }

    void drainNode(LocalStatus.Node node, FaultStep faults) throws IOException, InterruptedException {
        recordChange(Change.DRAIN, node.name());
        commands.runUntilSuccess("node", "drain", node.name(), "--region", node.region());
        faults.run();
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
        commands.runUntilSuccess("node", "drain", node.name(), "--region", node.region(), "--wait", "--timeout", "30");
        fileChecker.checkDrainedNode(node);
        // A flipped bit that nothing has read would be a finding of the final audit.
        supervisor.replaceCorruptedDisk();
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
        commands.runUntilSuccess("node", "remove", node.name(), "--region", node.region());
        waitUntil(
                "removed node " + node.name() + " is still running",
                () -> supervisor.listNodes().stream()
                        .noneMatch(each -> each.name().equals(node.name())));
    }

    private void replaceDeadNode(Change change, LocalStatus.Node node, FaultStep faults)
            throws IOException, InterruptedException {
        // The dead node's disk is the one that may be lost.
        supervisor.replaceCorruptedDisk();
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
        recordChange(change, node.name());
        supervisor.killDeadNode(node.name());
        faults.run();
        if (change == Change.DEAD_NODE_REMOVED) {
            commands.runUntilSuccess("node", "remove", node.name(), "--region", node.region(), "--dead");
        }
        waitUntil("dead node " + node.name() + " still has replicas", () -> countReplicas(node) == 0);
        if (change == Change.DEAD_NODE_REMOVED) {
            supervisor.wipeNode(node.name());
            retireDisks(node, node.region());
        }
        supervisor.releaseDeadNode(change == Change.DEAD_NODE_RETURNS);
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
    }

    private void replaceRegion(String oldRegion, FaultStep faults) throws IOException, InterruptedException {
        supervisor.replaceCorruptedDisk();
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
        List<LocalStatus.Node> oldNodes = listRegionNodes(oldRegion);
        lastRegionNumber++;
        String newRegion = oldNodes.getFirst().jurisdiction() + "-" + lastRegionNumber;
        recordChange(Change.REGION_REPLACE, oldRegion + " by " + newRegion);
        supervisor.killNodes(oldRegion);
        for (LocalStatus.Node node : oldNodes) {
            supervisor.wipeNode(node.name());
        }
        clients.closeRegion(oldRegion);
        cluster.installRegion(oldRegion, newRegion, oldNodes.size());
        listRegionNodes(newRegion).forEach(fileChecker::addNode);
        supervisor.startNodes(newRegion);
        faults.run();
        for (LocalStatus.Node node : oldNodes) {
            retireDisks(node, newRegion);
        }
        clients.openRegion(cluster.getProcesses().getDirectory(), newRegion);
    }

    /** No change is lost, so every check of the history stays exact. */
    void recoverRegions(LocalStatus.Node survivor, boolean copiesSurvivor, FaultStep faults)
            throws IOException, InterruptedException {
        supervisor.replaceCorruptedDisk();
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
        recordChange(Change.REGION_RECOVER, survivor.region() + (copiesSurvivor ? ", which is a copy too" : ""));
        supervisor.killNodes(survivor.jurisdiction());
        // A node refuses a disk from before a recovery.
        supervisor.discardBackups();
        for (LocalStatus.Node node : supervisor.listNodes()) {
            if (copiesSurvivor || !node.region().equals(survivor.region())) {
                supervisor.replaceFilesWithCopy(node);
            }
        }
        supervisor.startNodes(survivor.jurisdiction());
        // The other jurisdictions may not serve. Complete copies know every earlier recovery and erasure.
        JsonNode result = commands.runUntilSuccess(
                "region",
                "recover",
                survivor.region(),
                "--region",
                survivor.region(),
                "--accept-data-loss",
                "--highest-recovery=0",
                "--accept-lost-erasures",
                "--accept-lost-moves");
        log.printEvent(survivor.jurisdiction() + ": recovered to incarnation " + result.required("incarnation"));
        if (result.required("incarnation").asInt() == 0
                || LOSS_FIELDS.stream()
                        .anyMatch(field -> !result.required(field).isEmpty())) {
            log.reportViolation(Check.RECOVERY, "'region recover' on complete copies returned " + result);
        }
        faults.run();
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
        // The runbook's last step. No disk was installed after the copies, so the placeholders stand for none.
        for (JsonNode disk : result.required("disks_to_retire")) {
            retireDisk(disk, survivor.region());
        }
    }

    private List<LocalStatus.Node> listRegionNodes(String region) {
        return supervisor.listNodes().stream()
                .filter(node -> node.region().equals(region))
                .toList();
    }

    private void retireDisks(LocalStatus.Node node, String region) throws IOException, InterruptedException {
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
        for (JsonNode disk :
                commands.runUntilSuccess("disk", "list", "--region", region).required("disks")) {
            if (disk.required("node").asText().equals(node.name())
                    && !disk.required("state").asText().equals("retired")) {
                retireDisk(disk, region);
            }
        }
    }

    private void retireDisk(JsonNode disk, String region) throws IOException, InterruptedException {
        String nodeName = disk.required("node").asText();
        String diskId = disk.required("disk_id").asText();
        commands.runUntilSuccess("disk", "retire", nodeName, diskId, "--region", region);
        log.incrementCounter("disks_retired");
        log.printEvent(nodeName + ": retired disk " + diskId);
    }

    private int countReplicas(LocalStatus.Node node) {
        var topology = cluster.getTopology();
        return topology.countVotingReplicas(
                topology.findNode(node.name()).orElseThrow().id());
    }

    private void waitUntil(String failure, BooleanSupplier condition) {
        if (!Polling.waitUntil(FaultTest.RECOVERY_TIMEOUT, POLL_INTERVAL, condition)) {
            log.reportViolation(Check.LIVENESS, failure + " after " + FaultTest.RECOVERY_TIMEOUT.toSeconds() + " s");
        }
    }

    private void recordChange(Change change, String target) {
        log.incrementCounter("changes_" + RunLog.toLowerCase(change));
        log.printEvent("membership: " + RunLog.toLowerCase(change) + " " + target);
    }
}
