package io.domicile.cli.audit;

import io.domicile.cli.console.CommandException;
import io.domicile.protocol.Topology;
import io.domicile.server.backup.AgentFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Audits the repository of a stopped backup agent. */
final class BackupAudit {
    private BackupAudit() {}

    /** {@code dataDirectory} is the agent's, or a copy of it. */
    static AuditReport.NodeReport auditRepository(AgentFiles files, Path dataDirectory) throws IOException {
        AgentFiles.Label label = files.readLabel();
        Topology topology = files.readTopology();
        Path labelFile = dataDirectory.resolve(files.findLabelFile().getFileName());
        List<Finding> findings = new ArrayList<>();
        if (Files.mismatch(labelFile, files.findLabelFile()) >= 0) {
            findings.add(
                    new Finding(Finding.Kind.FOREIGN_DIRECTORY, ".", null, "it does not belong to " + label.name()));
        }
        try (FileChannel channel = FileChannel.open(labelFile)) {
            CommandException.requireArgument(
                    channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) != null,
                    "backup agent " + label.name() + " is running; stop it, or audit a copy with --data-dir");
            Set<Path> storeDirectories = new HashSet<>();
            long scannedBytes = 0;
            long customerCount = 0;
            for (int index = 0; index < topology.shardCount(); index++) {
                int shardIndex = index;
                Path store =
                        dataDirectory.resolve(files.findStoreDirectory(index).getFileName());
                if (Files.isDirectory(store)) {
                    storeDirectories.add(store);
                    ShardAudit.Result shard = ShardAudit.auditStore(
                            dataDirectory,
                            store,
                            digest -> digest.isCatalog()
                                    || topology.getShard(topology.getPartition(digest)) == shardIndex);
                    scannedBytes += shard.scannedBytes();
                    // The agent's own state has the catalog's digest.
                    customerCount += Math.max(0, shard.customerCount() - 1);
                    findings.addAll(shard.findings());
                }
            }
            findings.addAll(NodeAudit.findUnexpectedFiles(
                    dataDirectory,
                    dataDirectory,
                    path -> path.equals(labelFile) || storeDirectories.contains(path.getParent())));
            return new AuditReport.NodeReport(
                    label.name(), dataDirectory, label.diskId(), scannedBytes, customerCount, findings);
        }
    }
}
