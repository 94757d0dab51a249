package io.domicile.cli.operator;

import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.cli.deploy.DirectoryOption;
import io.domicile.cli.deploy.NodeInstaller;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options and the output of the commands that create node directories. A picocli mixin. */
final class InstallOptions extends DirectoryOption {
    @Option(
            names = "--memory-mib",
            paramLabel = "MIB",
            defaultValue = "2048",
            description = "Memory of a new node for its index and caches. Default: ${DEFAULT-VALUE}.")
    private int memoryMib;

    private record Result(List<Node> nodes) {}

    private record Node(String name, String host, Path directory, Path config) {}

    NodeInstaller createInstaller() {
        return new NodeInstaller(ClusterDirectory.open(root), memoryMib, null);
    }

    void printNodes(Console console, List<Topology.Node> added) {
        ClusterDirectory directory = ClusterDirectory.open(root);
        List<Node> nodes = added.stream()
                .map(node -> new Node(
                        node.name(), node.host(), directory.getNodeDirectory(node), directory.getConfigFile(node)))
                .toList();
        Table table = new Table("NODE", "HOST", "DIRECTORY");
        nodes.forEach(node -> table.addRow(node.name(), node.host(), node.directory()));
        Optional<String> surplus = describeSurplusNodes(directory.topology(), added.getFirst());
        surplus.ifPresent(console::printProgress);
        console.printResult(
                new Result(nodes), () -> """
                %s

                Copy each directory to its host, and start it there.%s
                  domicile server --config DIRECTORY/node.json
                """.formatted(table, surplus.isEmpty() ? " Replicas then move to it." : ""));
    }

    /** A region has one replica of each partition. A further node is legal, since it can replace one that is drained. */
    static Optional<String> describeSurplusNodes(Topology topology, Topology.Node added) {
        Topology.Region region = topology.locateNode(added.id()).getRegion();
        long activeCount = region.nodes().stream()
                .filter(node -> node.state() == Topology.NodeState.ACTIVE)
                .count();
        return activeCount <= topology.partitionCount()
                ? Optional.empty()
                : Optional.of(
                        "warning: region %s has %d active nodes, but partition_count is %d, so %d of them will hold no customers until another is drained or lost"
                                .formatted(
                                        region.name(),
                                        activeCount,
                                        topology.partitionCount(),
                                        activeCount - topology.partitionCount()));
    }
}
