package io.domicile.cli.local;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.DirectoryLock;
import io.domicile.cli.console.Polling;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.cli.deploy.ClusterProvisioner;
import io.domicile.cli.deploy.FirstStart;
import io.domicile.cli.deploy.JurisdictionInstaller;
import io.domicile.cli.deploy.NodeInstaller;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.JurisdictionHealth;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A cluster of detached processes on loopback. All state is in its directory, so any number of instances and processes
 * may control the same cluster. A {@code target} is the name of a node, a region or a jurisdiction, or for a kill or a restart that of a backup agent. Expected failures
 * are {@link CommandException}s.
 */
public final class LocalCluster {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    /** Longer, because each poll takes CPU time from the starting nodes. */
    private static final Duration START_POLL_INTERVAL = Duration.ofMillis(200);

    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(60);

    private final Path root;
    private final LocalSettings settings;
    private final Consumer<String> progress;

    private LocalCluster(ClusterDirectory directory, LocalSettings settings, Consumer<String> progress) {
        this.root = directory.root();
        this.settings = settings;
        this.progress = progress;
    }

    /** Creates a cluster with the default number of shards per node. */
    public static LocalCluster create(Path root, LocalOptions options, Consumer<String> progress) throws IOException {
        int cpuCount = Runtime.getRuntime().availableProcessors();
        return create(root, options, LocalTopology.computeDefaultShardCount(options, cpuCount), progress);
    }

    /** Writes the files of a new cluster. Nothing runs yet, so the caller may still edit each {@code node.json}. */
    public static LocalCluster create(Path root, LocalOptions options, int shardCount, Consumer<String> progress)
            throws IOException {
        LocalSettings settings = LocalSettings.detect(options);
        Topology topology = LocalTopology.create(options, shardCount);
        Ports.requireFree(topology.listNodes(), "choose another --base-port");
        ClusterDirectory directory = new ClusterDirectory(root, topology);
        ClusterProvisioner provisioner =
                new ClusterProvisioner(directory, settings.getStoreMemoryMib(), NodeProcess.LOG_FILE);
        if (options.pinsCpus()) {
            List<Topology.Node> nodes = topology.listNodes();
            CpuLayout layout = settings.createCpuLayout(shardCount);
            nodes.forEach(node -> provisioner.reserveCpus(node, layout.getNodeCpus(nodes.indexOf(node))));
            settings = settings.withSharedCpus(layout);
        }
        provisioner.provision(progress);
        for (Topology.Node node : topology.listNodes()) {
            new FirstStart(directory.getConfigFile(node)).prepareDataDirectory(true, false);
        }
        CommandFiles.writeJson(root.resolve(ClusterDirectory.LOCAL_SETTINGS_FILE), settings);
        return new LocalCluster(directory, settings, progress);
    }

    /** Opens an existing cluster, whether its nodes run or not. */
    public static LocalCluster open(Path root, Consumer<String> progress) {
        ClusterDirectory directory = ClusterDirectory.open(root);
        CommandException.requireArgument(
                exists(root), "directory " + root + " holds a cluster that 'local start' did not create");
        return new LocalCluster(
                directory,
                CommandFiles.readJson(root.resolve(ClusterDirectory.LOCAL_SETTINGS_FILE), LocalSettings.class),
                progress);
    }

    public static boolean exists(Path root) {
        return ClusterDirectory.isLocal(root);
    }

    /** Returns the directory with the newest maps that any of its nodes has stored. */
    public ClusterDirectory getDirectory() {
        ClusterDirectory directory = ClusterDirectory.open(root);
        for (NodeProcess node : listProcesses(directory)) {
            directory = node.readStoredTopology().map(directory::withTopology).orElse(directory);
        }
        return directory;
    }

    public LocalOptions getOptions() {
        return settings.options();
    }

    /** Returns the number of cores that the nodes and this process may use together. */
    public int countCoresWithCaller() throws IOException {
        return settings.countCoresWith(LocalSettings.detect(settings.options()));
    }

    /** Returns whether the nodes may use none of the CPUs of this process. */
    public boolean isSeparateFromCaller() throws IOException {
        LocalSettings caller = LocalSettings.detect(settings.options());
        return settings.countCoresWith(caller) == settings.cpuCount() + caller.cpuCount();
    }

    /** Opens a client in {@code region}. The caller closes it. */
    public DomicileClient openClient(String region, Role role) {
        return getDirectory().createClientBuilder(region, role).build();
    }

    /** Starts the nodes that are down, resumes the paused ones, and then calls {@link #waitUntilSettled}. */
    public void start() throws IOException {
        List<NodeProcess> nodes = listMembers(listProcesses());
        new ClusterProvisioner(getDirectory(), settings.getStoreMemoryMib(), NodeProcess.LOG_FILE)
                .provisionMissingRoles();
        progress.accept("starting %d nodes in %s".formatted(nodes.size(), root));
        sendSignal(Signal.CONT, nodes);
        launchNodes(nodes);
        getBackups().startAgents(_ -> true);
        waitUntilSettled();
    }

    /**
     * Returns once every replica is caught up and every group has a leader in its home region. It only reports the
     * problems of a serving jurisdiction that need an operator.
     */
    public void waitUntilSettled() {
        List<NodeProcess> nodes = listMembers(listProcesses());
        for (Topology.Jurisdiction jurisdiction : getDirectory().topology().jurisdictions()) {
            try (DomicileClient client = waitForClient(jurisdiction, nodes)) {
                waitForPending("jurisdiction " + jurisdiction.name(), START_TIMEOUT, START_POLL_INTERVAL, () -> {
                    requireAlive(nodes);
                    JurisdictionHealth health = JurisdictionHealth.fetch(client).join();
                    if (health.needsRecovery()) {
                        throw new CommandException(
                                CommandException.UNAVAILABLE,
                                "the nodes run, but two regions of jurisdiction " + jurisdiction.name()
                                        + " may have lost state; see 'region recover'");
                    }
                    if (health.isServingWithLastingProblem()) {
                        progress.accept("jurisdiction %s serves, but: %s"
                                .formatted(jurisdiction.name(), String.join(", ", health.listProblems())));
                        return List.of();
                    }
                    return health.listProblems();
                });
            }
        }
    }

    /** Nodes that share few cores can listen long before they finish a handshake within the client's timeout. */
    private DomicileClient waitForClient(Topology.Jurisdiction jurisdiction, List<NodeProcess> nodes) {
        CompletableFuture<DomicileClient> client = new CompletableFuture<>();
        waitForPending("jurisdiction " + jurisdiction.name(), START_TIMEOUT, START_POLL_INTERVAL, () -> {
            requireAlive(nodes);
            try {
                client.complete(openClient(jurisdiction.regions().getFirst().name(), Role.ADMIN));
                return List.of();
            } catch (DomicileException e) {
                if (!e.isRetryable()) {
                    throw e;
                }
                return List.of(String.valueOf(e.getMessage()));
            }
        });
        return client.join();
    }

    /** Adds a node to {@code region}, and returns its name once it listens. The balancer then gives it replicas. */
    public String addNode(String region) throws IOException {
        ClusterDirectory directory = getDirectory();
        Topology.Node node = new NodeInstaller(directory, settings.getStoreMemoryMib(), NodeProcess.LOG_FILE)
                .addNode(region, topology -> LocalTopology.chooseAddress(topology, region));
        launchNodes(selectNodes(node.name()));
        return node.name();
    }

    /** Starts the jurisdiction's backup agent, which it adds if there is none, and returns it once it listens. */
    public LocalStatus.Backup addBackup(String jurisdiction, Duration retention) throws IOException {
        String name = getBackups().addBackup(jurisdiction, retention);
        getBackups().startAgents(name::equals);
        return getBackups().listStatuses().stream()
                .filter(agent -> agent.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private LocalBackups getBackups() {
        return new LocalBackups(getDirectory(), settings);
    }

    /** Returns an installer whose nodes get the memory and the log file of the others. */
    public JurisdictionInstaller createJurisdictionInstaller() {
        return new JurisdictionInstaller(root, settings.getStoreMemoryMib(), NodeProcess.LOG_FILE);
    }

    /** Stops all nodes and backup agents, paused ones included, and keeps their data. */
    public void stop() {
        getBackups().killAgents(_ -> true);
        stopNodes(listProcesses());
    }

    private void stopNodes(List<NodeProcess> nodes) {
        sendSignal(Signal.TERM, nodes);
        sendSignal(Signal.CONT, nodes);
        if (!Polling.waitUntil(
                SHUTDOWN_TIMEOUT, POLL_INTERVAL, () -> listLiveNodes(nodes).isEmpty())) {
            progress.accept("killing the nodes that did not stop within %d s: %s"
                    .formatted(SHUTDOWN_TIMEOUT.toSeconds(), listLiveNodes(nodes)));
            killNodes(nodes);
        }
    }

    /** Sends SIGKILL to all nodes, and returns once they have exited. */
    public void killAll() {
        getBackups().killAgents(_ -> true);
        killNodes(listProcesses());
    }

    /** Sends SIGKILL, and returns once the processes have exited. */
    public void kill(String target) {
        getBackups().killAgents(target::equals);
        killNodes(getBackups().hasAgent(target) ? List.of() : selectNodes(target));
    }

    /** Sends SIGSTOP. Connections stay open and go silent. */
    public void pause(String target) {
        List<NodeProcess> selected = selectLiveNodes(target);
        sendSignal(Signal.STOP, selected);
        waitForNodes("SIGSTOP to take effect", selected, node -> node.readState() == ProcessState.RUNNING);
    }

    /** Sends SIGCONT. */
    public void resume(String target) {
        sendSignal(Signal.CONT, selectLiveNodes(target));
    }

    /**
     * Stops the running nodes of {@code target} gracefully, starts all its nodes, and returns once they listen. A paused
     * node is killed, since it has no leadership left to hand over.
     */
    public void restart(String target) throws IOException {
        if (getBackups().hasAgent(target)) {
            getBackups().killAgents(target::equals);
            getBackups().startAgents(target::equals);
            return;
        }
        List<NodeProcess> selected = selectNodes(target);
        CommandException.requireArgument(
                !listMembers(selected).isEmpty(), "node " + target + " has been removed and cannot start again");
        killNodes(selected.stream()
                .filter(node -> node.readState() != ProcessState.RUNNING)
                .toList());
        stopNodes(selected);
        launchNodes(listMembers(selected));
    }

    /** Kills the nodes, destroys their data and retires their disks. They stay down until {@link #restart}. */
    public void wipe(String target) throws IOException {
        List<NodeProcess> selected = selectNodes(target);
        DirectoryLock.runExclusively(root, () -> {
            killNodes(selected);
            selected.forEach(NodeProcess::replaceDisk);
        });
    }

    /** Returns the names of the nodes of {@code target}. */
    public List<String> listNodeNames(String target) {
        return selectNodes(target).stream().map(node -> node.getNode().name()).toList();
    }

    /** Returns the state of the processes. It contacts no node, and omits removed nodes that are down. */
    public LocalStatus getStatus() {
        ClusterDirectory directory = getDirectory();
        Topology topology = directory.topology();
        Map<String, Map<String, CredentialFiles>> credentials = new LinkedHashMap<>();
        for (Topology.Location location : topology.listRegions()) {
            String region = location.getRegion().name();
            Map<String, CredentialFiles> filesByRole = new TreeMap<>();
            Role.listUserRoles()
                    .forEach(role -> filesByRole.put(role.getRoleName(), directory.getCredentialFiles(region, role)));
            credentials.put(region, filesByRole);
        }
        return new LocalStatus(
                topology.clusterId(),
                directory.root(),
                settings.cpuList(),
                topology.shardCount(),
                topology.partitionCount(),
                listProcesses(directory).stream()
                        .filter(node -> !node.isRemoved() || node.readState() != ProcessState.DOWN)
                        .map(NodeProcess::readStatus)
                        .toList(),
                getBackups().listStatuses(),
                credentials);
    }

    /** Read anew each time, because another process may have added a node. */
    private List<NodeProcess> listProcesses() {
        return listProcesses(getDirectory());
    }

    private static List<NodeProcess> listProcesses(ClusterDirectory directory) {
        return directory.topology().listNodes().stream()
                .filter(node -> Files.exists(directory.getConfigFile(node)))
                .map(node -> new NodeProcess(directory, node))
                .toList();
    }

    private static List<NodeProcess> listMembers(List<NodeProcess> selected) {
        return selected.stream().filter(node -> !node.isRemoved()).toList();
    }

    private List<NodeProcess> selectNodes(String target) {
        List<NodeProcess> selected =
                listProcesses().stream().filter(node -> node.belongsTo(target)).toList();
        CommandException.requireArgument(
                !selected.isEmpty(),
                "target '" + target + "' is not a node, region or jurisdiction, such as eu-1-0, eu-1 or eu");
        return selected;
    }

    List<NodeProcess> selectLiveNodes(String target) {
        List<NodeProcess> selected = selectNodes(target);
        if (listLiveNodes(selected).isEmpty()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE, "target " + target + " is down; 'local restart' starts it");
        }
        return selected;
    }

    /** Launches those of {@code selected} that are down. If one fails, it leaves none of them running. */
    private void launchNodes(List<NodeProcess> selected) throws IOException {
        List<NodeProcess> launched = new ArrayList<>();
        try {
            DirectoryLock.runExclusively(root, () -> {
                List<NodeProcess> down = selected.stream()
                        .filter(node -> node.readState() == ProcessState.DOWN)
                        .toList();
                Ports.requireFree(
                        down.stream().map(NodeProcess::readListenAddress).toList(),
                        "a cluster keeps its ports, so stop the process that uses it");
                for (NodeProcess node : down) {
                    node.launch(settings);
                    launched.add(node);
                }
            });
            waitForPending("nodes to listen", START_TIMEOUT, START_POLL_INTERVAL, () -> {
                requireAlive(selected);
                return listNodes(selected, node -> !node.isListening());
            });
            DirectoryLock.runExclusively(root, () -> launched.forEach(NodeProcess::recordDiskIds));
        } catch (IOException | RuntimeException e) {
            killNodes(launched);
            throw e;
        }
    }

    private void killNodes(List<NodeProcess> selected) {
        sendSignal(Signal.KILL, selected);
        waitForNodes("SIGKILL to take effect", selected, node -> node.readState() != ProcessState.DOWN);
    }

    private void waitForNodes(String subject, List<NodeProcess> selected, Predicate<NodeProcess> isPending) {
        waitForPending(subject, SIGNAL_TIMEOUT, POLL_INTERVAL, () -> listNodes(selected, isPending));
    }

    /** Polls until {@code pending} is empty, and reports its elements as progress and on a timeout. */
    private void waitForPending(String subject, Duration timeout, Duration interval, Supplier<List<String>> pending) {
        ProgressThrottle throttle = new ProgressThrottle(progress);
        boolean finished = Polling.waitUntil(timeout, interval, () -> {
            List<String> items = pending.get();
            if (!items.isEmpty()) {
                throttle.reportProgress(() -> "waiting for " + subject + ": " + String.join(", ", items));
            }
            return items.isEmpty();
        });
        if (!finished) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "timed out after %d s waiting for %s: %s"
                            .formatted(timeout.toSeconds(), subject, String.join(", ", pending.get())));
        }
    }

    private static void sendSignal(Signal signal, List<NodeProcess> selected) {
        signal.send(selected.stream()
                .flatMap(node -> node.findLiveProcess().stream())
                .toList());
    }

    private static void requireAlive(List<NodeProcess> selected) {
        for (NodeProcess node : selected) {
            if (node.readState() == ProcessState.DOWN) {
                throw new CommandException(CommandException.UNAVAILABLE, node.describeExit());
            }
        }
    }

    private static List<String> listLiveNodes(List<NodeProcess> selected) {
        return listNodes(selected, node -> node.readState() != ProcessState.DOWN);
    }

    private static List<String> listNodes(List<NodeProcess> selected, Predicate<NodeProcess> filter) {
        return selected.stream()
                .filter(filter)
                .map(node -> node.getNode().name())
                .toList();
    }
}
