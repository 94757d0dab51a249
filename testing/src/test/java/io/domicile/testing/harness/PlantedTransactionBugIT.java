package io.domicile.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.harness.RunLog.Check;
import io.domicile.testing.simulation.MutatedProduct;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The harness finds bugs in the transactions of real nodes. It injects no faults here, so only the planted bug is a cause. */
class PlantedTransactionBugIT {
    private static final String CLASS_PATH_PROPERTY = "java.class.path";
    private static final long COMMIT_COUNT = 60;

    @TempDir
    private Path directory;

    @Test
    void findsReadThatIgnoresLock() throws Exception {
        assertThat(findFailedChecks("core.command.CommandAdmission", "customer.isLockedForReads()", "false"))
                .containsExactly(Check.HISTORY);
    }

    @Test
    void findsLostDebit() throws Exception {
        assertThat(findFailedChecks(
                        "core.transaction.ControlEvaluator",
                        "boolean isCommitted = resolve.getDecisionTime() != 0;",
                        "boolean isCommitted = resolve.getDecisionTime() != 0 && resolve.getId().getNonce() % 4 != 0;"))
                .containsExactlyInAnyOrder(Check.TRANSFER, Check.HISTORY);
    }

    private List<Check> findFailedChecks(String className, String originalText, String replacementText)
            throws Exception {
        Path classDirectory = Files.createDirectory(directory.resolve("classes"));
        MutatedProduct.compileEdit(className, originalText, replacementText, classDirectory);
        RunLog log = new RunLog(_ -> {});
        // The nodes inherit this property.
        String classPath = System.getProperty(CLASS_PATH_PROPERTY);
        System.setProperty(CLASS_PATH_PROPERTY, classDirectory + File.pathSeparator + classPath);
        try (ProxiedCluster cluster = ProxiedCluster.create(
                directory.resolve("cluster"), 1, new TrafficChecker(new AllowedSets(), log), log::printEvent)) {
            cluster.getProcesses().start();
            try (RecordingClients clients =
                    new RecordingClients(cluster.getProcesses().getDirectory(), false, log)) {
                runWorkload(clients, log);
            }
        } finally {
            System.setProperty(CLASS_PATH_PROPERTY, classPath);
        }
        return log.listViolations().stream()
                .map(RunLog.Violation::check)
                .distinct()
                .toList();
    }

    private static void runWorkload(RecordingClients clients, RunLog log) throws InterruptedException {
        PartWorkload workload = new PartWorkload(clients, log);
        workload.startWorkers(new SplittableRandom(1));
        long deadlineNanos = System.nanoTime() + FaultTest.RECOVERY_TIMEOUT.toNanos();
        while (log.getCounters().getOrDefault("transactions_across_committed", 0L) < COMMIT_COUNT
                && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(100);
        }
        workload.finishWorkers(FaultTest.RECOVERY_TIMEOUT);
        CallChecker.checkHistory(clients.getHistory(), List.of(), log);
    }
}
