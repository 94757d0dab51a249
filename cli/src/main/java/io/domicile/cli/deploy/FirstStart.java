package io.domicile.cli.deploy;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.admin.TopologyRules;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.PathChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Formats the data directory of a new cluster's node, once, on the node's own machine.
 *
 * <p>{@code init} cannot do it, because a node distrusts a data directory that was copied. It leaves a marker file
 * instead. The marker alone is not enough to format: the same files may be deployed again after the disks of a whole
 * jurisdiction are lost, and those must not start it again without data.
 */
public final class FirstStart {
    private final Path configFile;
    private final Path markerFile;

    public FirstStart(Path configFile) {
        this.configFile = configFile;
        this.markerFile = configFile.resolveSibling("first-start");
    }

    public static DataDirectory.Stamp createStamp(Topology topology, Topology.Node node) {
        String jurisdiction = topology.locateNode(node.id()).jurisdiction().name();
        return new DataDirectory.Stamp(topology.clusterId(), jurisdiction, node.name(), topology.shardCount());
    }

    /**
     * Does nothing unless this is the node's first start.
     *
     * @param bootstrap the operator says that the cluster is new; implied for a test cluster on loopback
     * @param restored the operator says that the node replaces a disk
     */
    public void prepareDataDirectory(boolean bootstrap, boolean restored) throws IOException {
        CommandException.requireArgument(!bootstrap || !restored, "--bootstrap contradicts --restored");
        if (!PathChecks.isPresent(markerFile)) {
            return;
        }
        NodeConfig config = NodeConfig.read(configFile);
        if (!restored
                && (DataDirectory.readDiskId(config.dataDirectory()).isEmpty()
                        || DataDirectory.isUnused(config.createDiskPaths()))) {
            Topology topology = CommandFiles.readJson(config.topologyFile(), Topology.class);
            CommandException.requireArgument(
                    bootstrap || TopologyRules.isLoopbackOnly(topology),
                    "this is the first start of node " + config.node() + " from these files; add --bootstrap if the"
                            + " whole cluster or jurisdiction is new, or --restored if the node replaces a lost disk");
            Topology.Node node = topology.findNode(config.node())
                    .orElseThrow(() ->
                            CommandException.createInvalidArgument("the topology has no node '" + config.node() + "'"));
            DataDirectory.clearIfUnused(config.createDiskPaths(), createStamp(topology, node));
            DataDirectory.format(config.createDiskPaths(), createStamp(topology, node));
        }
        // A marker that stays is harmless: an empty disk then needs an option, as after a new deployment.
        if (Files.isWritable(markerFile.toAbsolutePath().resolveSibling("."))) {
            Files.delete(markerFile);
        }
    }

    void deleteMarker() throws IOException {
        Files.deleteIfExists(markerFile);
    }

    void createMarker() throws IOException {
        Files.writeString(markerFile, "The node has never started. Its first start deletes this file.\n");
    }
}
