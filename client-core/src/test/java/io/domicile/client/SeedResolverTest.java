package io.domicile.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Builds a client in a child process, because a JVM selects its hosts file at its start. */
@Timeout(120)
class SeedResolverTest {
    /** The child process. Its arguments are the directory of the credentials, and the endpoint. */
    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        DomicileClient.builder()
                .setCredentials(
                        directory.resolve("ca.pem"),
                        directory.resolve("operator.pem"),
                        directory.resolve("operator.key"))
                .setEndpoints(List.of(arguments[1]))
                .build()
                .close();
    }

    @Test
    void startsWhileTheNodeAtTheFirstAddressOfANameIsPaused(@TempDir Path directory) throws Exception {
        try (LoopbackCluster cluster = new LoopbackCluster(directory);
                ServerSocket pausedNode = new ServerSocket(
                        cluster.topology.listNodes().get(0).port(), 1, InetAddress.getByName("127.0.0.2"))) {
            cluster.createBuilder();
            Path hostsFile =
                    Files.writeString(directory.resolve("hosts"), "127.0.0.2 nodes.test\n127.0.0.1 nodes.test\n");
            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djdk.net.hosts.file=" + hostsFile,
                            "--class-path=" + System.getProperty("java.class.path"),
                            SeedResolverTest.class.getName(),
                            directory.toString(),
                            "nodes.test:" + pausedNode.getLocalPort())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(process.waitFor()).as(output).isZero();
        }
    }
}
