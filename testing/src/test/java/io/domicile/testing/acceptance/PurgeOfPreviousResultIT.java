package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.KnownBugException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A purge keeps the sums in results that release 0.4.0 has stored. */
class PurgeOfPreviousResultIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension().setCommandLine(Release.FIFTH::runCommand);

    private static final String PAYMENT = """
            {"operations": [{"op": "put", "key": "ledger/1", "value": "coffee"}, {"op": "add", "key": "balance", "amount": 5}]}""";

    private final Curl curl = new Curl(CLUSTER, "eu-1", "admin");

    @Test
    @ExpectedToFail(
            value = "A purge cannot distinguish this sum from a number that release 0.3.0 has read",
            withExceptions = KnownBugException.class)
    void replaysSumOfAddAfterPut() {
        curl.createCustomer("eu:ada");
        String result = PurgeAfterUpgradeIT.sendKeyedTransaction(curl, PAYMENT)
                .requireStatus(200)
                .body();
        PurgeAfterUpgradeIT.upgradeCluster(CLUSTER);

        CLUSTER.runUntilSuccess("customer purge eu:ada --yes --wait");

        String replay = PurgeAfterUpgradeIT.sendKeyedTransaction(curl, PAYMENT).body();
        KnownBugException.throwIf(replay.contains("a purge has erased"), "the purge has erased the sum");
        assertThat(replay).isEqualTo(result);
    }
}
