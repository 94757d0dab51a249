package io.domicile.cli.local;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Topology;
import io.domicile.server.backup.AgentFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The process of one local backup agent. Its state is on disk, so any launcher process can control it. */
record AgentProcess(ClusterDirectory cluster, String jurisdiction, Topology.Backup backup) {
    static final Path LOG_FILE = Path.of("backup.log");

    /** Lists the agents whose files are in the cluster directory, retired ones included. */
    static List<AgentProcess> listAgents(ClusterDirectory cluster) {
        return cluster.topology().jurisdictions().stream()
                .flatMap(map -> map.backups().stream().map(backup -> new AgentProcess(cluster, map.name(), backup)))
                .filter(agent -> Files.exists(agent.getFiles().getConfigFile()))
                .toList();
    }

    Optional<ProcessIdentity> findLiveProcess() {
        return Files.exists(getRecordFile())
                ? Optional.of(CommandFiles.readJson(getRecordFile(), ProcessIdentity.class))
                        .filter(process -> process.readState() != ProcessState.DOWN)
                : Optional.empty();
    }

    LocalStatus.Backup readStatus() {
        Optional<ProcessIdentity> process = findLiveProcess();
        return new LocalStatus.Backup(
                backup.name(),
                jurisdiction,
                backup.region(),
                process.map(ProcessIdentity::readState).orElse(ProcessState.DOWN),
                process.map(ProcessIdentity::pid).orElse(null),
                getFiles().directory());
    }

    /** Starts the process of an agent that is down, and returns without waiting for it. */
    void launch(LocalSettings settings) throws IOException {
        Process process = new ProcessBuilder(settings.createCommand(
                        "backup", "run", "--config", getFiles().getConfigFile().toString()))
                .directory(getFiles().directory().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(getOutputFile().toFile())
                .redirectErrorStream(true)
                .start();
        try {
            ProcessIdentity.find(process.pid())
                    .ifPresent(identity -> CommandFiles.writeJson(getRecordFile(), identity));
        } catch (RuntimeException e) {
            // No later command could find a process that is not recorded.
            process.destroyForcibly();
            throw e;
        }
    }

    /** Throws if the process has exited. */
    boolean isListening() {
        if (findLiveProcess().isEmpty()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "backup agent " + backup.name() + " exited; see " + getOutputFile()
                            + NodeProcess.readTail(getOutputFile()));
        }
        return Ports.isListening(backup.port());
    }

    private AgentFiles getFiles() {
        return cluster.getAgentFiles(backup.name());
    }

    private Path getRecordFile() {
        return getFiles().directory().resolve("launch.json");
    }

    private Path getOutputFile() {
        return getFiles().directory().resolve("output.log");
    }
}
