package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.domicile.cli.deploy.FirstStart;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalOptions;
import io.domicile.protocol.Topology;
import io.domicile.server.DomicileServer;
import io.domicile.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs nodes on mounted images of file systems that do not overwrite in place. */
@Timeout(120)
class VolumeIT {
    @TempDir
    Path directory;

    private final List<DomicileServer> servers = new ArrayList<>();
    private Path mountPoint;

    @AfterEach
    void stopNodesAndUnmount() {
        servers.forEach(DomicileServer::close);
        if (mountPoint != null) {
            CommandResult.runCommand(List.of("umount", "--lazy", mountPoint.toString()))
                    .requireSuccess();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            mkfs.btrfs -q image                                 | loop              | btrfs
            mkfs.ext4 -q image                                  | loop,data=journal | ext4 with data=journal
            mkfs.ext4 -q image && tune2fs -o journal_data image | loop              | ext4 with data=journal
            """)
    void serverFormatsNeitherANewNorAReplacementDisk(String formatScript, String mountOptions, String fileSystem)
            throws IOException {
        ClusterDirectory cluster = createClusterOnImage(formatScript, "-o " + mountOptions);
        Path configFile = cluster.getConfigFile(cluster.topology().listNodes().getFirst());

        for (String option : List.of("--bootstrap", "--restored", "--output=text")) {
            CommandResult result = CommandResult.runInProcess("server", "--config", configFile.toString(), option);

            assertThat(result.exitCode()).isOne();
            assertThat(result.stderr()).contains("file system " + fileSystem + ", which does not overwrite in place");
            assertThat(NodeConfig.read(configFile).dataDirectory()).doesNotExist();
        }
    }

    @Test
    void serverFormatsNoVolatileDisk() throws IOException {
        ClusterDirectory cluster = createClusterOnImage("true", "-t tmpfs");
        Path configFile = cluster.getConfigFile(cluster.topology().listNodes().getFirst());

        CommandResult result = CommandResult.runInProcess("server", "--config", configFile.toString(), "--bootstrap");

        assertThat(result.stderr()).contains("file system tmpfs, which loses all records at a reboot");
        assertThat(NodeConfig.read(configFile).dataDirectory()).doesNotExist();
    }

    @Test
    void receiptsOfExistingDirectoriesSayThatTheBytesWereNotOverwritten() throws IOException {
        ClusterDirectory cluster = createClusterOnImage("mkfs.btrfs -q image", "-o loop");
        for (Topology.Node node : cluster.topology().listNodes()) {
            new FirstStart(cluster.getConfigFile(node)).prepareDataDirectory(true, false);
            servers.add(DomicileServer.start(NodeConfig.read(cluster.getConfigFile(node)), false));
        }
        String root = "--dir=" + cluster.root();
        String receiptFile = directory.resolve("receipt.json").toString();
        String expected = "the bytes were not overwritten on eu-1-0 (btrfs), eu-2-0 (btrfs), eu-3-0 (btrfs)";
        ClusterExtension.waitUntil(
                "a customer",
                () -> CommandResult.runInProcess("customer", "create", "eu:1", "--idempotency-key=1", root)
                                .exitCode()
                        == 0);

        assertThat(CommandResult.runInProcess("customer", "erase", "eu:1", "--receipt", receiptFile, root)
                        .requireSuccess()
                        .stdout())
                .contains("done, but " + expected);
        assertThat(CommandResult.runInProcess("receipt", "verify", receiptFile, root)
                        .requireSuccess()
                        .stdout())
                .contains(expected);
    }

    private ClusterDirectory createClusterOnImage(String formatScript, String mountOptions) throws IOException {
        CommandResult mount = CommandResult.runCommand(List.of(
                "sh",
                "-c",
                "cd \"$0\" && truncate -s 2G image && " + formatScript + " && mkdir mount && mount $1 image mount",
                directory.toString(),
                mountOptions));
        assumeTrue(mount.exitCode() == 0, "This machine cannot mount the image: " + mount.stderr());
        mountPoint = directory.resolve("mount");
        int basePort = LocalOptions.createOnFreePorts(1, false).basePort();
        String regions = IntStream.rangeClosed(1, Topology.REGION_COUNT)
                .mapToObj(index -> """
                        {"name": "eu-%d", "nodes": [{"name": "eu-%d-0", "host": "127.0.0.1", "port": %d}]}
                        """.formatted(index, index, basePort + 3 * index))
                .collect(Collectors.joining(","));
        Path topologyFile = Files.writeString(
                directory.resolve("topology.json"),
                "{\"shard_count\": 1, \"jurisdictions\": [{\"name\": \"eu\", \"regions\": [" + regions + "]}]}");
        Path root = mountPoint.resolve("cluster");
        CommandResult.runInProcess("init", "--topology=" + topologyFile, "--dir=" + root, "--memory-mib=32")
                .requireSuccess();
        return ClusterDirectory.open(root);
    }
}
