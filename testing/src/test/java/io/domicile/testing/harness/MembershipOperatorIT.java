package io.domicile.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.console.Polling;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.LocalStatus;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.Move;
import io.domicile.protocol.Role;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class MembershipOperatorIT {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    /** The second recovery creates placeholders with new ids, also for the removed node. */
    @Test
    void erasuresAndDrainFinishAfterRecoveries() throws Exception {
        RunLog log = new RunLog(System.out::println);
        AllowedSets allowedSets = new AllowedSets();
        try (ProxiedCluster cluster = ProxiedCluster.create(
                directory.resolve("cluster"), 1, new TrafficChecker(allowedSets, log), log::printEvent)) {
            LocalCluster processes = cluster.getProcesses();
            processes.start();
            try (RecordingClients clients = new RecordingClients(processes.getDirectory(), true, log);
                    DomicileClient client = processes.openClient("eu-1", Role.ADMIN)) {
                FileChecker fileChecker = new FileChecker(allowedSets, log);
                NodeSupervisor supervisor =
                        new NodeSupervisor(processes, client, fileChecker, directory.resolve("backups"), log);
                MembershipOperator operator = new MembershipOperator(cluster, clients, supervisor, fileChecker, log);
                LocalStatus.Node survivor = supervisor.listNodes().getFirst();
                LocalStatus.Node drainedNode = supervisor.listNodes().getLast();

                operator.recoverRegions(survivor, true, () -> {});
                assertErasureFinishes(client.asBlocking(), "eu:first");

                operator.addNode(drainedNode.region(), () -> {});
                operator.drainNode(drainedNode, () -> {});
                operator.recoverRegions(survivor, true, () -> {});
                assertErasureFinishes(client.asBlocking(), "eu:second");
            }
        }
        assertThat(log.listViolations()).isEmpty();
    }

    private static void assertErasureFinishes(BlockingClient client, String customerId) {
        client.createCustomer(customerId, "eu-1");
        String moveId = client.eraseCustomer(customerId).moveId();
        Polling.waitUntil(
                FaultTest.RECOVERY_TIMEOUT,
                POLL_INTERVAL,
                () -> client.getMove(moveId).state().isFinished());
        Move erasure = client.getMove(moveId);
        assertThat(erasure.state())
                .as("the erasure of %s, which waits for %s", customerId, erasure.waitingFor())
                .isEqualTo(Move.State.DONE);
    }
}
