package io.domicile.testing.harness;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.console.Polling;
import io.domicile.cli.local.LocalStatus;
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

    /** A change of one region. All but {@link #ADD} and {@link #ROLLING_RESTART} need a second node there. */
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
        ROLLING_RESTART
    }

    private final ProxiedCluster cluster;
    private final NodeSupervisor supervisor;
    private final FileChecker fileChecker;
    private final RunLog log;
    private final CommandRunner commands;

    MembershipOperator(ProxiedCluster cluster, NodeSupervisor supervisor, FileChecker fileChecker, RunLog log) {
        this.cluster = cluster;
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
        boolean isAdd = change == Change.ADD;
        if (isAdd && regionNodes.size() >= MAX_NODES_PER_REGION) {
            drainNode(regionNodes.getLast(), faults);
        } else if (!isAdd && change != Change.ROLLING_RESTART && regionNodes.size() == 1) {
            addNode(node.region(), faults);
        }
        switch (change) {
            case ADD -> addNode(node.region(), faults);
            case DRAIN -> drainNode(node, faults);
            case DEAD_NODE_RETURNS, DEAD_NODE_REMOVED -> replaceDeadNode(change, node, faults);
            case ROLLING_RESTART -> {
                recordChange(change, node.region());
                for (LocalStatus.Node each : regionNodes) {
                    supervisor.terminateNode(each);
                    supervisor.startNodes(each.name());
                }
            }
        }
    }

    private void addNode(String region, FaultStep faults) throws IOException, InterruptedException {
        LocalStatus.Node node = cluster.installNode(region);
        recordChange(Change.ADD, node.name());
        fileChecker.addNode(node);
        supervisor.startNodes(node.name());
        faults.run();
        waitUntil(node.name() + " has no replica", () -> countReplicas(node) > 0);
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
    }

    private void drainNode(LocalStatus.Node node, FaultStep faults) throws IOException, InterruptedException {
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
            retireDisks(node);
        }
        supervisor.releaseDeadNode(change == Change.DEAD_NODE_RETURNS);
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
    }

    private void retireDisks(LocalStatus.Node node) throws IOException, InterruptedException {
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
        for (JsonNode disk : commands.runUntilSuccess("disk", "list", "--region", node.region())
                .required("disks")) {
            if (disk.required("node").asText().equals(node.name())
                    && !disk.required("state").asText().equals("retired")) {
                String diskId = disk.required("disk_id").asText();
                commands.runUntilSuccess("disk", "retire", node.name(), diskId, "--region", node.region());
                log.incrementCounter("disks_retired");
            }
        }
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
