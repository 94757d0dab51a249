package io.domicile.server.backup;

import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a backup agent, which {@code backup add} writes.
 *
 * <pre>
 * backup.json                        the settings
 * cluster.json, cluster.secret       the agent keeps the maps up to date
 * ca.pem, backup.pem, backup.key     read again when they change
 * never-started                      the first start may create the stores, and then deletes this file
 * first-start.json                   the stores exist, and which file the label is
 * DATA_DIRECTORY/repository.json     the identity of the repository
 * DATA_DIRECTORY/store-N/            the store of each shard
 * </pre>
 */
public record AgentFiles(Path directory) {
    public static final String CONFIG_FILE = "backup.json";
    private static final int CONFIG_FORMAT_VERSION = 1;
    private static final int REPOSITORY_FORMAT_VERSION = 1;
    private static final String LABEL_FILE = "repository.json";

    /**
     * The contents of {@code backup.json}. Paths are relative to its directory.
     *
     * @param logFile null to log to standard error
     * @param memoryMib for the index and the caches, as for a node
     * @param listenHost null for the host in the map
     */
    public record Config(
            int formatVersion,
            Path dataDirectory,
            @Nullable Path logFile,
            int memoryMib,
            @Nullable String listenHost) {
        public Config(@Nullable Path logFile, int memoryMib) {
            this(CONFIG_FORMAT_VERSION, Path.of("data"), logFile, memoryMib, null);
        }
    }

    /** Only the files beside this label may be signed for as {@code diskId}. */
    public record Label(int formatVersion, String clusterId, String jurisdiction, String name, String diskId) {
        public Label(String clusterId, String jurisdiction, String name, String diskId) {
            this(REPOSITORY_FORMAT_VERSION, clusterId, jurisdiction, name, diskId);
        }
    }

    public AgentFiles {
        directory = directory.toAbsolutePath().normalize();
    }

    public static AgentFiles forConfigFile(Path configFile) {
        if (!configFile.endsWith(CONFIG_FILE)) {
            throw new IllegalArgumentException(configFile + " is not the " + CONFIG_FILE + " of a backup agent");
        }
        return new AgentFiles(configFile.resolveSibling("."));
    }

    public Path getConfigFile() {
        return directory.resolve(CONFIG_FILE);
    }

    public Path getTopologyFile() {
        return directory.resolve("cluster.json");
    }

    /** The operator creates it to attest that the volume from which the repository was moved is destroyed. */
    Path getMoveConfirmationFile() {
        return directory.resolve("former-volume-destroyed");
    }

    public Path getNeverStartedFile() {
        return directory.resolve("never-started");
    }

    Path getFirstStartFile() {
        return directory.resolve("first-start.json");
    }

    public Path getSecretFile() {
        return directory.resolve("cluster.secret");
    }

    public Path getCaFile() {
        return directory.resolve("ca.pem");
    }

    public Path getCertFile() {
        return directory.resolve("backup.pem");
    }

    public Path getKeyFile() {
        return directory.resolve("backup.key");
    }

    public Path findDataDirectory() throws IOException {
        return directory.resolve(readConfig().dataDirectory());
    }

    public Path findLabelFile() throws IOException {
        return findDataDirectory().resolve(LABEL_FILE);
    }

    public Path findStoreDirectory(int shardIndex) throws IOException {
        return findDataDirectory().resolve("store-" + shardIndex);
    }

    public Config readConfig() throws IOException {
        Config config = readJson(getConfigFile(), Config.class);
        requireVersion(getConfigFile(), config.formatVersion(), CONFIG_FORMAT_VERSION);
        if (config.memoryMib() < NodeConfig.MIN_MEMORY_MIB) {
            throw new IllegalArgumentException(
                    getConfigFile() + ": memory_mib must be at least " + NodeConfig.MIN_MEMORY_MIB);
        }
        return config;
    }

    public Label readLabel() throws IOException {
        if (!Files.exists(findLabelFile())) {
            throw new IllegalArgumentException(findLabelFile()
                    + " does not exist, so this is not the agent's repository; mount its volume, or else run"
                    + " 'backup add' with a new name, and 'backup remove' once the old repository is destroyed");
        }
        Label label = readJson(findLabelFile(), Label.class);
        requireVersion(findLabelFile(), label.formatVersion(), REPOSITORY_FORMAT_VERSION);
        return label;
    }

    public Topology readTopology() throws IOException {
        return readJson(getTopologyFile(), Topology.class);
    }

    static <T> T readJson(Path file, Class<T> type) throws IOException {
        try {
            return StrictJson.parseFile(file, type);
        } catch (InvalidJsonException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    private static void requireVersion(Path file, int version, int expectedVersion) {
        if (version != expectedVersion) {
            throw new IllegalArgumentException(
                    file + " has format_version " + version + "; this release reads only " + expectedVersion);
        }
    }
}
