package io.domicile.cli.audit;

import io.domicile.cli.console.CheckedOptions;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.server.NodeConfig;
import io.domicile.server.backup.AgentFiles;
import io.domicile.storage.directory.DiskPaths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The {@code audit} command. */
@Command(name = "audit", description = "Scan the raw bytes of stopped nodes for data that may not be there.")
public final class AuditCommand implements Callable<Integer>, CheckedOptions {
    private final Console console;

    @Option(names = "--config", paramLabel = "FILE", description = "The node.json or backup.json of what to audit.")
    private @Nullable Path configFile;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "With --config: a data directory other than the configured one, such as a mounted snapshot.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--wal-dir",
            paramLabel = "DIR",
            description = "With --data-dir: the copy of the node's wal_directory.")
    private @Nullable Path walDirectory;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = "${env:DOMICILE_DIR}",
            description =
                    "Without --config: a local cluster, all of whose nodes and backup agents are audited. [DOMICILE_DIR]")
    private @Nullable Path root;

    public AuditCommand(Console console) {
        this.console = console;
    }

    @Override
    public Optional<String> findConflict(ParseResult arguments) {
        return configFile != null && arguments.hasMatchedOption("--dir")
                ? Optional.of("--config cannot be combined with --dir; --data-dir names another data directory")
                : Optional.empty();
    }

    @Override
    public Integer call() throws IOException {
        List<AuditReport.NodeReport> nodes = new ArrayList<>();
        for (Path file : listConfigFiles()) {
            if (file.endsWith(AgentFiles.CONFIG_FILE)) {
                AgentFiles files = AgentFiles.forConfigFile(file);
                nodes.add(BackupAudit.auditRepository(
                        files, Objects.requireNonNullElse(dataDirectory, files.findDataDirectory())));
                continue;
            }
            NodeConfig config = NodeConfig.read(file);
            CommandException.requireArgument(
                    (walDirectory != null) == (dataDirectory != null && config.walDirectory() != null),
                    "--wal-dir must be given with --data-dir for a node that has a wal_directory, and only then");
            if (!console.isJson()) {
                console.printProgress("scanning node " + config.node());
            }
            nodes.add(NodeAudit.auditDirectory(
                    config,
                    new DiskPaths(
                            Objects.requireNonNullElse(dataDirectory, config.dataDirectory()),
                            walDirectory != null ? walDirectory : config.walDirectory())));
        }
        AuditReport report = AuditReport.summarize(nodes);
        console.printResult(report, report::renderText);
        if (!report.passed()) {
            throw new CommandException(
                    CommandException.CHECK_FAILED,
                    "the audit did not pass (finding_count %d)".formatted(report.findingCount()));
        }
        return ExitCode.OK;
    }

    private List<Path> listConfigFiles() {
        if (configFile != null) {
            return List.of(configFile);
        }
        CommandException.requireArgument(
                dataDirectory == null, "--data-dir needs --config, which says whose it should be");
        if (root == null) {
            throw CommandException.createInvalidArgument("name what to audit, with --config FILE or --dir DIR");
        }
        ClusterDirectory cluster = ClusterDirectory.open(root);
        Stream<Path> agentFiles = cluster.topology().jurisdictions().stream()
                .flatMap(map -> map.listActiveBackups().stream())
                .map(backup -> cluster.getAgentFiles(backup.name()).getConfigFile());
        return Stream.concat(cluster.topology().listNodes().stream().map(cluster::getConfigFile), agentFiles)
                .toList();
    }
}
