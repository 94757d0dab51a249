package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.domicile.cli.local.LocalOptions;
import io.domicile.client.DomicileClient;
import io.domicile.examples.transfer.CustomerRouter;
import io.domicile.examples.transfer.Transfer;
import io.domicile.examples.transfer.TransferService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A fourth jurisdiction joins a cluster under load. */
class NewJurisdictionIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(1);

    private List<DomicileClient> earlierClients = List.of();

    @AfterEach
    void closeClients() {
        earlierClients.forEach(DomicileClient::close);
    }

    /** Writes the file of {@code jurisdiction add} for three nodes on free ports. */
    static Path writeTopologyFile(Path directory, String name) throws IOException {
        int basePort = LocalOptions.createOnFreePorts(1, true).basePort();
        List<?> regions = IntStream.rangeClosed(1, 3)
                .mapToObj(index -> Map.of(
                        "name",
                        name + "-" + index,
                        "nodes",
                        List.of(Map.of(
                                "name", name + "-" + index + "-0", "host", "127.0.0.1", "port", basePort + 3 * index))))
                .toList();
        return Files.write(
                directory.resolve(name + ".json"),
                ClusterExtension.MAPPER.writeValueAsBytes(
                        Map.of("jurisdictions", List.of(Map.of("name", name, "regions", regions)))));
    }

    @Test
    void addsJurisdictionWithoutFailedRequest(@TempDir Path directory) throws Exception {
        assertThat(CLUSTER.runForJson("upgrade", "status").required("finalized").asBoolean())
                .as("a new cluster")
                .isTrue();
        assertThat(addJurisdiction(writeTopologyFile(directory, "eu-west")).stderr())
                .contains("overlap those of jurisdiction eu");
        Path ukFile = writeTopologyFile(directory, "uk");
        runCommand("customer create eu:ada").requireSuccess();
        runCommand("put eu:ada key value").requireSuccess();
        runCommand("customer create eu:payer").requireSuccess();
        runCommand("put eu:payer balance 1000").requireSuccess();
        earlierClients = openClients("eu-1", "us-1", "br-1");
        TransferService earlierService = new TransferService(new CustomerRouter(earlierClients, TRANSFER_TIMEOUT));
        Transfer refunded = new Transfer("1", "eu:payer", "us:payee", 250);
        assertThat(earlierService.runTransfer(refunded)).isFalse();
        try (DepositLoad _ = new DepositLoad(CLUSTER, "load-");
                DomicileClient earlierClient = CLUSTER.openClient("eu-1")) {
            addJurisdiction(ukFile).requireSuccess();
            addJurisdiction(ukFile).requireSuccess();
            RollingRestart.restartRegions(CLUSTER, 1, CommandResult::runInProcess);
            assertThat(runCommand("jurisdiction enable uk").stderr())
                    .contains("check_failed", "eu-2-0 runs without jurisdiction uk");
            RollingRestart.restartRegions(CLUSTER, 2, CommandResult::runInProcess);
            RollingRestart.restartRegions(CLUSTER, 3, CommandResult::runInProcess);
            CLUSTER.startAllNodes();
            assertThat(runCommand("customer move eu:ada --home uk-2").stderr())
                    .contains("need 'jurisdiction enable uk'");
            assertThat(addJurisdiction(writeTopologyFile(directory, "ch")).stderr())
                    .contains("jurisdiction uk must be enabled first");

            runCommand("jurisdiction enable uk").requireSuccess();

            Path receipt = Files.writeString(
                    directory.resolve("receipt.json"),
                    runCommand("customer move eu:ada --home uk-2 --wait --output json")
                            .requireSuccess()
                            .stdout());
            runCommand("receipt verify " + receipt).requireSuccess();
            assertThat(runCommand("get eu:ada key").requireSuccess().stdout()).startsWith("value");
            assertThat(earlierClient.asBlocking().locate("eu:ada").home()).isEqualTo("uk-2");
            runCommand("customer create uk:bob").requireSuccess();
            runCommand("put uk:bob key value").requireSuccess();
            runCommand("customer move uk:bob --home br-1 --wait").requireSuccess();
            assertThat(runCommand("get uk:bob key --region us-1")
                            .requireSuccess()
                            .stdout())
                    .startsWith("value");
        }
        checkTransferExample(earlierService, refunded);
        CLUSTER.runLocal("kill", "uk-2");
        runCommand("put eu:ada key after-region-loss").requireSuccess();
    }

    /** {@code earlierService} was created before jurisdiction uk, and has refunded {@code refunded}. */
    private static void checkTransferExample(TransferService earlierService, Transfer refunded)
            throws InterruptedException, IOException {
        runCommand("customer create " + refunded.payee()).requireSuccess();
        runCommand("customer move " + refunded.payee() + " --home uk-1 --wait").requireSuccess();
        CLUSTER.refreshStatus();
        List<DomicileClient> clients = openClients("eu-1", "us-1", "br-1", "uk-1");
        try {
            TransferService service = new TransferService(new CustomerRouter(clients, TRANSFER_TIMEOUT));
            boolean isRefundedTransferCredited = service.runTransfer(refunded);
            Transfer credited = new Transfer("2", refunded.payer(), refunded.payee(), 1);
            assertThat(service.creditPayee(credited)).isTrue();
            runCommand("customer move " + refunded.payee() + " --home us-1 --wait")
                    .requireSuccess();

            Throwable relayError = catchThrowable(earlierService::relayOutboxes);

            SoftAssertions.assertSoftly(softly -> {
                softly.assertThat(isRefundedTransferCredited).isFalse();
                softly.assertThat(relayError).hasMessageContaining("no client for jurisdiction uk");
            });
            assertThat(service.runTransfer(credited)).isTrue();
            assertThat(runCommand("get " + refunded.payer() + " balance").stdout())
                    .startsWith("999");
        } finally {
            clients.forEach(DomicileClient::close);
        }
    }

    private static List<DomicileClient> openClients(String... regions) {
        return Stream.of(regions).map(CLUSTER::openClient).toList();
    }

    private static CommandResult addJurisdiction(Path file) {
        return CLUSTER.runCommand("jurisdiction", "add", "--topology", file.toString());
    }

    private static CommandResult runCommand(String command) {
        return CLUSTER.runCommand(command.split(" "));
    }
}
