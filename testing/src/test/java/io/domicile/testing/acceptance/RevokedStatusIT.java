package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code status} with a revoked certificate. The revocation is permanent, so the class has its own cluster. */
class RevokedStatusIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    @ExpectedToFail("status takes a refusal for an outage")
    void refusalIsNotReportedAsOutage() throws IOException {
        CLUSTER.runCommand("cert", "revoke", "eu-1", "admin-eu-1").requireSuccess();
        ClusterExtension.waitUntil(
                "status is refused", () -> CLUSTER.runCommand("status").stderr().contains("revoked"));

        CommandResult result = CLUSTER.runCommand("status", "--output", "json");

        assertThat(ClusterExtension.MAPPER.readTree(result.stdout()).findValuesAsText("serving"))
                .doesNotContain("false");
    }
}
