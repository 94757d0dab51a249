package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.FeatureSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;

/** Release 0.4.0 has created the cluster, and 0.5.0 runs it without {@code upgrade finalize}. So finalizing skips a level. */
class UnfinalizedRollingUpgradeIT extends RollingUpgradeIT {
    @BeforeAll
    static void createClusterAtLevel1() {
        CLUSTER.setCommandLine(Release.FIFTH::runCommand).startAllNodes();
        List.of("eu", "us", "br").forEach(jurisdiction -> CLUSTER.runLocal("kill", jurisdiction));
        CLUSTER.setCommandLine(PREVIOUS);
    }

    @Override
    int getInitialLevel() {
        return FeatureSet.ADDED_JURISDICTIONS_LEVEL;
    }

    @Override
    void assertGatedCommandsAreRefused() throws IOException {
        Path fileWithKeys = Files.writeString(
                directory.resolve("keys.jsonl"), "{\"customer\": \"eu:purged-0\", \"idempotency_keys\": [\"pay-1\"]}");
        assertThat(CLUSTER.runCommand("customer", "restore", "eu:purged-0", fileWithKeys.toString())
                        .stderr())
                .contains("only after 'upgrade finalize'", "nothing was changed");
    }
}
