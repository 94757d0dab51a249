package io.domicile.cli.backup;

import io.domicile.cli.connection.AcknowledgedTime;
import io.domicile.cli.connection.AdminClient;
import io.domicile.cli.connection.AgentOption;
import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.ConfirmationOption;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.RetentionConverter;
import io.domicile.cli.deploy.BackupInstaller;
import io.domicile.cli.deploy.DirectoryOption;
import io.domicile.cli.deploy.VolumeCheck;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.operator.StatusCommand;
import io.domicile.cli.transfer.BackupExporter;
import io.domicile.cli.transfer.BackupRestorer;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.BackupVerification;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.BackupHealth;
import io.domicile.server.backup.AgentFiles;
import io.domicile.server.backup.BackupAgent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code backup} commands. */
@Command(name = "backup", description = "Run backup agents, and restore from them.")
public final class BackupCommand {
    private final Console console;

    private record AddedAgent(String name, String region, long retentionSeconds, Path directory, Path config) {}

    private record RestorePoint(String jurisdiction, String agent, String restorePoint) {}

    private record Verification(String agent, long byteCount, long damagedCustomerCount) {}

    static final class AddOptions extends DirectoryOption {
        @Parameters(paramLabel = "NAME", description = "A name that no node or agent has ever had.")
        String name;

        @Option(names = "--region", required = true, paramLabel = "REGION", description = "Where the agent runs.")
        String region;

        @Option(names = "--host", paramLabel = "HOST", description = "Where operators reach it. Default: NAME.")
        @Nullable
        String host;

        @Option(names = "--port", paramLabel = "PORT", defaultValue = "7190", description = "Default: 7190.")
        int port;

        @Option(
                names = "--retention",
                paramLabel = "DURATION",
                defaultValue = "7d",
                converter = RetentionConverter.class,
                description = "How far back it can restore. Default: 7d.")
        Duration retention;

        @Option(
                names = "--memory-mib",
                paramLabel = "MIB",
                defaultValue = "4096",
                description = "For its index and caches. Default: 4096.")
        int memoryMib;
    }

    public BackupCommand(Console console) {
        this.console = console;
    }

    @Command(
            name = "add",
            description = "Register an agent, enable the feed, and write the agent's directory.",
            footer = {
                "",
                "From now on, every move and erasure of the jurisdiction is done only once the agent has confirmed it."
            })
    void addAgent(@Mixin AddOptions options) throws IOException {
        ClusterDirectory directory = ClusterDirectory.open(options.root);
        Topology.Backup backup = new BackupInstaller(directory, options.memoryMib, null)
                .addBackup(
                        options.name,
                        options.region,
                        Objects.requireNonNullElse(
                                options.host, ClusterDirectory.isLocal(directory.root()) ? "127.0.0.1" : options.name),
                        options.port,
                        options.retention);
        AgentFiles files = directory.getAgentFiles(backup.name());
        console.printResult(
                new AddedAgent(
                        backup.name(),
                        backup.region(),
                        backup.retentionSeconds(),
                        files.directory(),
                        files.getConfigFile()),
                () ->
                        "Move %s to %s in region %s, keep copies of its backup.pem and ca.pem here, and run there: domicile backup run --config DIRECTORY/%s"
                                .formatted(files.directory(), backup.host(), backup.region(), AgentFiles.CONFIG_FILE));
    }

    @Command(name = "run", description = "Run an agent in the foreground.")
    void runAgent(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The agent's backup.json.")
                    Path configFile)
            throws IOException, InterruptedException {
        AgentFiles files = AgentFiles.forConfigFile(configFile);
        if (!Files.exists(files.findStoreDirectory(0))) {
            VolumeCheck.requireErasableVolume(configFile, files.findDataDirectory(), files.getTopologyFile());
        }
        BackupAgent.runAgent(files);
    }

    @Command(
            name = "remove",
            description = "Attest that a stopped agent's repository is destroyed, so that no erasure waits for it.")
    void removeAgent(
            @Parameters(paramLabel = "NAME", description = "The agent.") String name,
            @Mixin ConfirmationOption confirmation,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (Router router = connection.connect(Role.ADMIN)) {
            AdminClient admin = router.listSelectedJurisdictions().stream()
                    .filter(jurisdiction -> hasAgent(router, jurisdiction, name))
                    .map(router::getAdminClient)
                    .findFirst()
                    .orElseThrow(
                            () -> CommandException.createInvalidArgument("no backup agent is named '" + name + "'"));
            confirmation.requireConfirmation("receipts will state that the repository of " + name + " is destroyed");
            connection.saveTopology(admin.executeRequest(new AdminRequest.RemoveBackup(name), Topology.class));
            console.printResult(Map.of("name", name, "retired", true), () -> "Backup agent " + name + " is removed.");
        }
    }

    @Command(name = "list", description = "Show each agent, its lag, and the times that it can restore.")
    void listAgents(@Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            List<BackupHealth> agents = router.listSelectedJurisdictions().stream()
                    .flatMap(name -> router.getAdminClient(name).fetchStatus().backups().stream())
                    .toList();
            console.printResult(
                    Map.of("backups", agents),
                    () -> agents.isEmpty()
                            ? "No backup agents; see 'backup add'."
                            : StatusCommand.formatBackups(agents));
        }
    }

    @Command(
            name = "create",
            description = "Print a restore point once the backup has every write that was acknowledged before.")
    void createRestorePoint(
            @Mixin AgentOption agent,
            @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "600", description = "Default: 600.")
                    int timeoutSeconds,
            @Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN);
                BackupClient backup = BackupClient.connectAgent(
                        router, selectJurisdiction(router), agent.name, BackupClient.coversTime(null))) {
            String jurisdiction = selectJurisdiction(router);
            long time = AcknowledgedTime.fetchTime(router.getClient(jurisdiction));
            BackupReport report = backup.waitForTime(time, Duration.ofSeconds(timeoutSeconds), console::printProgress);
            if (report.getRestorePoint() < time) {
                throw new CommandException(
                        CommandException.UNAVAILABLE,
                        "timed out after " + timeoutSeconds + " s: " + backup.describeDelay(report));
            }
            String restorePoint = HybridTimes.formatTime(report.getRestorePoint());
            console.printResult(new RestorePoint(jurisdiction, backup.getName(), restorePoint), () -> restorePoint);
        }
    }

    @Command(name = "verify", description = "Make an agent read its whole repository and check every checksum.")
    void verifyRepository(@Mixin AgentOption agent, @Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN);
                BackupClient backup =
                        BackupClient.connectAgent(router, selectJurisdiction(router), agent.name, _ -> true)) {
            List<BackupVerification> shards = backup.verifyRepository();
            Verification result = new Verification(
                    backup.getName(),
                    shards.stream().mapToLong(BackupVerification::getByteCount).sum(),
                    shards.stream()
                            .mapToLong(BackupVerification::getDamagedCustomerCount)
                            .sum());
            console.printResult(
                    result,
                    () -> "Read %d MiB of %s: %d damaged customers."
                            .formatted(result.byteCount() >> 20, result.agent(), result.damagedCustomerCount()));
            if (result.damagedCustomerCount() > 0) {
                throw new CommandException(
                        CommandException.CHECK_FAILED,
                        "the earlier history of " + result.damagedCustomerCount()
                                + " customers is lost, and the agent takes new snapshots of them; check its disk");
            }
        }
    }

    @Command(
            name = "export",
            description = "Write customers' records as they were at a time, in the format of 'import'.")
    void exportCustomers(@Mixin BackupExporter exporter, @Mixin ConnectionOptions connection) throws IOException {
        exporter.exportCustomers(console, connection);
    }

    @Command(
            name = "restore",
            description = "Return customers to their records of an earlier time, after a preview.",
            footer = {
                "",
                "It refuses to undo a part of a transaction across customers, so name all its customers.",
                "A customer who was created after --at is restored to no records."
            })
    void restoreCustomers(@Mixin BackupRestorer restorer, @Mixin ConnectionOptions connection) throws IOException {
        restorer.restoreCustomers(console, connection);
    }

    @Command(
            name = "seed",
            description = "Fill a stopped node's empty data directory from a backup, for 'region recover'.",
            footer = {"", "It uses the node's own certificate, and can be repeated after an interruption."})
    void seedNode(@Mixin SeedCommand command) throws IOException {
        command.seedNode(console);
    }

    private static boolean hasAgent(Router router, String jurisdiction, String name) {
        Predicate<Topology> listsAgent = topology -> topology.findJurisdiction(jurisdiction)
                .flatMap(map -> map.findBackup(name))
                .isPresent();
        return listsAgent.test(router.getTopology())
                || (router.listSelectedJurisdictions().size() == 1
                        && listsAgent.test(router.getClient(jurisdiction).getTopology()));
    }

    private static String selectJurisdiction(Router router) {
        List<String> names = router.listSelectedJurisdictions();
        CommandException.requireArgument(
                names.size() == 1, "each jurisdiction has its own backups, so select one with --region");
        return names.getFirst();
    }
}
