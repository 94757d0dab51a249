package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The first nodes are installed again with {@code --bootstrap}, from files that do not list the added node, which keeps running. */
class GrownClusterBootstrapIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static final List<String> FIRST_NODE_NAMES = List.of("eu-1-0", "eu-2-0", "eu-3-0");
    private static final String ADDED_NODE_NAME = "eu-2-1";

    @Test
    void doesNotFoundPartitionsAgain() throws IOException {
        CLUSTER.runLocal("add-node", "eu-2");
        CLUSTER.runUntilSuccess("node drain " + ADDED_NODE_NAME + " --wait");
        Curl curl = new Curl(CLUSTER, "eu-1", "admin");
        curl.createCustomer("eu:ada");
        FIRST_NODE_NAMES.forEach(name -> CLUSTER.runLocal("kill", name));
        for (String name : FIRST_NODE_NAMES) {
            CommandFiles.deleteRecursively(getNodeDirectory(name).resolve("data"));
            Files.createFile(getNodeDirectory(name).resolve("first-start"));
        }

        FIRST_NODE_NAMES.parallelStream().forEach(name -> CLUSTER.runLocal("restart", name));

        ClusterExtension.waitUntil("a node refuses the founding", () -> {
            assertThat(curl.sendOnce("GET", "eu:ada").status())
                    .as("the status of a customer who was created")
                    .isNotEqualTo(404);
            return FIRST_NODE_NAMES.stream().anyMatch(GrownClusterBootstrapIT::hasRefusedFounding);
        });
        assertThat(curl.sendOnce("GET", "eu:ada").status()).isEqualTo(503);
        for (JsonNode node : CLUSTER.readStatus().required("nodes")) {
            assertThat(node.required("pid").isNull())
                    .as("%s has stopped", node.required("name"))
                    .isFalse();
        }
    }

    private static boolean hasRefusedFounding(String nodeName) {
        return contentOf(getNodeDirectory(nodeName).resolve("server.log").toFile())
                .contains("Cannot found the jurisdiction");
    }

    private static Path getNodeDirectory(String nodeName) {
        return Path.of(CLUSTER.getNodeField("eu-1", "directory")).resolveSibling(nodeName);
    }
}
