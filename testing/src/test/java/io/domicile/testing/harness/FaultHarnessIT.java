package io.domicile.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.local.LocalCluster;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Role;
import io.domicile.testing.harness.RunLog.Check;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class FaultHarnessIT {
    private static final long SEED = 1;
    private static final int CUSTOMER_COUNT = 16;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @Test
    void keepsPromisesUnderEveryKindOfFault() throws Exception {
        RunLog log = new RunLog(System.out::println);
        new FaultTest(
                        new FaultTest.Settings(
                                SEED, Duration.ofSeconds(30), CUSTOMER_COUNT, 1, false, false, directory),
                        log)
                .runTest();

        assertThat(log.listViolations()).isEmpty();
        for (FaultKind kind : FaultKind.values()) {
            assertThat(log.getCounters()).containsKey("faults_" + RunLog.toLowerCase(kind));
        }
        assertThat(log.getCounters())
                .containsKeys(
                        "calls_succeeded_transaction",
                        "calls_succeeded_scan",
                        "calls_succeeded_rehome",
                        "http_calls_succeeded",
                        "audited_nodes",
                        "moves_done",
                        "transfers_accepted",
                        "transactions_across_committed",
                        "transfer_moves_done",
                        "markers_received_domestically",
                        "markers_received_across_borders");
    }

    /** Runs only one jurisdiction, and withholds from the harness what a correct run would tell it. */
    @Test
    void reportsUndeclaredContentsUndeclaredExitAndMissingRecovery() throws Exception {
        RunLog log = new RunLog(_ -> {});
        AllowedSets allowedSets = new AllowedSets();
        try (ProxiedCluster cluster =
                ProxiedCluster.create(directory, 1, new TrafficChecker(allowedSets, log), log::printEvent)) {
            LocalCluster processes = cluster.getProcesses();
            // The first start of eu needs the answers of its witnesses abroad.
            processes.start();
            processes.kill("us");
            processes.kill("br");
            try (DomicileClient client = processes.openClient("eu-1", Role.ADMIN)) {
                FileChecker fileChecker = new FileChecker(allowedSets, log);
                processes.getStatus().nodes().forEach(fileChecker::addNode);
                NodeSupervisor supervisor = new NodeSupervisor(processes, client, fileChecker, directory, log);
                assertThat(supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT))
                        .isTrue();
                assertThat(listFailedChecks(log)).isEmpty();

                client.asBlocking().createCustomer(new TestCustomer(0, "eu").getId(), "eu-1");
                fileChecker.checkJurisdiction("eu");
                assertThat(listFailedChecks(log)).containsExactly(Check.TRAFFIC_RESIDENCY, Check.FILE_RESIDENCY);

                processes.kill("eu-2");
                processes.pause("eu-3");
                assertThat(supervisor.waitForRecovery(Duration.ZERO)).isFalse();
                assertThat(listFailedChecks(log)).contains(Check.PROCESS_EXIT, Check.LIVENESS);
            }
        }
    }

    private static List<Check> listFailedChecks(RunLog log) {
        return log.listViolations().stream()
                .map(RunLog.Violation::check)
                .distinct()
                .toList();
    }
}
