package io.domicile.cli.deploy;

import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.TopologyRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The {@code init} command. */
@Command(
        name = "init",
        description = "Create the node directories, certificates and client credentials of a new cluster.",
        footer = {
            "",
            "A topology file lists jurisdictions of exactly three regions each:",
            "  {\"jurisdictions\": [{\"name\": \"eu\", \"regions\": [",
            "    {\"name\": \"fra\", \"nodes\": [{\"name\": \"fra-0\", \"host\": \"10.1.0.1\"}]},",
            "    {\"name\": \"ams\", \"nodes\": [{\"name\": \"ams-0\", \"host\": \"10.2.0.1\"}]},",
            "    {\"name\": \"par\", \"nodes\": [{\"name\": \"par-0\", \"host\": \"10.3.0.1\"}]}]}]}",
            "Optional fields: name, shard_count (event loops per node; default 4), max_nodes_per_region (the planned maximum; default three times the "
                    + "largest region), partition_count, and a node's port (default 7100), http_port (port + 1) and border_port (port + 2)."
        })
public final class InitCommand implements Callable<Integer> {
    private final Console console;

    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The topology file.")
    private Path topologyFile;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to write the files.")
    private Path root;

    @Option(
            names = "--memory-mib",
            paramLabel = "MIB",
            defaultValue = "2048",
            description = "Memory of each node for its index and caches. Default: ${DEFAULT-VALUE}.")
    private int memoryMib;

    private record Result(String clusterId, Path directory, int shardCount, int partitionCount, List<Node> nodes) {}

    private record Node(String name, String host, Path directory, Path config) {}

    public InitCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        Topology topology = TopologyFile.read(topologyFile).createTopology();
        ClusterDirectory directory = new ClusterDirectory(root, topology);
        new ClusterProvisioner(directory, memoryMib, null).provision(console::printProgress);
        if (TopologyRules.isLoopbackOnly(topology)) {
            console.printProgress("warning: every host is a loopback address, so this cluster is only for testing");
        }
        List<Node> nodes = topology.listNodes().stream()
                .map(node -> new Node(
                        node.name(), node.host(), directory.getNodeDirectory(node), directory.getConfigFile(node)))
                .toList();
        Result result = new Result(
                topology.clusterId(), directory.root(), topology.shardCount(), topology.partitionCount(), nodes);
        console.printResult(result, () -> formatResult(result));
        return ExitCode.OK;
    }

    private static String formatResult(Result result) {
        Table table = new Table("NODE", "HOST", "DIRECTORY");
        result.nodes().forEach(node -> table.addRow(node.name(), node.host(), node.directory()));
        return """
                Created cluster %s: %d shards per node, %d partitions per jurisdiction.

                %s

                Copy each directory to its host, and start it there:
                  domicile server --config DIRECTORY/node.json --bootstrap
                Client credentials are in %s.
                Keep %s offline: its keys issue certificates.
                """.formatted(
                        result.clusterId(),
                        result.shardCount(),
                        result.partitionCount(),
                        table,
                        result.directory().resolve(ClusterDirectory.CREDENTIALS),
                        result.directory().resolve(ClusterDirectory.AUTHORITIES));
    }
}
