package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.console.Polling;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Topology;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * The first node of each region returns to a copy, which loses one part of a transfer. {@code region recover} is then
 * interrupted at the start of its search for partial transactions.
 */
class InterruptedSearchIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=2");

    private static final String FIRST_NODES = "eu-.-0";

    /** Exceeds the minute by which a search precedes the newest surviving write. */
    private static final Duration TRANSFER_AGE = Duration.ofSeconds(63);

    /** Each run starts at most one recovery, whose number is at most one above this bound. */
    private static int highestRecovery;

    private RecoverySteps steps;
    private String payerId;
    private String payeeId;

    @BeforeEach
    void sendTransferAfterCopies(@TempDir Path directory) throws IOException {
        steps = new RecoverySteps(CLUSTER, directory);
        payerId = openAccountOn(FIRST_NODES);
        payeeId = openAccountOn("eu-.-1");
        steps.copyDisks(FIRST_NODES);
        steps.sendTransfer(payerId, payeeId);
    }

    @Test
    void thirdRunSearches() throws IOException {
        steps.installCopies(FIRST_NODES);
        interruptSearch();
        interruptSearch();

        checkLastRun();
    }

    /** The second loss stands for the partitions that an interrupted run has left unfinished. */
    @Test
    void laterRecoverySearchesTimeOfInterruptedOne() throws IOException {
        Polling.sleep(TRANSFER_AGE);
        steps.runCommand("put %s address new".formatted(payeeId));
        steps.installCopies(FIRST_NODES);
        interruptSearch();
        List<String> lostNodes = List.of("eu-1-1", "eu-2-1");
        lostNodes.forEach(node -> CLUSTER.runLocal("wipe", node));
        lostNodes.forEach(node -> CLUSTER.runLocal("restart", node));

        checkLastRun();
    }

    private void checkLastRun() {
        CommandResult run = runRecovery(ByteArrayOutputStream::new);
        assertThat(run.stdout()).as(run.stderr()).contains("Jurisdiction eu");

        assertThat(run.stdout()).contains("Partial:");
        assertThat(steps.isHalfTransferServed(payerId, "eu", payeeId))
                .as("half of the transfer is served after %s", run)
                .isFalse();
    }

    private static void interruptSearch() {
        String interruption = "the test has interrupted the command";
        CommandResult run = runRecovery(() -> new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                boolean hadStarted = hasStartedSearch();
                super.write(bytes, offset, length);
                if (!hadStarted && hasStartedSearch()) {
                    throw new IllegalStateException(interruption);
                }
            }

            private boolean hasStartedSearch() {
                return toString(StandardCharsets.UTF_8).contains("transaction check");
            }
        });
        assertThat(run.stderr()).contains(interruption);
    }

    private static CommandResult runRecovery(Supplier<ByteArrayOutputStream> stderrFactory) {
        return RecoverySteps.repeatWhileUnavailable(() -> CommandResult.runInProcess(
                stderrFactory.get(),
                "region",
                "recover",
                "eu-3",
                "--accept-data-loss",
                "--accept-lost-erasures",
                "--highest-recovery=" + highestRecovery++,
                "--dir=" + CLUSTER.getDirectory()));
    }

    /** Returns the id of a new customer whose partition has all replicas on nodes that match {@code nodeNamePattern}. */
    private String openAccountOn(String nodeNamePattern) throws IOException {
        Topology topology = ClusterDirectory.open(CLUSTER.getDirectory()).topology();
        while (true) {
            String customerId = "eu:" + UUID.randomUUID();
            int partition = topology.getPartition(steps.computeDigest(customerId));
            if (topology.listReplicas(topology.jurisdictions().getFirst(), partition).stream()
                    .allMatch(
                            replica -> topology.getNode(replica.nodeId()).name().matches(nodeNamePattern))) {
                steps.openAccount(customerId);
                return customerId;
            }
        }
    }
}
