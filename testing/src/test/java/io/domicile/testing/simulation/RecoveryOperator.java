package io.domicile.testing.simulation;

import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Request;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** Runs {@code region recover} in one jurisdiction whenever it is needed, and repeats a run that fails. */
final class RecoveryOperator {
    static final int POLL_MILLIS = 200;
    private static final int MAX_ORDER_DELAY_MILLIS = 150;

    /** The erasures that the operator's receipts and audit logs show. */
    final List<Digest> erasedDigests = new ArrayList<>();

    final List<Digest> foreignErasedDigests = new ArrayList<>();
    final TreeSet<String> lostCustomers = new TreeSet<>();

    private final Cluster cluster;
    private final int jurisdiction;
    private final SplittableRandom random;
    private RecoveryProcedure procedure;
    private boolean isStarted;
    private boolean isStopped;
    private Runnable recoveryListener = () -> {};

    RecoveryOperator(Cluster cluster, int jurisdiction) {
        this.cluster = cluster;
        this.jurisdiction = jurisdiction;
        random = cluster.environment.createRandom("recovery operator " + jurisdiction);
    }

    /** Until this call the jurisdiction has no operator, so a recovery that no fault explains fails the run. */
    void start() {
        if (!isStarted) {
            isStarted = true;
            poll();
        }
    }

    void stop() {
        isStopped = true;
    }

    /** {@code listener} runs once, when the jurisdiction next needs no recovery. */
    void setRecoveryListener(Runnable listener) {
        recoveryListener = listener;
    }

    List<RecoveryProcedure.Report> listReports() {
        return cluster.listNodes(jurisdiction).stream()
                .flatMap(node -> node.getShards().stream()
                        .map(shard -> new RecoveryProcedure.Report(
                                node.nodeId, node.machine.name, node.machine.region, shard.getStatus())))
                .toList();
    }

    /** Hands {@code order} to the node's shards, each after its own delay. */
    void sendOrder(SimulatedNode node, ForcedRebuild order) {
        Request request = Request.newBuilder().setForceRebuild(order).build();
        for (SimulatedShard shard : node.getShards()) {
            cluster.environment.events.scheduleMillis(
                    random.nextInt(MAX_ORDER_DELAY_MILLIS),
                    () -> shard.execute(() -> shard.receiveRequest(request, _ -> {})));
        }
    }

    private void poll() {
        if (isStopped) {
            return;
        }
        cluster.environment.events.scheduleMillis(POLL_MILLIS, this::poll);
        List<SimulatedNode> nodes = cluster.listNodes(jurisdiction);
        if (!nodes.stream().allMatch(node -> node.isRunning() && !node.machine.isPaused())) {
            return;
        }
        List<RecoveryProcedure.Report> reports = listReports();
        reports.forEach(
                report -> lostCustomers.addAll(report.status().getRecovery().getLostCustomersList()));
        if (!RecoveryProcedure.isNeeded(reports)) {
            if (reports.stream()
                    .flatMap(report -> report.status().getGroupsList().stream())
                    .anyMatch(GroupStatus::getReconciling)) {
                return;
            }
            cluster.environment.addCount("recoveries_finished", procedure == null ? 0 : 1);
            procedure = null;
            recoveryListener.run();
            recoveryListener = () -> {};
            return;
        }
        if (procedure == null) {
            List<String> others = new ArrayList<>(Scenario.JURISDICTIONS);
            others.remove(jurisdiction);
            procedure = new RecoveryProcedure(others, erasedDigests);
            procedure.addForeignErasures(foreignErasedDigests);
        }
        try {
            ForcedRebuild order = procedure.planOrder(reports);
            if (order != null) {
                cluster.environment.trace(
                        TraceLevel.EVENTS,
                        () -> "RECOVER " + Scenario.JURISDICTIONS.get(jurisdiction) + ": "
                                + TraceText.describeMessage(order));
                nodes.forEach(node -> sendOrder(node, order));
            }
        } catch (RecoveryProcedure.BlockedException e) {
            cluster.environment.trace(TraceLevel.EVENTS, () -> "RECOVER fails: " + e.getMessage());
            procedure = null;
        }
    }
}
