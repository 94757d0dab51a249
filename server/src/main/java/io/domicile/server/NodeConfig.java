package io.domicile.server;

import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.directory.DiskPaths;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of one node.
 *
 * @param node the node's name in the topology
 * @param logFile null to log to standard error
 * @param logLevel one of {@link #LOG_LEVELS}
 * @param caFile the certificate of the own jurisdiction's authority
 * @param foreignCaFiles the certificate of each other jurisdiction's authority, by jurisdiction name
 * @param memoryMib the memory that the record stores of all shards may use for indexes, caches and buffers
 * @param listen where to bind, if that differs from the node's address in the topology
 * @param dialOverrides where to connect to other nodes, by node name, if that differs from the topology
 * @param deadNodeDelaySeconds how long a node must be silent before its replicas are rebuilt elsewhere; null for 300
 * @param auditDirectory null for {@code audit} in the data directory
 * @param healthPort serves the health endpoints without TLS; null for no such port
 * @param walDirectory holds the write-ahead logs; null for the data directory
 * @param cpus null to leave all threads to the scheduler of the kernel
 */
public record NodeConfig(
        int formatVersion,
        String node,
        Path topologyFile,
        Path clusterSecretFile,
        Path dataDirectory,
        @Nullable Path logFile,
        String logLevel,
        Path caFile,
        Path certFile,
        Path keyFile,
        Map<String, Path> foreignCaFiles,
        int memoryMib,
        @Nullable AddressOverride listen,
        @Nullable Map<String, AddressOverride> dialOverrides,
        @Nullable Integer deadNodeDelaySeconds,
        @Nullable Path auditDirectory,
        @Nullable Integer healthPort,
        @Nullable Path walDirectory,
        @Nullable Cpus cpus) {
    private static final int MIN_SECRET_BYTES = 16;
    public static final int FORMAT_VERSION = 1;
    public static final List<String> LOG_LEVELS = List.of("error", "warn", "info", "debug", "trace");
    public static final int MIN_MEMORY_MIB = 16;
    public static final int MIN_DEAD_NODE_DELAY_SECONDS = 5;

    /** Replaces parts of a node's address. A null part keeps the topology's value. */
    public record AddressOverride(
            @Nullable String host,
            @Nullable Integer port,
            @Nullable Integer borderPort,
            @Nullable Integer httpPort) {
        public AddressOverride {
            validatePort("port", port);
            validatePort("border_port", borderPort);
            validatePort("http_port", httpPort);
        }

        private static void validatePort(String name, @Nullable Integer port) {
            if (port != null && (port < 1 || port > 65_535)) {
                throw new IllegalArgumentException(name + " must be from 1 to 65535, not " + port);
            }
        }
    }

    /**
     * CPUs that are reserved for the threads on which requests wait.
     *
     * @param shards the CPU of each shard's loop
     * @param commits the CPUs that the commit threads of the logs share
     */
    public record Cpus(List<Integer> shards, List<Integer> commits) {
        public Cpus {
            List<Integer> numbers =
                    Stream.concat(shards.stream(), commits.stream()).toList();
            if (commits.isEmpty()
                    || Set.copyOf(numbers).size() < numbers.size()
                    || numbers.stream().anyMatch(cpu -> cpu < 0 || cpu >= CpuPinner.MAX_CPU_COUNT)) {
                throw new IllegalArgumentException(
                        "cpus needs different numbers from 0 to %d, and at least one in commits, not shards %s and commits %s"
                                .formatted(CpuPinner.MAX_CPU_COUNT - 1, shards, commits));
            }
        }

        List<Integer> listCpus() {
            return Stream.concat(shards.stream(), commits.stream()).toList();
        }
    }

    public NodeConfig {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException("format_version must be " + FORMAT_VERSION + ", not " + formatVersion);
        }
        if (!LOG_LEVELS.contains(logLevel)) {
            throw new IllegalArgumentException("log_level must be one of " + LOG_LEVELS + ", not '" + logLevel + "'");
        }
        AddressOverride.validatePort("health_port", healthPort);
        if (memoryMib < MIN_MEMORY_MIB) {
            throw new IllegalArgumentException("memory_mib must be at least " + MIN_MEMORY_MIB + ", not " + memoryMib);
        }
        if (deadNodeDelaySeconds != null && deadNodeDelaySeconds < MIN_DEAD_NODE_DELAY_SECONDS) {
            throw new IllegalArgumentException("dead_node_delay_seconds must be at least " + MIN_DEAD_NODE_DELAY_SECONDS
                    + ", not " + deadNodeDelaySeconds);
        }
    }

    /**
     * Reads {@code file}, and resolves relative paths against its directory.
     *
     * @throws IllegalArgumentException if a field is unknown, missing or invalid
     */
    public static NodeConfig read(Path file) throws IOException {
        try {
            return StrictJson.parseFile(file, NodeConfig.class).resolvePaths(file.toAbsolutePath());
        } catch (InvalidJsonException e) {
            throw new IllegalArgumentException("node configuration " + file + ": " + e.getMessage(), e);
        }
    }

    /** Writes the configuration with its paths as they are, so relative paths stay relative. */
    public void write(Path file) throws IOException {
        DataDirectory.replaceFile(file, StrictJson.encodeIndented(this));
    }

    public DiskPaths createDiskPaths() {
        return new DiskPaths(dataDirectory, walDirectory);
    }

    /** Returns the files that a start reads, other than this one and those in the data directory. */
    public List<Path> listInputFiles() {
        return Stream.concat(
                        Stream.of(topologyFile, clusterSecretFile, caFile, certFile, keyFile),
                        foreignCaFiles.values().stream())
                .toList();
    }

    private NodeConfig resolvePaths(Path file) {
        Map<String, Path> resolvedCaFiles = new TreeMap<>();
        foreignCaFiles.forEach((name, path) -> resolvedCaFiles.put(name, file.resolveSibling(path)));
        return new NodeConfig(
                formatVersion,
                node,
                file.resolveSibling(topologyFile),
                file.resolveSibling(clusterSecretFile),
                file.resolveSibling(dataDirectory),
                logFile == null ? null : file.resolveSibling(logFile),
                logLevel,
                file.resolveSibling(caFile),
                file.resolveSibling(certFile),
                file.resolveSibling(keyFile),
                resolvedCaFiles,
                memoryMib,
                listen,
                dialOverrides,
                deadNodeDelaySeconds,
                auditDirectory == null ? null : file.resolveSibling(auditDirectory),
                healthPort,
                walDirectory == null ? null : file.resolveSibling(walDirectory),
                cpus);
    }

    /** Reads the key of the customers' digests. */
    public static byte[] readClusterSecret(Path file) throws IOException {
        String text = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
        if (!text.matches("(\\p{XDigit}{2}){" + MIN_SECRET_BYTES + ",64}")) {
            throw new IllegalArgumentException(
                    file + " must hold a secret of " + MIN_SECRET_BYTES + " to 64 bytes, in hexadecimal");
        }
        return HexFormat.of().parseHex(text);
    }
}
