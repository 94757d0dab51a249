package io.domicile.cli.operator;

import static io.domicile.cli.console.CommandException.requireArgument;
import static java.util.Objects.requireNonNullElse;

import io.domicile.cli.connection.AdminClient;
import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Polling;
import io.domicile.cli.console.Problems;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.cli.deploy.AddressChanger;
import io.domicile.cli.deploy.DirectoryOption;
import io.domicile.cli.deploy.TopologyFile;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.catalog.NodeCapacity;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code node} commands. Each change can be repeated safely. */
@Command(
        name = "node",
        description =
                "List, add, drain and remove nodes, set their address or capacity, and check whether they can restart.")
public final class NodeCommand {
    private final Console console;

    /**
     * A node after a change.
     *
     * @param replicaCount the replicas that the map lists on the node
     * @param waitingFor why a draining or removed node still holds data
     */
    private record Result(String name, Topology.NodeState state, int replicaCount, List<String> waitingFor) {
        static Result create(String name, AdminRequest.NodeProgress progress) {
            Topology.Node node = MapEdits.requireNode(progress.topology(), name);
            return new Result(
                    name,
                    node.state(),
                    progress.topology().listPartitions(node.id()).size(),
                    progress.waitingFor());
        }

        String formatText() {
            String progress = "%d replicas left; waiting for %s".formatted(replicaCount, String.join("; ", waitingFor));
            return "node " + name
                    + switch (state) {
                        case ACTIVE -> " is active";
                        case DRAINING ->
                            waitingFor.isEmpty() ? " is drained and can be removed" : " is draining: " + progress;
                        case REMOVED -> waitingFor.isEmpty() ? " is removed" : " is removed: " + progress;
                    };
        }
    }

    static final class AddOptions {
        @Parameters(
                paramLabel = "NODE",
                description =
                        "An unused name that starts with 'REGION-' or 'JURISDICTION-', or differs from a node's only in its number.")
        String name;

        @Option(names = "--region", required = true, paramLabel = "REGION", description = "The node's region.")
        String region;

        @Option(names = "--host", required = true, paramLabel = "HOST", description = "Where other nodes reach it.")
        String host;

        @Option(names = "--port", paramLabel = "PORT", description = "For clients and peers. Default: 7100.")
        @Nullable
        Integer port;

        @Option(names = "--http-port", paramLabel = "PORT", description = "Default: --port plus 1.")
        @Nullable
        Integer httpPort;

        @Option(names = "--border-port", paramLabel = "PORT", description = "Default: --port plus 2.")
        @Nullable
        Integer borderPort;
    }

    static final class AddressOptions extends DirectoryOption {
        @Parameters(paramLabel = "NODE", description = "A node that does not answer at its present address.")
        String name;

        @Option(names = "--host", paramLabel = "HOST", description = "Where other nodes reach it. Default: unchanged.")
        @Nullable
        String host;

        @Option(names = "--port", paramLabel = "PORT", description = "For clients and peers. Default: unchanged.")
        @Nullable
        Integer port;

        @Option(names = "--http-port", paramLabel = "PORT", description = "Default: unchanged.")
        @Nullable
        Integer httpPort;

        @Option(names = "--border-port", paramLabel = "PORT", description = "Default: unchanged.")
        @Nullable
        Integer borderPort;

        NodeAddress applyTo(Topology.Node node) {
            return new NodeAddress(
                    name,
                    requireNonNullElse(host, node.host()),
                    requireNonNullElse(port, node.port()),
                    requireNonNullElse(borderPort, node.borderPort()),
                    requireNonNullElse(httpPort, node.httpPort()));
        }
    }

    static final class DrainOptions {
        @Parameters(paramLabel = "NODE", description = "The node's name.")
        String name;

        @Option(names = "--wait", description = "Return once the node holds nothing. Ctrl-C does not end the drain.")
        boolean waitsForEnd;

        @Option(names = "--timeout", paramLabel = "SECONDS", description = "With --wait: fail after this time.")
        @Nullable
        Integer timeoutSeconds;

        @Option(names = "--cancel", description = "End the drain, so that the node receives replicas again.")
        boolean cancel;
    }

    static final class RestartOptions {
        @Parameters(
                paramLabel = "NODE",
                arity = "1..*",
                description = "The nodes that stop together: of one region per jurisdiction.")
        List<String> names;

        @Option(names = "--wait", description = "Repeat the check until it passes.")
        boolean waitsForSuccess;

        @Option(names = "--timeout", paramLabel = "SECONDS", description = "With --wait: fail after this time.")
        @Nullable
        Integer timeoutSeconds;
    }

    private record CapacityResult(String name, int capacityPercent, boolean capacityManual) {}

    private record RestartResult(List<String> nodes) {}

    public NodeCommand(Console console) {
        this.console = console;
    }

    @Command(name = "list", description = "Show each node's state, replicas, leaderships and load.")
    void listNodes(@Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            NodeListing listing = NodeListing.fetchListing(router, console);
            console.printResult(listing, listing::formatTable);
        }
    }

    @Command(name = "add", description = "List a new node in the catalog, and write its directory and certificate.")
    void addNode(@Mixin AddOptions node, @Mixin InstallOptions options) throws IOException {
        NodeAddress address = new TopologyFile.NodeEntry(
                        node.name, node.host, node.port, node.httpPort, node.borderPort)
                .createAddress();
        options.printNodes(console, List.of(options.createInstaller().addNode(node.region, _ -> address)));
    }

    @Command(name = "set-address", description = "Give a stopped node another host or other ports. It keeps its disk.")
    void setAddress(@Mixin AddressOptions options) throws IOException {
        requireArgument(
                Stream.of(options.host, options.port, options.httpPort, options.borderPort)
                        .anyMatch(Objects::nonNull),
                "give at least one of --host, --port, --http-port and --border-port");
        AddressChanger.Result result =
                new AddressChanger(ClusterDirectory.open(options.root)).changeAddress(options.name, options::applyTo);
        console.printResult(
                result,
                () ->
                        "Node %s is now at %s, with ports %d, %d (HTTP) and %d (border).%nCopy these files to it, and start it: %s"
                                .formatted(
                                        result.name(),
                                        result.host(),
                                        result.port(),
                                        result.httpPort(),
                                        result.borderPort(),
                                        result.files()));
    }

    @Command(name = "drain", description = "Move a node's replicas to other nodes of its region, and erase them on it.")
    void drainNode(@Mixin DrainOptions options, @Mixin ConnectionOptions connection) {
        requireArgument(!options.cancel || !options.waitsForEnd, "--cancel cannot be combined with --wait");
        checkTimeoutOption(options.timeoutSeconds, options.waitsForEnd);
        try (Router router = connection.connect(Role.ADMIN)) {
            AdminClient admin = router.getAdminClientOfNode(options.name);
            Result result = Result.create(
                    options.name,
                    admin.executeRequest(
                            new AdminRequest.DrainNode(options.name, options.cancel), AdminRequest.NodeProgress.class));
            printResult(options.waitsForEnd ? waitForDrain(admin, options, result) : result);
        }
    }

    @Command(name = "remove", description = "Remove a drained or dead node for good. Its certificate stops working.")
    void removeNode(
            @Parameters(paramLabel = "NODE", description = "The node's name.") String name,
            @Option(
                            names = "--dead",
                            description = "The node is down and still holds data. Its replicas are rebuilt at once."
                                    + " Moves wait for its disk until 'disk retire'.")
                    boolean dead,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (Router router = connection.connect(Role.ADMIN)) {
            AdminRequest.NodeProgress progress = router.getAdminClientOfNode(name)
                    .executeRequest(new AdminRequest.RemoveNode(name, dead), AdminRequest.NodeProgress.class);
            connection.saveTopology(progress.topology());
            printResult(Result.create(name, progress));
        }
    }

    @Command(name = "set-capacity", description = "Give a node a smaller share of its region's replicas.")
    void setCapacity(
            @Parameters(paramLabel = "NODE", description = "The node's name.") String name,
            @Parameters(
                            paramLabel = "PERCENT",
                            description = "From 10 to 100, or 'auto': 100, and less while the node stays slow.")
                    String percent,
            @Mixin ConnectionOptions connection) {
        boolean isManual = !percent.equals("auto");
        requireArgument(
                !isManual || percent.matches("[0-9]{1,9}%?"),
                "PERCENT must be a whole number or 'auto', not '" + percent + "'");
        AdminRequest request = new AdminRequest.SetCapacity(
                name, isManual ? Integer.parseInt(percent.replace("%", "")) : NodeCapacity.MAX_PERCENT, isManual);
        try (Router router = connection.connect(Role.ADMIN)) {
            NodeCapacity capacity = router.getAdminClientOfNode(name).executeRequest(request, NodeCapacity.class);
            console.printResult(
                    new CapacityResult(name, capacity.percent(), capacity.manual()),
                    () -> "node %s has a capacity of %s"
                            .formatted(name, NodeListing.formatCapacity(capacity.percent(), capacity.manual())));
        }
    }

    @Command(
            name = "check-restart",
            description = "Fail unless both other regions are caught up in every partition of the nodes.")
    void checkRestart(@Mixin RestartOptions options, @Mixin ConnectionOptions connection) {
        checkTimeoutOption(options.timeoutSeconds, options.waitsForSuccess);
        String names = String.join(", ", options.names);
        ProgressThrottle throttle = new ProgressThrottle(console::printProgress);
        long startNanos = System.nanoTime();
        try (Router router = connection.connect(Role.ADMIN)) {
            while (true) {
                List<String> problems = fetchRestartProblems(router, options.names);
                if (problems.isEmpty()) {
                    break;
                }
                String message = names + " must not restart now: " + String.join("; ", problems);
                if (!options.waitsForSuccess || hasTimedOut(startNanos, options.timeoutSeconds)) {
                    throw new CommandException(CommandException.CHECK_FAILED, message);
                }
                throttle.reportProgress(() -> message);
                Polling.sleep(Duration.ofMillis(500));
            }
        }
        console.printResult(new RestartResult(options.names), () -> names + " can restart");
    }

    private static List<String> fetchRestartProblems(Router router, List<String> names) {
        Map<String, List<Topology.Node>> nodesByJurisdiction = new TreeMap<>();
        for (String name : names) {
            Topology.Node node = router.findNode(name);
            Topology.Location location = router.getTopology().locateNode(node.id());
            List<Topology.Node> nodes =
                    nodesByJurisdiction.computeIfAbsent(location.jurisdiction().name(), _ -> new ArrayList<>());
            nodes.add(node);
            requireArgument(
                    router.getTopology().locateNode(nodes.getFirst().id()).regionIndex() == location.regionIndex(),
                    "nodes %s and %s are in different regions; restart one region of a jurisdiction at a time"
                            .formatted(nodes.getFirst().name(), name));
        }
        List<String> problems = new ArrayList<>();
        nodesByJurisdiction.forEach((jurisdiction, nodes) -> {
            JurisdictionReports survey = JurisdictionReports.fetch(router, jurisdiction);
            problems.addAll(
                    survey.connectionError() == null
                            ? new RestartCheck(router.getTopology(), survey.reports()).listProblems(nodes)
                            : List.of("jurisdiction " + jurisdiction + " accepted no connection: "
                                    + survey.connectionError()));
        });
        return problems;
    }

    private static void checkTimeoutOption(@Nullable Integer timeoutSeconds, boolean hasWaitOption) {
        requireArgument(
                timeoutSeconds == null || (hasWaitOption && timeoutSeconds > 0),
                "--timeout must be positive, and needs --wait");
    }

    private static boolean hasTimedOut(long startNanos, @Nullable Integer timeoutSeconds) {
        return timeoutSeconds != null
                && Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() >= timeoutSeconds;
    }

    private Result waitForDrain(AdminClient admin, DrainOptions options, Result firstResult) {
        ProgressThrottle throttle = new ProgressThrottle(console::printProgress);
        long startNanos = System.nanoTime();
        Result result = firstResult;
        while (true) {
            if (result.state() == Topology.NodeState.ACTIVE) {
                throw new CommandException(
                        CommandException.INTERRUPTED, "the drain of node " + options.name + " was cancelled");
            }
            if (result.waitingFor().isEmpty()) {
                return result;
            }
            if (hasTimedOut(startNanos, options.timeoutSeconds)) {
                throw new CommandException("timeout", result.formatText());
            }
            throttle.reportProgress(result::formatText);
            // The node answers once every node has written a new report, which paces this loop.
            try {
                result = Result.create(
                        options.name,
                        admin.executeRequest(
                                new AdminRequest.InspectNode(options.name), AdminRequest.NodeProgress.class));
            } catch (CommandException e) {
                if (!Problems.create(e).retryable()) {
                    throw e;
                }
                console.printProgress("node " + options.name + " is draining; retrying after: " + e.getMessage());
                Polling.sleep(Duration.ofSeconds(1));
            }
        }
    }

    private void printResult(Result result) {
        console.printResult(result, result::formatText);
    }
}
