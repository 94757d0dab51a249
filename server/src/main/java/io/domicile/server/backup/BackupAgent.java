package io.domicile.server.backup;

import io.domicile.client.DomicileClient;
import io.domicile.core.backup.BackupException;
import io.domicile.core.backup.BackupShard;
import io.domicile.core.backup.RestorePoints;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.FatalErrors;
import io.domicile.server.json.StrictJson;
import io.domicile.server.metrics.Logging;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.segment.file.DamageMarker;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process of a backup agent. It needs no orderly stop, since a restart continues from its last checkpoint. */
public final class BackupAgent {
    private static final Logger LOG = LoggerFactory.getLogger(BackupAgent.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

    private final AgentFiles files;
    private final AgentCredentials credentials;
    private final Identity identity;
    private final List<AgentShard> shards = new ArrayList<>();
    private Topology storedTopology;

    private BackupAgent(AgentFiles files) throws IOException {
        this.files = files;
        credentials = new AgentCredentials(files);
        identity = credentials.getTls().getIdentity();
        storedTopology = files.readTopology();
    }

    /** Never returns. A mismatch of the files, and the agent's retirement, are {@link IllegalArgumentException}s for the operator. */
    public static void runAgent(AgentFiles files) throws IOException, InterruptedException {
        AgentFiles.Config config = files.readConfig();
        BackupAgent agent = new BackupAgent(files);
        Topology.Backup backup = agent.findBackup();
        // The label is not read again, because closing any descriptor of a file releases the process's lock.
        try (FileChannel label = FileChannel.open(files.findLabelFile(), StandardOpenOption.WRITE)) {
            require(label.tryLock() != null, "another process uses the repository in " + files.findDataDirectory());
            Logging.configureLog(
                    config.logFile() == null ? null : files.directory().resolve(config.logFile()), "info");
            agent.runShards(backup, Objects.requireNonNullElse(config.listenHost(), backup.host()));
        }
    }

    /** Returns the agent's entry in the map, once the certificate and the repository agree with it. */
    private Topology.Backup findBackup() throws IOException {
        AgentFiles.Label label = files.readLabel();
        require(
                identity.role() == Role.BACKUP
                        && identity.clusterId().equals(label.clusterId())
                        && identity.jurisdiction().equals(label.jurisdiction())
                        && identity.name().equals(label.name()),
                "%s is the certificate of %s %s in jurisdiction %s of cluster %s, but the repository belongs to backup %s in jurisdiction %s of cluster %s"
                        .formatted(
                                files.getCertFile(),
                                identity.role().getRoleName(),
                                identity.name(),
                                identity.jurisdiction(),
                                identity.clusterId(),
                                label.name(),
                                label.jurisdiction(),
                                label.clusterId()));
        Topology.Backup backup = storedTopology
                .findJurisdiction(label.jurisdiction())
                .flatMap(map -> map.findBackup(label.name()))
                .filter(each -> each.diskId().equals(label.diskId()))
                .orElseThrow(() -> new IllegalArgumentException(
                        files.getTopologyFile() + " does not list this repository; repeat 'backup add'"));
        requireNotRetired(backup.retired());
        requireSupportedLevel(storedTopology);
        return backup;
    }

    private void runShards(Topology.Backup backup, String listenHost) throws IOException, InterruptedException {
        try (DomicileClient client = DomicileClient.builder()
                .setTlsContexts(credentials.getTls())
                .setTopology(
                        storedTopology,
                        HexFormat.of()
                                .parseHex(
                                        Files.readString(files.getSecretFile()).strip()))
                .setIoThreadCount(storedTopology.shardCount())
                .build()) {
            RepositoryCheck check = new RepositoryCheck(files);
            check.requireOriginalFiles(storedTopology.shardCount());
            RestorePoints restorePoints = new RestorePoints(storedTopology.shardCount());
            for (int index = 0; index < storedTopology.shardCount(); index++) {
                shards.add(openShard(index, backup, client, restorePoints));
            }
            check.recordFirstStart();
            AgentAuthorizer authorizer = new AgentAuthorizer(credentials.getTls(), client);
            new AgentApi(credentials.getTls(), client, authorizer, shards).bindPort(listenHost, backup.port());
            LOG.info(
                    "Backup agent {} of jurisdiction {} listens on port {}",
                    backup.name(),
                    identity.jurisdiction(),
                    backup.port());
            confirmSettings(backup, authorizer);
            shards.forEach(AgentShard::start);
            authorizer.startSurveys();
            List<String> problems = List.of();
            while (true) {
                Thread.sleep(MAINTENANCE_INTERVAL);
                credentials.reloadChangedFiles();
                credentials.warnBeforeExpiry();
                Topology topology = client.getTopology();
                requireSupportedLevel(topology);
                storeTopology(topology);
                requireNotRetired(askShards(BackupShard::isRetired).contains(true));
                List<String> previous = problems;
                problems = askShards(shard -> shard.createReport().getProblem());
                problems.stream()
                        .filter(problem -> !problem.isEmpty() && !previous.contains(problem))
                        .forEach(problem -> LOG.warn("The backup makes no progress: {}", problem));
            }
        }
    }

    /** Waits for a node's map. The stored one has no checksum, and a wrong retention would discard history. */
    private void confirmSettings(Topology.Backup backup, AgentAuthorizer authorizer) throws InterruptedException {
        Optional<Topology> confirmed = authorizer.fetchTopology();
        if (confirmed.isEmpty()) {
            LOG.warn("The backup makes no progress until a node accepts its connection");
        }
        while (confirmed.isEmpty()) {
            Thread.sleep(MAINTENANCE_INTERVAL);
            credentials.reloadChangedFiles();
            confirmed = authorizer.fetchTopology();
        }
        requireSupportedLevel(confirmed.get());
        if (confirmed
                .get()
                .findJurisdiction(identity.jurisdiction())
                .flatMap(map -> map.findBackup(backup.name()))
                .filter(listed -> listed.diskId().equals(backup.diskId())
                        && listed.retentionSeconds() != backup.retentionSeconds())
                .isPresent()) {
            storeTopology(confirmed.get());
            throw new IllegalArgumentException(files.getTopologyFile()
                    + " was damaged: the nodes have another retention_seconds; start the agent again with their map");
        }
    }

    private AgentShard openShard(int index, Topology.Backup backup, DomicileClient client, RestorePoints restorePoints)
            throws IOException {
        Path damageMarker = files.findStoreDirectory(index).resolve(DamageMarker.NAME);
        boolean wasDamaged = Files.exists(damageMarker);
        try {
            return new AgentShard(index, files, backup, client, credentials, restorePoints, FatalErrors::haltProcess);
        } catch (BackupException e) {
            if (!wasDamaged) {
                // The next open finds the damage again, unless the operator has put intact files back.
                Files.deleteIfExists(damageMarker);
            }
            throw new IOException(
                    files.findStoreDirectory(index) + ": " + e.getMessage()
                            + "; put intact files back, or else run 'backup add' with a new name, and 'backup remove' once this repository is destroyed",
                    e);
        }
    }

    private <T> List<T> askShards(Function<BackupShard, T> question) {
        return shards.stream()
                .map(each -> each.<T>callShard((shard, result) -> result.accept(question.apply(shard)))
                        .join())
                .toList();
    }

    /** A restart must reach a node that still exists, and a seed needs the newest map. */
    private void storeTopology(Topology topology) {
        if (!topology.equals(storedTopology)) {
            try {
                DataDirectory.replaceFile(files.getTopologyFile(), StrictJson.encodeIndented(topology));
                storedTopology = topology;
            } catch (IOException e) {
                LOG.debug("Cannot store the maps: {}", e.toString());
            }
        }
    }

    /** An agent of an earlier release would store the events of a higher level without the parts that it does not know. */
    private void requireSupportedLevel(Topology topology) {
        int requiredLevel = topology.findJurisdiction(identity.jurisdiction())
                .orElseThrow()
                .features()
                .required()
                .level();
        require(
                requiredLevel <= FeatureSet.HIGHEST.level(),
                "the cluster requires feature level " + requiredLevel + ", but this release supports only level "
                        + FeatureSet.HIGHEST.level() + "; start the backup agent with the release of the nodes");
    }

    private void requireNotRetired(boolean isRetired) {
        require(
                !isRetired,
                "backup agent " + identity.name() + " was removed, so no erasure reaches its repository; destroy "
                        + files.directory());
    }

    private static void require(boolean condition, String detail) {
        if (!condition) {
            throw new IllegalArgumentException(detail);
        }
    }
}
