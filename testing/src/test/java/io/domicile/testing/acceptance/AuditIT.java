package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code audit} on a clean cluster, and on data directories with planted copies. */
class AuditIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final int CUSTOMER_COUNT = 40;

    private final Curl euAdmin = new Curl(CLUSTER, "eu-1", "admin");

    @TempDir
    Path directory;

    @Test
    void findsPlantedCopiesAndNothingElse() throws IOException {
        for (int index = 0; index < CUSTOMER_COUNT; index++) {
            String customerId = "eu:" + index;
            euAdmin.createCustomer(customerId);
            euAdmin.putRecord(customerId, "key", "value");
        }
        CommandResult running = runAudit("eu-1", getDataDirectory("eu-1"));
        assertThat(running.exitCode()).isOne();
        assertThat(running.stderr()).contains("locked by a running node");

        CLUSTER.runLocal("stop");
        Path beforeMove = copyDataDirectory("eu-1");
        CLUSTER.startAllNodes();
        String digest = moveCustomer("eu:0");
        writeUntilCheckpoint("eu:1");
        CLUSTER.runLocal("stop");

        JsonNode clean = parseReport(CLUSTER.runCommand("audit", "-o", "json").requireSuccess());
        assertThat(clean.required("finding_count").asInt()).isZero();
        assertThat(clean.findValuesAsText("customer_count")).hasSize(9).anyMatch(count -> !count.equals("0"));

        Path oldLog = copyDataDirectory("eu-1");
        plantSegments(beforeMove, oldLog, "log", "");
        assertThat(listFindings("eu-1", oldLog)).contains("erased_generation " + digest);

        Path foreignStore = copyDataDirectory("us-1");
        plantSegments(getDataDirectory("eu-1"), foreignStore, "store", "99");
        assertThat(listFindings("us-1", foreignStore)).anyMatch(finding -> finding.startsWith("not_resident"));
        assertThat(listFindings("us-1", beforeMove)).contains("foreign_directory -", "foreign_partition " + digest);

        Path strayBytes = copyDataDirectory("eu-2");
        Files.writeString(strayBytes.resolve("export.jsonl"), "value");
        Files.writeString(listSegments(strayBytes, "log").getLast(), "value", StandardOpenOption.APPEND);
        Files.writeString(strayBytes.resolve("shard-0/store/backup"), "value");
        assertThat(listFindings("eu-2", strayBytes))
                .containsExactlyInAnyOrder("unexpected_file -", "unattributed_bytes -", "unattributed_bytes -");
    }

    /** Records reach the store only with a checkpoint, which ends by deleting the first segment of the log. */
    private void writeUntilCheckpoint(String customerId) throws IOException {
        Path valueFile = Files.write(directory.resolve("value"), new byte[Limits.MAX_VALUE_BYTES]);
        for (long bytes = 0; bytes < ShardSettings.DEFAULT.checkpointBytes(); bytes += Limits.MAX_VALUE_BYTES) {
            euAdmin.putRecord(customerId, "document", "@" + valueFile);
        }
        for (String region : List.of("eu-1", "eu-2", "eu-3")) {
            List<Path> shardDirectories;
            try (Stream<Path> files = Files.list(getDataDirectory(region))) {
                shardDirectories = files.filter(file -> Files.isDirectory(file.resolve("log")))
                        .toList();
            }
            ClusterExtension.waitUntil(
                    region + " has truncated a log",
                    () -> shardDirectories.stream()
                            .anyMatch(shard -> Files.notExists(shard.resolve("log/segment-0000000000000000"))));
        }
    }

    /** Moves the customer to br, and returns its digest. */
    private String moveCustomer(String customerId) {
        return MoveId.parse(euAdmin.moveCustomer(customerId, "br-1").getField("move_id"))
                .digest()
                .toString();
    }

    private Path copyDataDirectory(String region) throws IOException {
        Path copy = Files.createTempDirectory(directory, region).resolve("data");
        CommandResult.runCommand(List.of(
                        "cp", "-R", "--sparse=always", getDataDirectory(region).toString(), copy.toString()))
                .requireSuccess();
        return copy;
    }

    /** Copies the segments of each shard's log or store, with {@code suffix} after their names. */
    private static void plantSegments(Path source, Path target, String subdirectory, String suffix) throws IOException {
        for (Path file : listSegments(source, subdirectory)) {
            Files.write(target.resolve(source.relativize(file) + suffix), Files.readAllBytes(file));
        }
    }

    private static List<Path> listSegments(Path dataDirectory, String subdirectory) throws IOException {
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            return files.filter(file -> file.getParent().endsWith(subdirectory)
                            && file.getFileName().toString().startsWith("segment-"))
                    .sorted()
                    .toList();
        }
    }

    /** Returns the kind and digest of each finding of an audit that must fail. */
    private static List<String> listFindings(String region, Path dataDirectory) throws IOException {
        CommandResult result = runAudit(region, dataDirectory);
        assertThat(result.exitCode()).isOne();
        assertThat(result.stderr()).contains("check_failed");
        List<String> findings = new ArrayList<>();
        for (JsonNode finding : parseReport(result).requiredAt("/nodes/0/findings")) {
            findings.add(finding.required("kind").asText() + " "
                    + (finding.hasNonNull("digest") ? finding.get("digest").asText() : "-"));
        }
        return findings;
    }

    private static CommandResult runAudit(String region, Path dataDirectory) {
        String configFile = getNodeDirectory(region).resolve("node.json").toString();
        return CommandResult.runInProcess(
                "audit", "--config", configFile, "--data-dir", dataDirectory.toString(), "-o", "json");
    }

    private static JsonNode parseReport(CommandResult result) throws IOException {
        return ClusterExtension.MAPPER.readTree(result.stdout());
    }

    private static Path getNodeDirectory(String region) {
        return Path.of(CLUSTER.getNodeField(region, "directory"));
    }

    private static Path getDataDirectory(String region) {
        return Path.of(CLUSTER.getNodeField(region, "data_directory"));
    }
}
