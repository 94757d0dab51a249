package io.domicile.cli.deploy;

import static io.domicile.cli.console.CommandException.requireArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.DirectoryLock;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.admin.TopologyRules;
import io.domicile.server.pki.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of {@code jurisdiction add}. It contacts no node. {@code cluster.json} is written last, so a repeat
 * completes an interrupted call.
 *
 * @param memoryMib the store memory of each new node
 * @param logFile relative to a new node's directory; null to log to standard error
 */
public record JurisdictionInstaller(
        Path root, int memoryMib, @Nullable Path logFile) {
    /** Reads the only jurisdiction of a topology file. Its node ids are not final. */
    public static Topology.Jurisdiction readJurisdiction(Path file) throws IOException {
        return TopologyFile.read(file).createAddedJurisdiction();
    }

    /** Returns whether {@code topology} has the added jurisdiction that {@code requested} describes. */
    public static boolean isAdded(Topology topology, Topology.Jurisdiction requested) {
        return topology.addedJurisdictions().contains(requested.name())
                && listAddresses(topology.findJurisdiction(requested.name()).orElseThrow())
                        .equals(listAddresses(requested));
    }

    /** Returns {@code topology} with the requested jurisdiction, or throws an {@link IllegalArgumentException} with the reason. */
    public static Topology planTopology(Topology topology, Topology.Jurisdiction requested) {
        Topology longer = MapEdits.addJurisdiction(topology, requested.name(), requested.regions());
        TopologyRules.validateAddresses(topology.listNodes(), longer);
        int maxRegionSize = topology.partitionCount() / topology.shardCount();
        requireArgument(
                requested.regions().stream().allMatch(region -> region.nodes().size() <= maxRegionSize),
                "the cluster's partition_count allows at most " + maxRegionSize + " nodes per region");
        return longer;
    }

    /** Adds the jurisdiction to the directory, which has the current maps, and returns it with its node ids. */
    public Topology.Jurisdiction addJurisdiction(Topology.Jurisdiction requested) throws IOException {
        DirectoryLock.runExclusively(root, () -> {
            Topology present = ClusterDirectory.open(root).topology();
            if (!isAdded(present, requested)) {
                writeFiles(present, new ClusterDirectory(root, planTopology(present, requested)));
            }
        });
        return ClusterDirectory.open(root)
                .topology()
                .findJurisdiction(requested.name())
                .orElseThrow();
    }

    private void writeFiles(Topology present, ClusterDirectory directory) throws IOException {
        Topology.Jurisdiction added = directory.topology().jurisdictions().getLast();
        ClusterProvisioner provisioner = new ClusterProvisioner(directory, memoryMib, logFile);
        // The new nodes need the secret and every authority's certificate, so a missing one must fail before any write.
        present.listJurisdictionNames().forEach(directory::readTrustedAuthorities);
        Files.readString(directory.getSecretFile());
        for (Topology.Node node : added.listMembers()) {
            Path file = directory.getNodeDirectory(node).resolve(ClusterDirectory.TOPOLOGY_FILE);
            requireArgument(
                    !Files.exists(file) || isAdded(CommandFiles.readJson(file, Topology.class), added),
                    file + " is from an interrupted call with another topology file; repeat that call");
        }
        provisioner.provisionAddedJurisdiction(added);
        for (Topology.Jurisdiction map : present.jurisdictions()) {
            for (Topology.Node node : map.listMembers()) {
                if (Files.exists(directory.getConfigFile(node))) {
                    updateNodeDirectory(directory, node, added);
                }
            }
        }
        CommandFiles.writeJson(root.resolve(ClusterDirectory.TOPOLOGY_FILE), directory.topology());
    }

    /** Keeps the operator's edits of both files. */
    private static void updateNodeDirectory(ClusterDirectory directory, Topology.Node node, Topology.Jurisdiction added)
            throws IOException {
        Path configFile = directory.getConfigFile(node);
        String caFileName = "ca-" + added.name() + ".pem";
        PemFiles.writeCertificates(
                configFile.resolveSibling(caFileName), directory.readTrustedAuthorities(added.name()));
        Path topologyFile = NodeConfig.read(configFile).topologyFile();
        Topology topology = CommandFiles.readJson(topologyFile, Topology.class);
        if (!topology.addedJurisdictions().contains(added.name())) {
            CommandFiles.writeJson(topologyFile, topology.withAddedJurisdiction(added));
        }
        ObjectNode config = CommandFiles.readJson(configFile, ObjectNode.class);
        config.withObjectProperty("foreign_ca_files").put(added.name(), caFileName);
        CommandFiles.writeJson(configFile, config);
    }

    private static List<List<NodeAddress>> listAddresses(Topology.Jurisdiction map) {
        return map.regions().stream()
                .map(region ->
                        region.nodes().stream().map(NodeAddress::fromNode).toList())
                .toList();
    }
}
