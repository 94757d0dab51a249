package io.domicile.testing.harness;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Polling;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.LocalStatus;
import io.domicile.client.DomicileClient;
import io.domicile.server.TopologyHolder;
import io.domicile.server.admin.JurisdictionHealth;
import io.domicile.testing.harness.RunLog.Check;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Acts as the operator of one jurisdiction: it replaces and damages disks, restarts nodes and awaits recovery. */
final class NodeSupervisor {
    private static final int MAX_ERROR_CHARS = 2000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(60);

    /** The label and the map. They have no second copy, so a node does not start if one is corrupt. */
    private static final Set<String> IDENTITY_FILE_NAMES = Set.of("label", TopologyHolder.FILE_NAME);

    private final LocalCluster processes;
    private final DomicileClient adminClient;
    private final FileChecker fileChecker;
    private final Path backupDirectory;
    private final RunLog log;
    private final Map<String, Path> backupsByNode = new HashMap<>();
    private final Set<Path> corruptedIdentityFiles = new HashSet<>();
    private @Nullable String corruptedNode;
    private @Nullable String deadNode;

    /** Creates the supervisor of the jurisdiction of {@code adminClient}. */
    NodeSupervisor(
            LocalCluster processes,
            DomicileClient adminClient,
            FileChecker fileChecker,
            Path backupDirectory,
            RunLog log) {
        this.processes = processes;
        this.adminClient = adminClient;
        this.fileChecker = fileChecker;
        this.backupDirectory = backupDirectory;
        this.log = log;
    }

    /** Returns the nodes that should be running. */
    List<LocalStatus.Node> listNodes() {
        return processes.getStatus().nodes().stream()
                .filter(node -> node.jurisdiction().equals(adminClient.getJurisdiction()))
                .filter(node -> !node.name().equals(deadNode))
                .toList();
    }

    boolean hasDeadNode() {
        return deadNode != null;
    }

    /** Kills a node that stays down until {@link #releaseDeadNode}. */
    void killDeadNode(String node) throws IOException {
        killNodes(node);
        deadNode = node;
    }

    void releaseDeadNode(boolean startsNode) throws IOException {
        String node = Objects.requireNonNull(deadNode);
        deadNode = null;
        if (startsNode) {
            startNodes(node);
        }
    }

    /** Gives the node with a flipped bit, if there is one, a new disk. */
    void replaceCorruptedDisk() throws IOException {
        String node = corruptedNode;
        if (node != null) {
            restartExitedNodes(node);
            wipeNode(node);
            startNodes(node);
        }
    }

    /** Corruption may stay undetected, so until that node is wiped, no other one may lose state. */
    Optional<LocalStatus.Node> findCorruptedNode() {
        return listNodes().stream()
                .filter(node -> node.name().equals(corruptedNode))
                .findFirst();
    }

    /** Sends SIGKILL. A node of {@code target} that was already down has exited by itself. */
    void killNodes(String target) throws IOException {
        restartExitedNodes(target);
        processes.kill(target);
    }

    void terminateNode(LocalStatus.Node node) {
        Optional<ProcessHandle> process = Optional.ofNullable(node.pid()).flatMap(ProcessHandle::of);
        process.ifPresent(ProcessHandle::destroy);
        if (!Polling.waitUntil(
                SHUTDOWN_TIMEOUT,
                POLL_INTERVAL,
                () -> process.filter(ProcessHandle::isAlive).isEmpty())) {
            log.reportViolation(Check.LIVENESS, node.name() + " did not exit after SIGTERM");
        }
    }

    /** Starts nodes. If one refuses its corrupted label or map, it gets a new disk, as the operator would give it. */
    void startNodes(String target) throws IOException {
        List<String> names = processes.listNodeNames(target);
        if (deadNode != null && names.contains(deadNode)) {
            for (LocalStatus.Node node : listNodes()) {
                if (names.contains(node.name())) {
                    startNodes(node.name());
                }
            }
            return;
        }
        try {
            // A node that still runs must crash, not stop gracefully.
            processes.kill(target);
            processes.restart(target);
        } catch (CommandException e) {
            String node = corruptedNode;
            String message = String.valueOf(e.getMessage());
            if (node == null
                    || !message.startsWith("node " + node + " exited")
                    || corruptedIdentityFiles.stream().noneMatch(file -> message.contains(file.toString()))) {
                throw e;
            }
            log.printEvent(node + " refused its corrupted files: " + e.getMessage());
            log.incrementCounter("starts_refused_after_corruption");
            wipeNode(node);
            processes.restart(target);
        }
    }

    void wipeNode(String node) throws IOException {
        processes.wipe(node);
        // The wipe attests that the old disk is destroyed, so no copy of it may return.
        backupsByNode.remove(node);
        if (node.equals(corruptedNode)) {
            corruptedNode = null;
            corruptedIdentityFiles.clear();
        }
    }

    void corruptNode(LocalStatus.Node node, RandomGenerator random) throws IOException {
        corruptedNode = node.name();
        DataFiles.Corruption corruption = DataFiles.corruptRandomFile(node.dataDirectory(), random);
        String relativePath = node.dataDirectory().relativize(corruption.file()).toString();
        if (IDENTITY_FILE_NAMES.contains(relativePath)) {
            corruptedIdentityFiles.add(corruption.file());
        }
        log.printEvent(node.name() + ": corrupted " + relativePath + " at offset " + corruption.offset());
    }

    /** Replaces the files of a node that is down with a complete copy. */
    void replaceFilesWithCopy(LocalStatus.Node node) throws IOException {
        Path copy = backupDirectory.resolve(node.jurisdiction());
        DataFiles.replaceDirectory(node.dataDirectory(), copy);
        DataFiles.replaceDirectory(copy, node.dataDirectory());
    }

    void discardBackups() {
        backupsByNode.clear();
    }

    /** Copies the data directory of a running node, unless {@code keepsOlderBackup} and there is one. */
    void createBackup(LocalStatus.Node node, boolean keepsOlderBackup) throws IOException {
        if (!keepsOlderBackup || !backupsByNode.containsKey(node.name())) {
            Path backup = backupDirectory.resolve(node.name());
            processes.pause(node.name());
            DataFiles.replaceDirectory(node.dataDirectory(), backup);
            processes.resume(node.name());
            backupsByNode.put(node.name(), backup);
        }
    }

    void restoreBackup(LocalStatus.Node node) throws IOException {
        Path backup = backupsByNode.get(node.name());
        if (backup != null) {
            fileChecker.exemptRestoredCustomers(node, backup);
            DataFiles.replaceDirectory(backup, node.dataDirectory());
        }
    }

    /** Waits until every replica is caught up and every group is led at home. Returns false after a timeout. */
    boolean waitForRecovery(Duration timeout) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            restartExitedNodes(adminClient.getJurisdiction());
            List<String> problems = JurisdictionHealth.fetch(adminClient).join().listProblems();
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            if (problems.isEmpty()) {
                log.recordMaximum("max_recovery_millis", elapsed.toMillis());
                listNodes().forEach(node -> fileChecker.endExemption(node, timeout));
                return true;
            }
            if (elapsed.compareTo(timeout) > 0) {
                log.reportViolation(
                        Check.LIVENESS,
                        "%s did not recover within %d s: %s"
                                .formatted(adminClient.getJurisdiction(), timeout.toSeconds(), problems));
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Starts the nodes of {@code target} that are down, although no fault stopped them. */
    void restartExitedNodes(String target) throws IOException {
        for (LocalStatus.Node node : listNodes()) {
            if (node.pid() != null || !processes.listNodeNames(target).contains(node.name())) {
                continue;
            }
            log.reportViolation(
                    Check.PROCESS_EXIT,
                    "%s exited; see the logs in %s. Last error: %s. Output: %s"
                            .formatted(
                                    node.name(),
                                    node.directory(),
                                    readLastError(node),
                                    Files.readString(node.directory().resolve("output.log"))));
            startNodes(node.name());
        }
    }

    private static String readLastError(LocalStatus.Node node) throws IOException {
        String serverLog = Files.readString(node.directory().resolve("server.log"));
        int offset = serverLog.lastIndexOf(" ERROR ");
        return offset < 0
                ? "none"
                : serverLog.substring(offset, Math.min(serverLog.length(), offset + MAX_ERROR_CHARS));
    }
}
