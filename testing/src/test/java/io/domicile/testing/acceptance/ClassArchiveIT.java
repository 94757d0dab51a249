package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.local.LocalOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The class archive that the nodes of a release create and use. */
@Timeout(600)
class ClassArchiveIT {
    @TempDir
    private Path directory;

    @Test
    void createsTheArchiveMapsItAndDeletesOneThatTheJvmRejects() throws IOException {
        Path archive = directory.resolve("cache/node.jsa");
        try {
            runLocalCommand(
                    archive,
                    "start",
                    "--jurisdictions=eu=1",
                    "--shards=1",
                    "--base-port=" + LocalOptions.createOnFreePorts(1, false).basePort());
            ClusterExtension.waitUntil(
                    "the archive has replaced its scratch files",
                    () -> Files.exists(archive) && archive.getParent().toFile().list().length == 2);

            runLocalCommand(archive, "restart", "eu-1-0");
            String pid = ClusterExtension.MAPPER
                    .readTree(directory
                            .resolve("cluster/nodes/eu-1-0/launch.json")
                            .toFile())
                    .at("/process/pid")
                    .asText();
            assertThat(Files.readString(Path.of("/proc", pid, "maps")))
                    .contains(archive.toRealPath().toString());

            Files.delete(archive);
            Files.writeString(archive, "the archive of another JVM");
            runLocalCommand(archive, "restart", "eu-1-0");
            ClusterExtension.waitUntil("the rejected archive is deleted", () -> !Files.exists(archive));
        } finally {
            runLocalCommand(archive, "stop");
        }
    }

    private void runLocalCommand(Path archive, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "DOMICILE_JAVA_OPTIONS=-Ddomicile.nodeArchive=" + archive,
                System.getProperty("domicile.home") + "/bin/domicile",
                "local"));
        command.addAll(List.of(arguments));
        command.add("--dir=" + directory.resolve("cluster"));
        CommandResult.runCommand(command).requireSuccess();
    }
}
