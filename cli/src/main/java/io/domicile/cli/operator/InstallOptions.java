package io.domicile.cli.operator;

import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.cli.deploy.DirectoryOption;
import io.domicile.cli.deploy.NodeInstaller;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Topology;
import java.nio.file.Path;
import java.util.List;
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
        console.printResult(new Result(nodes), () -> """
                %s

                Copy each directory to its host, and start it there. Replicas then move to it.
                  domicile server --config DIRECTORY/node.json
                """.formatted(table));
    }
}
