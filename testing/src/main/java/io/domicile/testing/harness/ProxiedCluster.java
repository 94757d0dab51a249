package io.domicile.testing.harness;

import io.domicile.cli.console.DirectoryLock;
import io.domicile.cli.deploy.BackupInstaller;
import io.domicile.cli.deploy.NodeInstaller;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.LocalOptions;
import io.domicile.cli.local.LocalStatus;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.backup.AgentFiles;
import io.domicile.transport.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A local cluster that logs at the most verbose level, and whose topology addresses all belong to a proxy. */
final class ProxiedCluster implements AutoCloseable {
    /** The minimum with which the shards of a node share a log. */
    private static final int SHARDS_PER_NODE = 2;

    /** Short enough that ordinary faults sometimes start a replacement too. */
    private static final int DEAD_NODE_DELAY_SECONDS = 8;

    /** Short enough that the agents drop history during a run. */
    private static final Duration BACKUP_RETENTION = Duration.ofMinutes(1);

    /** Relative to a node's directory. */
    private static final Path LOG_FILE = Path.of("server.log");

    private final LocalCluster processes;
    private final TrafficChecker trafficChecker;
    private final FaultProxy proxy;

    private ProxiedCluster(LocalCluster processes, TrafficChecker trafficChecker) {
        this.processes = processes;
        this.trafficChecker = trafficChecker;
        proxy = new FaultProxy(trafficChecker);
    }

    /** Writes the cluster's files and binds the proxy. No node runs yet. */
    static ProxiedCluster create(Path root, int nodesPerRegion, TrafficChecker checker, Consumer<String> progress)
            throws IOException {
        ProxiedCluster cluster = new ProxiedCluster(
                LocalCluster.create(
                        root, LocalOptions.createOnFreePorts(nodesPerRegion, true), SHARDS_PER_NODE, progress),
                checker);
        ClusterDirectory directory = cluster.processes.getDirectory();
        for (Topology.Location location : directory.topology().listRegions()) {
            cluster.addUserCredentials(directory, location.getRegion().name());
        }
        List<Topology.Node> nodes = directory.topology().listNodes();
        for (Topology.Node node : nodes) {
            cluster.routeNode(directory.getConfigFile(node), node);
        }
        return cluster;
    }

    LocalCluster getProcesses() {
        return processes;
    }

    FaultProxy getProxy() {
        return proxy;
    }

    Topology getTopology() {
        return processes.getDirectory().topology();
    }

    /** Lists a new node in the catalog and writes its files, as {@code node add} does. It does not start the node. */
    LocalStatus.Node installNode(String region) throws IOException {
        ClusterDirectory directory = processes.getDirectory();
        List<Topology.Node> siblings =
                directory.locateRegion(region).getRegion().nodes();
        NodeConfig sibling = NodeConfig.read(directory.getConfigFile(siblings.getFirst()));
        int port = reservePorts();
        NodeAddress address = new NodeAddress(
                region + "-" + siblings.size(), siblings.getFirst().host(), port, port + 1, port + 2);
        Topology.Node node = new NodeInstaller(directory, sibling.memoryMib(), LOG_FILE).addNode(region, _ -> address);
        routeNode(directory.getConfigFile(node), node);
        return processes.getStatus().nodes().stream()
                .filter(each -> each.name().equals(node.name()))
                .findFirst()
                .orElseThrow();
    }

    /** Runs {@code region replace}, and routes the nodes and users of {@code newRegion}. It starts no node. */
    void installRegion(String oldRegion, String newRegion, int nodeCount) throws IOException, InterruptedException {
        ClusterDirectory oldDirectory = processes.getDirectory();
        Topology.Node oldNode =
                oldDirectory.locateRegion(oldRegion).getRegion().nodes().getFirst();
        int memoryMib = NodeConfig.read(oldDirectory.getConfigFile(oldNode)).memoryMib();
        List<String> arguments =
                new ArrayList<>(List.of("region", "replace", oldRegion, newRegion, "--memory-mib=" + memoryMib));
        for (int index = 0; index < nodeCount; index++) {
            arguments.add("--node=%s-%d=%s:%d".formatted(newRegion, index, oldNode.host(), reservePorts()));
        }
        new CommandRunner(oldDirectory.root()).runUntilSuccess(arguments.toArray(String[]::new));
        ClusterDirectory directory = processes.getDirectory();
        addUserCredentials(directory, newRegion);
        for (Topology.Node node : directory.locateRegion(newRegion).getRegion().nodes()) {
            if (node.state() != Topology.NodeState.REMOVED) {
                routeNode(directory.getConfigFile(node), node);
            }
        }
    }

    /** Adds a backup agent in {@code region}, as {@code backup add} does, and starts it. Its own port has no proxy. */
    LocalStatus.Backup startAgent(String region) throws IOException {
        ClusterDirectory directory = processes.getDirectory();
        Topology.Node node = directory.locateRegion(region).getRegion().nodes().getFirst();
        String name = region + "-backup";
        new BackupInstaller(
                        directory,
                        NodeConfig.read(directory.getConfigFile(node)).memoryMib(),
                        LOG_FILE)
                .addBackup(name, region, node.host(), reservePorts(), BACKUP_RETENTION);
        AgentFiles files = directory.getAgentFiles(name);
        addCredentials(new CredentialFiles(files.getCaFile(), files.getCertFile(), files.getKeyFile()));
        processes.restart(name);
        return processes.getStatus().backups().stream()
                .filter(agent -> agent.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Lets the holder of {@code files} connect through the proxy. */
    void addCredentials(CredentialFiles files) throws IOException {
        proxy.addCredentials(Credentials.load(files.ca(), files.cert(), files.key()));
    }

    /** Sends SIGSTOP, runs {@code task}, and sends SIGCONT. */
    void runWhilePaused(String node, FaultStep task) throws IOException, InterruptedException {
        trafficChecker.recordPause(node);
        processes.pause(node);
        task.run();
        processes.resume(node);
        trafficChecker.recordResume(node);
    }

    /** Halts the JVM while it holds the launcher's lock, so that no injector starts a node after the kill. */
    void killNodesAndHalt() {
        try {
            DirectoryLock.runExclusively(processes.getDirectory().root(), () -> {
                processes.killAll();
                Runtime.getRuntime().halt(1);
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        processes.killAll();
        proxy.close();
    }

    private void addUserCredentials(ClusterDirectory directory, String region) throws IOException {
        for (Role role : List.of(Role.APP, Role.ADMIN)) {
            addCredentials(directory.getCredentialFiles(region, role));
        }
    }

    /** Moves the node to ports of its own, and binds its topology ports in the proxy. */
    private void routeNode(Path configFile, Topology.Node node) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        Credentials credentials = Credentials.load(config.caFile(), config.certFile(), config.keyFile());
        proxy.addCredentials(credentials);
        int port = reservePorts();
        proxy.addRoute(credentials.identity(), node.port(), port, false);
        proxy.addRoute(credentials.identity(), node.borderPort(), port + 1, false);
        proxy.addRoute(credentials.identity(), node.httpPort(), port + 2, true);
        overrideConfig(config, new NodeConfig.AddressOverride(null, port, port + 1, port + 2))
                .write(configFile);
    }

    /** Returns the first of a node's consecutive ports. */
    private static int reservePorts() {
        return LocalOptions.createOnFreePorts(1, true).basePort();
    }

    private static NodeConfig overrideConfig(NodeConfig config, NodeConfig.AddressOverride listen) {
        return new NodeConfig(
                config.formatVersion(),
                config.node(),
                config.topologyFile(),
                config.clusterSecretFile(),
                config.dataDirectory(),
                LOG_FILE,
                NodeConfig.LOG_LEVELS.getLast(),
                config.caFile(),
                config.certFile(),
                config.keyFile(),
                config.foreignCaFiles(),
                config.memoryMib(),
                listen,
                config.dialOverrides(),
                DEAD_NODE_DELAY_SECONDS,
                config.auditDirectory(),
                null,
                config.walDirectory(),
                config.cpus());
    }
}
