package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The commands that bring nodes and regions back. */
class RepairIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void recoversTwoLostRegionsOnlyOnExplicitOrder() throws IOException {
        Curl survivor = new Curl(CLUSTER, "eu-3", "app");
        survivor.createCustomer("eu:survivor");
        survivor.putRecord("eu:survivor", "key", "kept");
        assertThat(runRecover("eu-3").requireSuccess().stdout()).contains("nothing was changed");
        CLUSTER.runLocal("wipe", "eu-1");
        CLUSTER.runLocal("wipe", "eu-2");
        CLUSTER.runLocal("restart", "eu-1");
        assertThat(runRecover("eu-3", "--accept-data-loss").stderr()).contains("no answer from eu-2-0");
        CLUSTER.runLocal("restart", "eu-2");

        assertThat(runRecover("eu-1", "--accept-data-loss").stderr()).contains("eu-1 has no intact replica");
        CommandResult refusal = runRecover("eu-3");
        assertThat(refusal.exitCode()).isNotZero();
        assertThat(refusal.stderr()).contains("loses every acknowledged change that eu-3", "--accept-data-loss");
        assertThat(survivor.sendOnce("GET", "eu:survivor/records/key").status()).isEqualTo(503);

        runRecover("eu-3", "--accept-data-loss").requireSuccess();
        CLUSTER.startAllNodes();
        CLUSTER.runLocal("kill", "eu-3");

        assertThat(new Curl(CLUSTER, "eu-1", "app").getRecord("eu:survivor", "key"))
                .isEqualTo("kept");
        try (Stream<Path> files = Files.list(Path.of(CLUSTER.getNodeField("eu-3", "data_directory"), "audit"))) {
            assertThat(files).anySatisfy(file -> assertThat(file).content().contains("\"action\":\"force_rebuild\""));
        }
    }

    @Test
    void restartsRunningNodeGracefullyAndPausedNodeToo() throws IOException {
        CLUSTER.runLocal("restart", "us-1");
        assertThat(Path.of(CLUSTER.getNodeField("us-1", "directory"), "server.log"))
                .content()
                .contains("Stopping: handing leadership over");

        CLUSTER.runLocal("pause", "us-2");
        CLUSTER.runLocal("restart", "us-2");
        assertThat(CLUSTER.readStatus().required("nodes").findValuesAsText("state"))
                .containsOnly("running");
        assertThat(CLUSTER.readStatus().findValuesAsText("pid")).doesNotContain(CLUSTER.getNodeField("us-2", "pid"));
    }

    private static CommandResult runRecover(String... arguments) {
        List<String> command = new ArrayList<>(List.of("region", "recover"));
        command.addAll(List.of(arguments));
        return CLUSTER.runCommand(command.toArray(String[]::new));
    }
}
