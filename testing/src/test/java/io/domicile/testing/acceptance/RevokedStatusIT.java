package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code status} with a revoked certificate. The revocation is permanent, so the class has its own cluster. */
class RevokedStatusIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void refusalIsNotReportedAsOutage() throws IOException {
        CLUSTER.runCommand("cert", "revoke", "eu-1", "admin-eu-1").requireSuccess();
        ClusterExtension.waitUntil(
                "status is refused", () -> CLUSTER.runCommand("status").stderr().contains("revoked"));

        CommandResult result = CLUSTER.runCommand("status", "--output", "json");

        assertThat(ClusterExtension.MAPPER.readTree(result.stdout()).findValuesAsText("serving"))
                .containsOnly("true");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("permission_denied", "jurisdiction eu", "revoked");
        for (String command : List.of("node", "disk", "move")) {
            assertThat(CLUSTER.runCommand(command, "list").stderr())
                    .contains("revoked")
                    .doesNotContain("not serving");
        }
    }
}
