package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A jurisdiction is deployed again on empty volumes, while all its witnesses run on replaced disks. */
class FoundingIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final List<String> JURISDICTIONS = List.of("us", "br", "eu");
    private static final String CONFIRMATION_PATH = "data/founding-confirmed";

    @Test
    void foundingNeedsConfirmationAfterRefusal() throws IOException {
        for (String jurisdiction : JURISDICTIONS) {
            CLUSTER.runLocal("kill", jurisdiction);
            listNodeDirectories(jurisdiction).forEach(node -> CommandFiles.deleteRecursively(node.resolve("data")));
        }
        List<Path> euDirectories = listNodeDirectories("eu");
        for (Path directory : euDirectories) {
            Files.createFile(directory.resolve("first-start"));
            Files.createDirectory(directory.resolve("data"));
            Files.createFile(directory.resolve(CONFIRMATION_PATH));
        }

        JURISDICTIONS.forEach(jurisdiction -> CLUSTER.runLocal("restart", jurisdiction));

        for (Path directory : euDirectories) {
            ClusterExtension.waitUntil(directory + " has logged the refusal", () -> hasLoggedRefusal(directory));
            assertThat(directory.resolve(CONFIRMATION_PATH)).doesNotExist();
        }
        Curl curl = new Curl(CLUSTER, "eu-1", "admin");
        assertThat(CLUSTER.runCommand("get", "eu:1", "key", "--region", "eu-1").stderr())
                .contains("unavailable");

        Files.createFile(euDirectories.getLast().resolve(CONFIRMATION_PATH));

        ClusterExtension.waitUntil(
                "eu serves",
                () -> curl.sendRequest("GET", "eu:1/records/key")
                        .getField("code")
                        .equals("customer_not_found"));
        curl.createCustomer("eu:1");
    }

    private static List<Path> listNodeDirectories(String jurisdiction) {
        return List.of("-1", "-2", "-3").stream()
                .map(suffix -> Path.of(CLUSTER.getNodeField(jurisdiction + suffix, "directory")))
                .toList();
    }

    private static boolean hasLoggedRefusal(Path directory) {
        return CommandResult.runCommand(List.of("grep", "-rqIF", CONFIRMATION_PATH + "'", directory.toString()))
                        .exitCode()
                == 0;
    }
}
