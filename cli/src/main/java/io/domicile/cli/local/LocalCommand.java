package io.domicile.cli.local;

import static java.util.Objects.requireNonNullElse;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.RetentionConverter;
import io.domicile.cli.console.Table;
import io.domicile.cli.deploy.DirectoryOption;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.protocol.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code local} commands. */
@Command(name = "local", description = "Run a nine-region cluster on this machine, and inject faults into it.")
public final class LocalCommand {
    private final Console console;

    private record TargetResult(List<LocalStatus.Node> nodes) {}

    static final class TargetOptions extends DirectoryOption {
        @Parameters(paramLabel = "TARGET", description = "A node, region or jurisdiction: eu-1-0, eu-1 or eu.")
        String target;
    }

    static final class StartOptions extends DirectoryOption {
        @Option(names = "--nodes-per-region", paramLabel = "N", description = "Default: 1.")
        @Nullable
        Integer nodesPerRegion;

        @Option(
                names = "--jurisdictions",
                paramLabel = "NAME=N",
                split = ",",
                description = "Only these, each with N nodes per region, such as eu=1 or eu=2,us=2,br=1.")
        @Nullable
        Map<String, Integer> jurisdictions;

        @Option(names = "--shards", paramLabel = "N", description = "Per node. Default: one per two of its CPUs.")
        @Nullable
        Integer shardCount;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "The first of three consecutive ports per node. Default: 7100.")
        @Nullable
        Integer basePort;

        @Option(names = "--no-delay", description = "Do not emulate the round trips between regions.")
        boolean noDelay;

        @Option(
                names = "--pin-cpus",
                description = "Give each shard a CPU of its own. Use it only on CPUs that nothing else uses.")
        boolean pinCpus;

        LocalOptions applyTo(LocalOptions defaults) {
            CommandException.requireArgument(
                    nodesPerRegion == null || jurisdictions == null,
                    "--nodes-per-region cannot be combined with --jurisdictions");
            return new LocalOptions(
                    requireNonNullElse(nodesPerRegion, defaults.nodesPerRegion()),
                    requireNonNullElse(basePort, defaults.basePort()),
                    defaults.emulateDelays() && !noDelay,
                    nodesPerRegion == null && jurisdictions == null ? defaults.jurisdictions() : jurisdictions,
                    pinCpus ? Boolean.TRUE : defaults.pinCpus());
        }
    }

    public LocalCommand(Console console) {
        this.console = console;
    }

    @Command(
            name = "start",
            description = "Create or reopen a cluster, and return once it serves. The nodes keep running.",
            footer = {"", LocalSettings.JAVA_OPTIONS_VARIABLE + " holds additional JVM options for the nodes."})
    void startCluster(@Mixin StartOptions options) throws IOException {
        LocalCluster cluster = LocalCluster.exists(options.root) ? openCluster(options) : createCluster(options);
        LocalOptions fixed = cluster.getOptions();
        int shardCount = cluster.getDirectory().topology().shardCount();
        CommandException.requireArgument(
                options.applyTo(fixed).equals(fixed)
                        && requireNonNullElse(options.shardCount, shardCount) == shardCount,
                "the cluster in %s keeps the options it was created with: %s --shards %d --base-port %d%s%s"
                        .formatted(
                                options.root,
                                formatSizeOption(fixed),
                                shardCount,
                                fixed.basePort(),
                                fixed.emulateDelays() ? "" : " --no-delay",
                                fixed.pinsCpus() ? " --pin-cpus" : ""));
        cluster.start();
        LocalStatus status = cluster.getStatus();
        console.printResult(status, () -> formatNodes(status.nodes()) + "\n\n" + formatExamples(cluster, status));
    }

    @Command(name = "status", description = "Show the processes, addresses and credentials. Works with nodes down.")
    void showStatus(@Mixin DirectoryOption options) {
        printStatus(openCluster(options));
    }

    @Command(name = "stop", description = "Stop all nodes and keep their data.")
    void stopCluster(@Mixin DirectoryOption options) {
        LocalCluster cluster = openCluster(options);
        cluster.stop();
        printStatus(cluster);
    }

    @Command(
            name = "add-node",
            description = "Add a node to a region, and return once it listens. Replicas then move to it.")
    void addNode(
            @Parameters(paramLabel = "REGION", description = "Such as eu-1.") String region,
            @Mixin DirectoryOption options)
            throws IOException {
        printTarget(options, openCluster(options).addNode(region));
    }

    @Command(name = "add-backup", description = "Enable a jurisdiction's feed, and start a backup agent in it.")
    void addBackup(
            @Parameters(paramLabel = "JURISDICTION", description = "Such as eu.") String jurisdiction,
            @Option(
                            names = "--retention",
                            paramLabel = "DURATION",
                            defaultValue = "7d",
                            converter = RetentionConverter.class,
                            description = "How far back a new agent can restore. Default: 7d.")
                    Duration retention,
            @Mixin DirectoryOption options)
            throws IOException {
        LocalStatus.Backup agent = openCluster(options).addBackup(jurisdiction, retention);
        console.printResult(agent, () -> formatBackups(List.of(agent)));
    }

    @Command(name = "kill", description = "Crash nodes with SIGKILL.")
    void killTarget(@Mixin TargetOptions options) {
        openCluster(options).kill(options.target);
        printTarget(options, options.target);
    }

    @Command(name = "pause", description = "Freeze nodes with SIGSTOP. Their connections go silent.")
    void pauseTarget(@Mixin TargetOptions options) {
        openCluster(options).pause(options.target);
        printTarget(options, options.target);
    }

    @Command(name = "resume", description = "Continue paused nodes.")
    void resumeTarget(@Mixin TargetOptions options) {
        openCluster(options).resume(options.target);
        printTarget(options, options.target);
    }

    @Command(name = "restart", description = "Stop running nodes gracefully, start them, and return once they listen.")
    void restartTarget(@Mixin TargetOptions options) throws IOException {
        openCluster(options).restart(options.target);
        printTarget(options, options.target);
    }

    @Command(
            name = "wipe",
            description = "Kill nodes, destroy their data and retire their disks. After 'restart' they rebuild from"
                    + " both other regions.")
    void wipeTarget(@Mixin TargetOptions options) throws IOException {
        openCluster(options).wipe(options.target);
        printTarget(options, options.target);
    }

    private static String formatSizeOption(LocalOptions options) {
        return options.jurisdictions() == null
                ? "--nodes-per-region " + options.nodesPerRegion()
                : options.getRegionSizes().entrySet().stream()
                        .map(Object::toString)
                        .collect(Collectors.joining(",", "--jurisdictions ", ""));
    }

    private LocalCluster createCluster(StartOptions options) throws IOException {
        LocalOptions layout = options.applyTo(LocalOptions.DEFAULT);
        return options.shardCount == null
                ? LocalCluster.create(options.root, layout, console::printProgress)
                : LocalCluster.create(options.root, layout, options.shardCount, console::printProgress);
    }

    private LocalCluster openCluster(DirectoryOption options) {
        return LocalCluster.open(options.root, console::printProgress);
    }

    private void printStatus(LocalCluster cluster) {
        LocalStatus status = cluster.getStatus();
        console.printResult(
                status,
                () -> formatNodes(status.nodes())
                        + (status.backups().isEmpty() ? "" : "\n\n" + formatBackups(status.backups())));
    }

    private void printTarget(DirectoryOption options, String target) {
        LocalCluster cluster = openCluster(options);
        List<LocalStatus.Backup> agents = cluster.getStatus().backups().stream()
                .filter(agent -> agent.name().equals(target))
                .toList();
        if (!agents.isEmpty()) {
            console.printResult(Map.of("backups", agents), () -> formatBackups(agents));
            return;
        }
        List<String> names = cluster.listNodeNames(target);
        List<LocalStatus.Node> nodes = cluster.getStatus().nodes().stream()
                .filter(node -> names.contains(node.name()))
                .toList();
        console.printResult(new TargetResult(nodes), () -> formatNodes(nodes));
    }

    private static Table formatBackups(List<LocalStatus.Backup> agents) {
        Table table = new Table("BACKUP", "REGION", "STATE", "PID", "DIRECTORY");
        agents.forEach(agent -> table.addRow(
                agent.name(), agent.region(), agent.state(), Objects.toString(agent.pid(), "-"), agent.directory()));
        return table;
    }

    private static Table formatNodes(List<LocalStatus.Node> nodes) {
        Table table = new Table("NODE", "REGION", "STATE", "PID", "REPLICAS", "ENDPOINT", "HTTP");
        for (LocalStatus.Node node : nodes) {
            table.addRow(
                    node.name(),
                    node.region(),
                    node.state(),
                    Objects.toString(node.pid(), "-"),
                    node.replicaCount(),
                    node.endpoint(),
                    node.httpUrl());
        }
        return table;
    }

    private static String formatExamples(LocalCluster cluster, LocalStatus status) {
        LocalStatus.Node node = status.nodes().getFirst();
        CredentialFiles files = cluster.getDirectory().getCredentialFiles(node.region(), Role.APP);
        return """
                The cluster is serving. Create a customer, pay in 500 and read the balance:

                  api() { curl -sS -w '\\n' --cacert %s --cert %s --key %s "$@"; }
                  C=%s/v1/customers/%s:alice
                  api -X PUT $C -d '{"home": "%s"}'
                  api $C/transactions -H 'Idempotency-Key: "payment-1"' \\
                    -d '{"operations": [{"op": "add", "key": "balance", "amount": 500}]}'
                  api $C/records/balance

                Watch it in a browser: bin/domicile console --dir %s
                Stop it with: bin/domicile local stop --dir %s
                """.formatted(
                        quoteForShell(files.ca()),
                        quoteForShell(files.cert()),
                        quoteForShell(files.key()),
                        node.httpUrl(),
                        node.jurisdiction(),
                        node.region(),
                        quoteForShell(status.directory()),
                        quoteForShell(status.directory()));
    }

    private static String quoteForShell(Path path) {
        String text = path.toString();
        return text.matches("[A-Za-z0-9/._-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }
}
