package io.domicile.testing.acceptance;

import static io.domicile.testing.acceptance.ForgottenAgentIT.runWithEndpoints;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.KnownBugException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Like {@link ForgottenAgentIT} without another jurisdiction, so that nothing that the recovery can read names the stopped agent. */
class UnwitnessedAgentIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    @Test
    @ExpectedToFail(value = "No surviving state names the agent", withExceptions = KnownBugException.class)
    void erasureIsDoneOnlyAfterAgentHasErased(@TempDir Path directory) throws IOException {
        ForgottenAgentIT.installCopiesFromBeforeAgent(new RecoverySteps(CLUSTER, directory));

        CommandResult recovery = RecoverySteps.repeatWhileUnavailable(() -> runWithEndpoints(
                CLUSTER,
                "region recover eu-1 --accept-data-loss --highest-recovery=0 --accept-lost-erasures --output=json"));
        if (recovery.stderr().contains("--attest-absent")) {
            return;
        }
        RecoverySteps.listRetireCommands(ClusterExtension.MAPPER.readTree(
                        recovery.requireSuccess().stdout()))
                .forEach(command -> runWithEndpoints(CLUSTER, command).requireSuccess());
        runWithEndpoints(CLUSTER, "customer erase eu:ada --wait").requireSuccess();

        boolean hasValue = ForgottenAgentIT.hasAgentValue(CLUSTER);
        KnownBugException.checkPromise(() -> assertThat(hasValue)
                .as("the agent has the value after the erasure")
                .isFalse());
    }
}
