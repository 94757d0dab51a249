package io.domicile.cli.deploy;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.VolumeInspector;
import io.domicile.server.VolumeInspector.Inspection;
import io.domicile.server.admin.TopologyRules;
import io.domicile.storage.directory.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;

/** Keeps {@code server} from creating a data directory on a volume where erasure would leave the previous blocks. */
public final class VolumeCheck {
    private VolumeCheck() {}

    /** Accepts any volume for an existing data directory and for a local cluster. Their receipts state the volume. */
    public static void requireErasableVolume(Path configFile) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        if (DataDirectory.readDiskId(config.dataDirectory()).isEmpty()) {
            requireErasableVolume(configFile, config.dataDirectory(), config.topologyFile());
            Path walDirectory = config.walDirectory();
            if (walDirectory != null) {
                checkDirectory(configFile, "wal_directory", walDirectory, config.topologyFile());
            }
        }
    }

    /** For the first start of a node or a backup agent. */
    public static void requireErasableVolume(Path configFile, Path dataDirectory, Path topologyFile)
            throws IOException {
        checkDirectory(configFile, "data_directory", dataDirectory, topologyFile);
    }

    private static void checkDirectory(Path configFile, String fieldName, Path directory, Path topologyFile)
            throws IOException {
        if (ClusterDirectory.isLocal(
                configFile.toAbsolutePath().resolve("../../..").normalize())) {
            return;
        }
        Inspection inspection = VolumeInspector.inspectVolume(directory);
        if (inspection.isVolatile()) {
            throw CommandException.createInvalidArgument(fieldName + " " + directory + " is on file system "
                    + inspection.fileSystem() + ", which loses all records at a reboot; use XFS or ext4");
        }
        String problem = switch (inspection.overwrite()) {
            case IN_PLACE -> null;
            case OUT_OF_PLACE -> "does not overwrite in place";
            // A cluster on loopback is a test, which often runs on the overlay of a container.
            case UNKNOWN ->
                TopologyRules.isLoopbackOnly(CommandFiles.readJson(topologyFile, Topology.class))
                        ? null
                        : "is not known to overwrite in place";
        };
        if (problem != null) {
            throw CommandException.createInvalidArgument(
                    fieldName + " " + directory + " is on file system " + inspection.fileSystem()
                            + ", which " + problem + ", so erased contents could stay on the volume; use XFS, or ext4"
                            + " without data=journal");
        }
    }
}
