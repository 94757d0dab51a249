package io.domicile.cli.deploy;

import io.domicile.cli.connection.AdminClient;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.core.catalog.BackupEdits;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.TopologyRules;
import io.domicile.server.backup.AgentFiles;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.Credential;
import io.domicile.server.pki.PemFiles;
import io.domicile.storage.disk.FileDisk;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes the directory of a new backup agent, and lists the agent in the catalog. Repeating an interrupted call completes it.
 *
 * @param logFile relative to the agent's directory; null to log to standard error
 */
public record BackupInstaller(
        ClusterDirectory directory, int memoryMib, @Nullable Path logFile) {
    private static final SecureRandom RANDOM = new SecureRandom();

    public BackupInstaller {
        CommandException.requireArgument(
                memoryMib >= NodeConfig.MIN_MEMORY_MIB,
                "--memory-mib must be at least %d, not %d".formatted(NodeConfig.MIN_MEMORY_MIB, memoryMib));
    }

    /** The files come first, because every erasure waits for an agent from the moment that the map lists it. */
    public Topology.Backup addBackup(String name, String region, String host, int port, Duration retention)
            throws IOException {
        Topology.requireValidName(name);
        TopologyRules.validateHost(host, "backup agent " + name);
        String jurisdiction = directory.locateRegion(region).jurisdiction().name();
        AgentFiles files = directory.getAgentFiles(name);
        try (Router router = Router.connectDirectory(directory, region, Role.ADMIN, UnaryOperator.identity())) {
            AdminClient admin = router.getAdminClient(jurisdiction);
            Topology known = directory
                    .withTopology(admin.executeRequest(new AdminRequest.ReadMap(), Topology.class))
                    .topology();
            boolean isRepeated = Files.exists(files.getConfigFile()) && Files.exists(files.findLabelFile());
            String diskId =
                    isRepeated ? files.readLabel().diskId() : HexFormat.of().toHexDigits(RANDOM.nextLong());
            Topology.Backup backup =
                    new Topology.Backup(name, region, host, port, diskId, retention.toSeconds(), false);
            // It refuses what the catalog would.
            BackupEdits.addBackup(known, backup);
            if (isRepeated) {
                CommandException.requireArgument(
                        Identity.parseCertificate(PemFiles.readCertificate(files.getCertFile()))
                                .region()
                                .equals(region),
                        files.directory() + " holds an agent of another region");
            } else {
                writeFiles(files, backup, jurisdiction);
            }
            Topology updated = admin.executeRequest(new AdminRequest.AddBackup(backup), Topology.class);
            CommandFiles.writeAfterChange(
                    "the catalog lists the agent, and repeating the command completes its files",
                    () -> CommandFiles.writeJson(
                            files.getTopologyFile(),
                            directory.saveTopology(updated).topology()));
            return backup;
        }
    }

    private void writeFiles(AgentFiles files, Topology.Backup backup, String jurisdiction) throws IOException {
        Credential credential = directory
                .readAuthority(jurisdiction)
                .issueBackupCredential(
                        backup.region(), backup.name(), backup.host(), CertificateAuthority.DEFAULT_VALIDITY);
        Files.createDirectories(files.directory());
        Files.setPosixFilePermissions(files.directory(), PosixFilePermissions.fromString("rwx------"));
        new CredentialFiles(files.getCaFile(), files.getCertFile(), files.getKeyFile())
                .write(directory.readTrustedAuthorities(jurisdiction), credential);
        new IssuedUsers(directory).addUser(backup.region(), backup.name());
        ClusterProvisioner.writeSecret(files.getSecretFile(), Files.readString(directory.getSecretFile()));
        CommandFiles.writeJson(files.getConfigFile(), new AgentFiles.Config(logFile, memoryMib));
        Files.createDirectories(files.findDataDirectory());
        Files.write(files.getNeverStartedFile(), new byte[0]);
        // Written last, so it marks a complete directory.
        CommandFiles.writeJson(
                files.findLabelFile(),
                new AgentFiles.Label(directory.topology().clusterId(), jurisdiction, backup.name(), backup.diskId()));
        for (Path written : List.of(
                files.findDataDirectory(), files.directory(), files.directory().resolve(".."), directory.root())) {
            FileDisk.syncDirectory(written);
        }
    }
}
