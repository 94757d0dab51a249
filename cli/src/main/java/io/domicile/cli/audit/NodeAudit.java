package io.domicile.cli.audit;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.deploy.FirstStart;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.SettingsFile;
import io.domicile.server.TopologyHolder;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.directory.DiskPaths;
import io.domicile.storage.directory.LogDirectory;
import io.domicile.storage.directory.ReadOnlyDataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Audits one data directory against the configuration of the node that should own it. */
final class NodeAudit {
    /** The default location of the daily log of operator commands, which holds no contents. */
    private static final Pattern OPERATOR_LOG = Pattern.compile("audit/\\d{4}-\\d{2}-\\d{2}\\.jsonl");

    private NodeAudit() {}

    static AuditReport.NodeReport auditDirectory(NodeConfig config, DiskPaths paths) throws IOException {
        Topology configured = CommandFiles.readJson(config.topologyFile(), Topology.class);
        Topology.Node node = configured
                .findNode(config.node())
                .orElseThrow(() -> CommandException.createInvalidArgument(
                        "node " + config.node() + " is not in " + config.topologyFile()));
        try (ReadOnlyDataDirectory directory = ReadOnlyDataDirectory.open(paths)) {
            List<Finding> findings = new ArrayList<>();
            for (Path root : directory.listDirectories()) {
                findings.addAll(findUnexpectedFiles(directory, root));
            }
            DataDirectory.Stamp expectedStamp = FirstStart.createStamp(configured, node);
            boolean isOwnDirectory = directory.getStamp().equals(expectedStamp);
            if (!isOwnDirectory) {
                findings.add(new Finding(
                        Finding.Kind.FOREIGN_DIRECTORY,
                        ".",
                        null,
                        "it belongs to " + directory.getStamp() + ", not to " + expectedStamp));
            }
            Set<Integer> partitions = isOwnDirectory
                    ? Set.copyOf(readTopology(configured, directory).listPartitions(node.id()))
                    : Set.of();
            long scannedBytes = 0;
            long customerCount = 0;
            for (LogDirectory log : directory.listLogDirectories()) {
                List<ShardAudit.Result> shards = ShardAudit.auditShards(directory, log, shardIndex -> digest -> {
                    int partition = configured.getPartition(digest);
                    return partitions.contains(partition) && configured.getShard(partition) == shardIndex;
                });
                for (ShardAudit.Result shard : shards) {
                    scannedBytes += shard.scannedBytes();
                    customerCount += shard.customerCount();
                    findings.addAll(shard.findings());
                }
            }
            String diskId = HexFormat.of().toHexDigits(directory.getDiskId());
            return new AuditReport.NodeReport(
                    node.name(), directory.getPath(), diskId, scannedBytes, customerCount, findings);
        }
    }

    /** Returns the newest replica map that the node knows. */
    private static Topology readTopology(Topology configured, ReadOnlyDataDirectory directory) throws IOException {
        Topology topology = configured;
        for (Topology.Jurisdiction stored : TopologyHolder.readStoredTopology(directory.getPath())
                .orElse(configured)
                .jurisdictions()) {
            topology = topology.withJurisdiction(stored);
        }
        return topology;
    }

    /** Reports what the scanners of the shards do not read. */
    private static List<Finding> findUnexpectedFiles(ReadOnlyDataDirectory directory, Path root) throws IOException {
        Set<Path> scannedDirectories = new HashSet<>();
        directory.listLogDirectories().forEach(log -> scannedDirectories.add(log.path()));
        for (int shardIndex = 0; shardIndex < directory.getStamp().shardCount(); shardIndex++) {
            scannedDirectories.add(directory.getStoreDirectory(shardIndex));
        }
        Set<Path> metadataFiles = new HashSet<>(directory.listMetadataFiles());
        metadataFiles.add(directory.getPath().resolve(SettingsFile.FILE_NAME));
        metadataFiles.add(directory.getPath().resolve(SettingsFile.FILE_NAME + DataDirectory.TEMPORARY_SUFFIX));
        metadataFiles.add(directory.getPath().resolve(TopologyHolder.FILE_NAME));
        metadataFiles.add(directory.getPath().resolve(TopologyHolder.SPARE_FILE_NAME));
        metadataFiles.add(directory.getPath().resolve(TopologyHolder.PREVIOUS_FILE_NAME));
        return findUnexpectedFiles(
                directory.getPath(),
                root,
                path -> metadataFiles.contains(path)
                        || OPERATOR_LOG
                                .matcher(directory.getPath().relativize(path).toString())
                                .matches()
                        || scannedDirectories.contains(path.getParent()));
    }

    /** Names the files below {@code root} relative to {@code base}. */
    static List<Finding> findUnexpectedFiles(Path base, Path root, Predicate<Path> isExpected) throws IOException {
        try (Stream<Path> files = Files.find(root, Integer.MAX_VALUE, (path, attributes) -> {
            return attributes.isRegularFile()
                    ? !isExpected.test(path) && attributes.size() > 0
                    : !attributes.isDirectory();
        })) {
            return files.sorted()
                    .map(file -> new Finding(
                            Finding.Kind.UNEXPECTED_FILE,
                            base.relativize(file).toString(),
                            null,
                            "no node writes this file"))
                    .toList();
        }
    }
}
