package io.domicile.cli.local;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.DirectoryLock;
import io.domicile.cli.console.Polling;
import io.domicile.cli.deploy.BackupInstaller;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Controls the backup agents of a local cluster, as of one reading of its directory. */
record LocalBackups(ClusterDirectory directory, LocalSettings settings) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** Returns the jurisdiction's agent, which it adds in the last region if there is none. */
    String addBackup(String jurisdiction, Duration retention) throws IOException {
        Topology topology = directory.topology();
        Topology.Jurisdiction map = topology.findJurisdiction(jurisdiction)
                .orElseThrow(() -> CommandException.createInvalidArgument(
                        "jurisdiction '" + jurisdiction + "' is not one of " + topology.listJurisdictionNames()));
        if (!map.listActiveBackups().isEmpty()) {
            return map.listActiveBackups().getFirst().name();
        }
        String name = new BackupInstaller(directory, settings.getStoreMemoryMib(), AgentProcess.LOG_FILE)
                .addBackup(
                        jurisdiction + "-backup-" + map.backups().size(),
                        map.regions().getLast().name(),
                        LocalTopology.HOST,
                        LocalTopology.findUnusedPorts(topology),
                        retention)
                .name();
        // 'backup seed' finds the agent in the node's own file.
        Topology updated = ClusterDirectory.open(directory.root()).topology();
        for (Topology.Region region : map.regions()) {
            for (Topology.Node node : region.nodes()) {
                Path file = directory.getNodeDirectory(node).resolve(ClusterDirectory.TOPOLOGY_FILE);
                if (Files.exists(file)) {
                    CommandFiles.writeJson(file, updated);
                }
            }
        }
        return name;
    }

    boolean hasAgent(String name) {
        return !selectAgents(name::equals).isEmpty();
    }

    /** Starts the selected agents that are down and not retired, and returns once they listen. */
    void startAgents(Predicate<String> nameFilter) throws IOException {
        List<AgentProcess> agents = selectAgents(nameFilter).stream()
                .filter(agent -> !agent.backup().retired())
                .toList();
        DirectoryLock.runExclusively(directory.root(), () -> {
            for (AgentProcess agent : agents) {
                if (agent.findLiveProcess().isEmpty()) {
                    agent.launch(settings);
                }
            }
        });
        waitUntil("listen", () -> agents.stream().allMatch(AgentProcess::isListening));
    }

    /** An agent needs no orderly stop. */
    void killAgents(Predicate<String> nameFilter) {
        List<ProcessIdentity> processes = selectAgents(nameFilter).stream()
                .flatMap(agent -> agent.findLiveProcess().stream())
                .toList();
        Signal.KILL.send(processes);
        waitUntil("exit", () -> processes.stream().allMatch(process -> process.readState() == ProcessState.DOWN));
    }

    /** Omits the retired agents that are down. */
    List<LocalStatus.Backup> listStatuses() {
        return AgentProcess.listAgents(directory).stream()
                .filter(agent ->
                        !agent.backup().retired() || agent.findLiveProcess().isPresent())
                .map(AgentProcess::readStatus)
                .toList();
    }

    private List<AgentProcess> selectAgents(Predicate<String> nameFilter) {
        return AgentProcess.listAgents(directory).stream()
                .filter(agent -> nameFilter.test(agent.backup().name()))
                .toList();
    }

    private static void waitUntil(String action, BooleanSupplier condition) {
        if (!Polling.waitUntil(TIMEOUT, POLL_INTERVAL, condition)) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "timed out after %d s waiting for the backup agents to %s".formatted(TIMEOUT.toSeconds(), action));
        }
    }
}
