package io.domicile.cli.local;

import static java.util.Objects.requireNonNullElse;

import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.deploy.FirstStart;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.TopologyHolder;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.directory.DataDirectoryException;
import io.domicile.storage.directory.DiskPaths;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The process and the files of one local node. Its state is on disk, so any launcher process can control it. */
final class NodeProcess {
    static final Path LOG_FILE = Path.of("server.log");

    private static final int OUTPUT_TAIL_LINES = 10;

    private final ClusterDirectory cluster;
    private final Topology.Node node;
    private final Topology.Location location;
    private final Path directory;

    /**
     * The launcher's record of a node. It lies outside the data directory, so it survives the loss of that.
     *
     * @param process the latest process
     * @param diskIds every disk that the node has run with, in hexadecimal
     */
    private record LaunchRecord(int formatVersion, @Nullable ProcessIdentity process, List<String> diskIds) {
        static final LaunchRecord EMPTY = new LaunchRecord(1, null, List.of());
    }

    NodeProcess(ClusterDirectory cluster, Topology.Node node) {
        this.cluster = cluster;
        this.node = node;
        this.location = cluster.topology().locateNode(node.id());
        this.directory = cluster.getNodeDirectory(node);
    }

    Topology.Node getNode() {
        return node;
    }

    boolean isRemoved() {
        return node.state() == Topology.NodeState.REMOVED;
    }

    /** Returns whether {@code target} names the node, its region or its jurisdiction. */
    boolean belongsTo(String target) {
        return List.of(
                        node.name(),
                        location.getRegion().name(),
                        location.jurisdiction().name())
                .contains(target);
    }

    LocalStatus.Node readStatus() {
        Optional<ProcessIdentity> process = findLiveProcess();
        return new LocalStatus.Node(
                node.name(),
                location.jurisdiction().name(),
                location.getRegion().name(),
                process.map(ProcessIdentity::readState).orElse(ProcessState.DOWN),
                process.map(ProcessIdentity::pid).orElse(null),
                cluster.topology().countVotingReplicas(node.id()),
                node.host() + ":" + node.port(),
                "https://" + node.host() + ":" + node.httpPort(),
                directory,
                readDataDirectory());
    }

    Optional<ProcessIdentity> findLiveProcess() {
        return Optional.ofNullable(readRecord().process()).filter(process -> process.readState() != ProcessState.DOWN);
    }

    ProcessState readState() {
        return findLiveProcess().map(ProcessIdentity::readState).orElse(ProcessState.DOWN);
    }

    /** Returns nothing if the file is damaged or being wiped, since that must not prevent control of the process. */
    Optional<Topology> readStoredTopology() {
        try {
            return TopologyHolder.readStoredTopology(readDataDirectory())
                    .filter(stored ->
                            stored.clusterId().equals(cluster.topology().clusterId()));
        } catch (IOException unreadable) {
            return Optional.empty();
        }
    }

    /** Returns the node with the ports that it binds, which its configuration may override. */
    Topology.Node readListenAddress() {
        NodeConfig.AddressOverride listen = readConfig().listen();
        return listen == null
                ? node
                : new Topology.Node(
                        node.id(),
                        node.name(),
                        node.host(),
                        requireNonNullElse(listen.port(), node.port()),
                        requireNonNullElse(listen.borderPort(), node.borderPort()),
                        requireNonNullElse(listen.httpPort(), node.httpPort()));
    }

    boolean isListening() {
        return Ports.isListening(
                readListenAddress(), cluster.topology().jurisdictions().size() > 1);
    }

    private Path readDataDirectory() {
        return readConfig().dataDirectory();
    }

    /** Starts the process of a node that is down, and returns without waiting for it. */
    void launch(LocalSettings settings) throws IOException {
        if (Files.exists(getOutputFile())) {
            Files.move(getOutputFile(), directory.resolve("output.previous.log"), StandardCopyOption.REPLACE_EXISTING);
        }
        Process process = new ProcessBuilder(settings.createCommand(
                        "server", "--config", cluster.getConfigFile(node).toString()))
                .directory(directory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(getOutputFile().toFile()))
                .redirectErrorStream(true)
                .start();
        try {
            writeRecord(
                    ProcessIdentity.find(process.pid()).orElse(null),
                    readRecord().diskIds());
        } catch (RuntimeException e) {
            // No later command could find a process that is not recorded.
            process.destroyForcibly();
            throw e;
        }
    }

    /** Adds the current disk to the record, and returns all disks that the node has had. */
    List<Long> recordDiskIds() {
        LaunchRecord previous = readRecord();
        Set<Long> diskIds = previous.diskIds().stream()
                .map(HexFormat::fromHexDigitsToLong)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        diskIds.addAll(readLabelDiskIds());
        if (diskIds.size() > previous.diskIds().size()) {
            writeRecord(
                    previous.process(),
                    diskIds.stream().map(HexFormat.of()::toHexDigits).toList());
        }
        return List.copyOf(diskIds);
    }

    /** Destroys the data of a node that is down, and formats a new disk that retires all earlier ones. */
    void replaceDisk() {
        List<Long> diskIds = recordDiskIds();
        DiskPaths paths = readConfig().createDiskPaths();
        paths.listDirectories().forEach(CommandFiles::clearDirectory);
        DataDirectory.formatReplacement(paths, FirstStart.createStamp(cluster.topology(), node), diskIds);
    }

    /** Returns why the process exited, as far as its standard streams say. */
    String describeExit() {
        return "node %s exited; see %s and %s%s"
                .formatted(node.name(), directory.resolve(LOG_FILE), getOutputFile(), readTail(getOutputFile()));
    }

    /** Returns the last lines of a process's output, each indented after a line break. */
    static String readTail(Path outputFile) {
        try {
            List<String> lines = new String(Files.readAllBytes(outputFile), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            return lines.stream()
                    .skip(Math.max(0, lines.size() - OUTPUT_TAIL_LINES))
                    .map(line -> "\n  " + line)
                    .collect(Collectors.joining());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A damaged label must not prevent a wipe. Its ids were recorded when the node last started. */
    private List<Long> readLabelDiskIds() {
        Path dataDirectory = readDataDirectory();
        try {
            List<Long> diskIds = new ArrayList<>(DataDirectory.readRetiredDiskIds(dataDirectory));
            DataDirectory.readDiskId(dataDirectory).ifPresent(diskIds::add);
            return diskIds;
        } catch (DataDirectoryException damagedLabel) {
            return List.of();
        }
    }

    private NodeConfig readConfig() {
        try {
            return NodeConfig.read(cluster.getConfigFile(node));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private LaunchRecord readRecord() {
        return Files.exists(getRecordFile())
                ? CommandFiles.readJson(getRecordFile(), LaunchRecord.class)
                : LaunchRecord.EMPTY;
    }

    private void writeRecord(@Nullable ProcessIdentity process, List<String> diskIds) {
        CommandFiles.writeJson(getRecordFile(), new LaunchRecord(LaunchRecord.EMPTY.formatVersion(), process, diskIds));
    }

    private Path getRecordFile() {
        return directory.resolve("launch.json");
    }

    private Path getOutputFile() {
        return directory.resolve("output.log");
    }
}
