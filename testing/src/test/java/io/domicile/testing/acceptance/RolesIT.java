package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.connection.Router;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.client.CustomerQuery;
import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the command line with a copy of the cluster directory that has the credentials of one role. */
class RolesIT {
    private static final String SECRET = "roles-secret";

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    @Test
    void operatorRunsTheClusterWithoutContents() throws IOException {
        String customerId = createCustomer("eu:roles-operator");
        copyCredentials("operator");

        for (String command : List.of(
                "status",
                "node list",
                "node check-restart eu-1-0 --wait",
                "disk list",
                "history",
                "cert list-revoked",
                "customer list --region eu-1",
                "transaction check --since 2020-01-01T00:00:00Z",
                "customer show " + customerId,
                "customer rehome " + customerId + " --home eu-2",
                "customer move " + customerId + " --home us-1 --wait",
                "move list")) {
            assertThat(runCommand(command).requireSuccess().stdout())
                    .as(command)
                    .doesNotContain(SECRET);
        }
        assertThat(runCommand("customer list --region us-1").requireSuccess().stdout())
                .isNotEmpty()
                .doesNotContain(customerId);
        for (String command : List.of("get %s key", "scan %s", "put %s key 1", "export %s", "customer changes %s")) {
            assertDenied(command.formatted(customerId) + " --region us-1");
        }
        assertDenied("export --all --region us-1");
        runCommand("customer erase " + customerId + " --wait").requireSuccess();
    }

    @Test
    void operatorChangesNoBackupAgent() throws IOException {
        copyCredentials("operator");
        ClusterDirectory operatorDirectory = ClusterDirectory.open(directory);
        Topology.Backup backup = new Topology.Backup("vault", "eu-1", "127.0.0.1", 1, "0123456789abcdef", 60, false);

        try (Router router = Router.connectDirectory(operatorDirectory, null, Role.ADMIN, UnaryOperator.identity())) {
            for (AdminRequest request :
                    List.of(new AdminRequest.RemoveBackup("vault"), new AdminRequest.AddBackup(backup))) {
                assertThatThrownBy(() -> router.getAdminClient("eu").executeRequest(request, Topology.class))
                        .hasFieldOrPropertyWithValue("code", "permission_denied");
            }
        }
    }

    @Test
    void commandSelectsSufficientRoleOfDirectory() throws IOException {
        String customerId = createCustomer("br:roles-feed");
        copyCredentials("operator");
        copyCredentials("feed");

        assertThat(runCommand("export --all --region br-1").stdout()).contains(customerId, SECRET);
        runCommand("node list").requireSuccess();

        copyCredentials("admin");
        runCommand("put " + customerId + " key 1").requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"app", "monitor"})
    void statusNamesInsufficientRoleOfDirectory(String role) throws IOException {
        copyCredentials(role);

        assertDenied("status");
    }

    @Test
    void digestListingOmitsIdsForAdmin() {
        createCustomer("br:roles-digest");

        try (DomicileClient client = CLUSTER.openClient("br-1", "admin")) {
            assertThat(OperatorCalls.listDigests(client, CustomerQuery.DEFAULT).customers())
                    .isNotEmpty()
                    .allMatch(entry -> entry.id().isEmpty());
        }
    }

    @Test
    void readerChangesNothing() throws IOException {
        String customerId = createCustomer("eu:roles-reader");
        copyCredentials("reader");

        for (String command : List.of("get %s key", "scan %s", "export %s")) {
            assertThat(runCommand(command.formatted(customerId))
                            .requireSuccess()
                            .stdout())
                    .contains(SECRET);
        }
        for (String command : List.of(
                "put %s key 1",
                "delete %s key",
                "customer create %s-2",
                "customer rehome %s --home eu-2",
                "customer erase %s",
                "node list")) {
            assertDenied(command.formatted(customerId));
        }
    }

    private static String createCustomer(String customerId) {
        CLUSTER.runCommand("customer", "create", customerId).requireSuccess();
        CLUSTER.runCommand("put", customerId, "key", SECRET).requireSuccess();
        return customerId;
    }

    private void copyCredentials(String role) throws IOException {
        Files.copy(
                CLUSTER.getDirectory().resolve("cluster.json"),
                directory.resolve("cluster.json"),
                StandardCopyOption.REPLACE_EXISTING);
        for (String region : (Iterable<String>) CLUSTER.readStatus().required("credentials")::fieldNames) {
            Path target =
                    Files.createDirectories(directory.resolve("credentials").resolve(region));
            for (String field : List.of("ca", "cert", "key")) {
                Path file = CLUSTER.getCredentialFile(region, role, field);
                Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private void assertDenied(String command) {
        CommandResult result = runCommand(command);
        assertThat(result.exitCode()).as(command).isNotZero();
        assertThat(result.stdout() + result.stderr())
                .as(command)
                .contains("permission_denied")
                .doesNotContain(SECRET);
    }

    private CommandResult runCommand(String command) {
        return CommandResult.runInProcess(Stream.concat(Stream.of(command.split(" ")), Stream.of("--dir=" + directory))
                .toArray(String[]::new));
    }
}
