package io.domicile.testing.simulation;

import io.domicile.protocol.Topology;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The part of a seed that concerns its backup agents, if it has any. */
final class BackupPhases {
    private static final double BACKUP_PROBABILITY = 0.6;
    private static final List<Long> RETENTIONS_SECONDS = List.of(2L, 3_600L);
    private static final int RESTORE_FAULT_MILLIS = 3_000;
    private static final int TIMEOUT_MILLIS = 60_000;

    private final Cluster cluster;
    private final List<BackupChecker> checkers;

    /** The call precedes the first change. */
    BackupPhases(Cluster cluster) {
        this.cluster = cluster;
        checkers = BackupChecker.createCheckers(cluster);
    }

    /** Returns {@code topology} with or without an agent in each jurisdiction. */
    static Topology drawBackups(Topology topology, Environment environment) {
        SplittableRandom random = environment.createRandom("backups");
        return topology.jurisdictions().getFirst().feedRetentionSeconds() > 0
                        && environment.drawFeature(random, BACKUP_PROBABILITY)
                ? SimulatedBackupAgent.addBackups(topology, Draws.drawElement(random, RETENTIONS_SECONDS))
                : topology;
    }

    List<SimulatedBackupAgent> listAgents() {
        return checkers.stream().map(checker -> checker.agent).toList();
    }

    void startFaults() {
        checkers.forEach(checker -> checker.agent.startFaults());
    }

    void healFaults() {
        checkers.forEach(checker -> checker.agent.healFaults());
    }

    /** Waits until each agent has the final state, restores each resident under faults, and waits again. */
    void runRestores(FaultInjector faults, LivenessChecker liveness) {
        if (checkers.isEmpty()) {
            return;
        }
        awaitBackups(liveness);
        cluster.environment.trace(TraceLevel.EVENTS, () -> "PHASE: each resident is restored from its backup");
        List<BackupRestoreChecker> restores = new ArrayList<>();
        for (BackupChecker checker : checkers) {
            for (Customer customer : cluster.monitor.customers) {
                if (cluster.monitor.getTracker(customer).getOwner() == checker.agent.jurisdiction
                        && !cluster.monitor.allowsSequenceGaps(checker.agent.jurisdiction)) {
                    restores.add(new BackupRestoreChecker(cluster, customer, checker));
                }
            }
        }
        faults.resumeFaults();
        restores.forEach(BackupRestoreChecker::start);
        cluster.environment.events.runForMillis(RESTORE_FAULT_MILLIS);
        faults.healAll();
        restores.forEach(restore -> liveness.waitUntilResolved(TIMEOUT_MILLIS, restore::findObstacle));
        liveness.awaitSettledCluster();
        liveness.awaitEqualReplicas();
        awaitBackups(liveness);
    }

    private void awaitBackups(LivenessChecker liveness) {
        for (BackupChecker checker : checkers) {
            for (Customer customer : cluster.monitor.customers) {
                liveness.waitUntilResolved(TIMEOUT_MILLIS, () -> checker.findDifference(customer));
            }
        }
    }
}
