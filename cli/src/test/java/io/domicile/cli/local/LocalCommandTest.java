package io.domicile.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.CommandResult;
import io.domicile.storage.directory.DataDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Covers what works while every node is down. */
class LocalCommandTest {
    @TempDir
    Path root;

    @Test
    void refusesBusyPortAndWritesNothing() throws IOException {
        int basePort = LocalOptions.createOnFreePorts(1, true).basePort();
        try (ServerSocket socket = new ServerSocket(basePort + 4, 1, InetAddress.getByName(LocalTopology.HOST))) {
            CommandResult.runCommand("local", "start", "--dir", root, "--base-port", basePort)
                    .assertFailure(
                            "unavailable", "port " + socket.getLocalPort() + " of node eu-2-0 is already in use");
        }
        assertThat(root).isEmptyDirectory();
    }

    @Test
    void refusesOptionsOutOfRange() {
        CommandResult.runCommand("local", "start", "--dir", root, "--nodes-per-region", 0)
                .assertFailure("invalid_argument", "--nodes-per-region must be from 1");
        CommandResult.runCommand("local", "start", "--dir", root, "--base-port", 65_530)
                .assertFailure("invalid_argument", "--base-port must be from 1024 to 65509");
        CommandResult.runCommand("local", "start", "--dir", root, "--shards", 0)
                .assertFailure("invalid_argument", "shard_count");
        CommandResult.runCommand("local", "start", "--dir", root, "--jurisdictions", "uk=1")
                .assertFailure("invalid_argument", "'uk', which is not one of eu, us, br");
        CommandResult.runCommand("local", "start", "--dir", root, "--jurisdictions", "eu=1,us=0")
                .assertFailure("invalid_argument", "must give us from 1 to 16 nodes per region");
        CommandResult.runCommand("local", "start", "--dir", root, "--jurisdictions", "eu=1", "--nodes-per-region", 2)
                .assertFailure("invalid_argument", "cannot be combined");
    }

    @Test
    void givesEachListedJurisdictionItsOwnSize() throws IOException {
        LocalOptions options = new LocalOptions(
                1, LocalOptions.createOnFreePorts(1, true).basePort(), true, Map.of("eu", 2, "br", 1), null);
        LocalCluster.create(root, options, _ -> {});

        LocalCluster reopened = LocalCluster.open(root, _ -> {});
        assertThat(reopened.getOptions()).isEqualTo(options);
        assertThat(reopened.getDirectory().topology().listJurisdictionNames()).containsExactly("eu", "br");
        assertThat(reopened.listNodeNames("eu-3")).containsExactly("eu-3-0", "eu-3-1");
        assertThat(reopened.listNodeNames("br-3")).containsExactly("br-3-0");
        assertThat(reopened.getDirectory().topology().getEmulatedRoundTripMillis("eu-1", "br-2"))
                .isEqualTo(150);
        CommandResult.runCommand("local", "start", "--dir", root, "--nodes-per-region", 1)
                .assertFailure("invalid_argument", "created with: --jurisdictions ");
    }

    @Test
    void reservesDisjointPortsForClustersThatHaveNotStarted() {
        IntStream ports = IntStream.generate(
                        () -> LocalOptions.createOnFreePorts(1, true).basePort())
                .limit(100)
                .flatMap(basePort -> IntStream.range(basePort, basePort + 9 * LocalTopology.PORTS_PER_NODE));

        assertThat(ports).doesNotHaveDuplicates();
    }

    @Test
    void controlsStoppedCluster() throws IOException {
        LocalOptions options = LocalOptions.createOnFreePorts(1, true);
        LocalCluster.create(root, options, 2, _ -> {});

        JsonNode status = CommandResult.runCommand("local", "status", "--dir", root, "--output", "json")
                .parseOutput();
        JsonNode node = status.at("/nodes/0");
        assertThat(node.get("name").asText()).isEqualTo("eu-1-0");
        assertThat(node.get("pid").isNull()).isTrue();
        assertThat(node.get("http_url").asText()).isEqualTo("https://127.0.0.1:" + (options.basePort() + 1));
        assertThat(Path.of(status.at("/credentials/br-3/admin/key").asText()))
                .isAbsolute()
                .exists();

        CommandResult.runCommand("local", "start", "--dir", root, "--no-delay")
                .assertFailure("invalid_argument", "keeps the options it was created with");
        CommandResult.runCommand("local", "start", "--dir", root, "--shards", 3)
                .assertFailure("invalid_argument", "--shards 2");
        CommandResult.runCommand("local", "kill", "eu-4", "--dir", root).assertFailure("invalid_argument", "'eu-4'");
        CommandResult.runCommand("local", "pause", "eu", "--dir", root).assertFailure("unavailable", "is down");

        Path dataDirectory = Path.of(node.get("data_directory").asText());
        long firstDiskId = DataDirectory.readDiskId(dataDirectory).orElseThrow();
        Path otherDataDirectory = root.resolve("nodes/eu-2-0/data");
        long otherDiskId = DataDirectory.readDiskId(otherDataDirectory).orElseThrow();
        Path storedFile = Files.writeString(dataDirectory.resolve("shard-0/store/segment"), "contents");
        CommandResult.runCommand("local", "wipe", "eu-1", "--dir", root).assertSuccess();
        assertThat(storedFile).doesNotExist();
        long secondDiskId = DataDirectory.readDiskId(dataDirectory).orElseThrow();
        CommandResult.runCommand("local", "wipe", "eu-1-0", "--dir", root).assertSuccess();
        assertThat(DataDirectory.readRetiredDiskIds(dataDirectory)).containsExactly(firstDiskId, secondDiskId);
        assertThat(DataDirectory.readDiskId(otherDataDirectory)).hasValue(otherDiskId);
    }
}
