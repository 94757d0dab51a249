package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A recovery loses the creation of a payee, a transfer to it, and the payer's move abroad. So the payer is unchecked. */
class UncheckedCustomersIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final String PAYER_ID = "eu:payer";
    private static final String PAYEE_ID = "eu:payee";

    @Test
    void repeatedRecoveryListsUncheckedCustomer(@TempDir Path directory) throws IOException {
        RecoverySteps steps = new RecoverySteps(CLUSTER, directory);
        steps.openAccount(PAYER_ID);
        steps.copyDisks("eu");
        steps.openAccount(PAYEE_ID);
        steps.sendTransfer(PAYER_ID, PAYEE_ID);
        steps.runCommand("customer move " + PAYER_ID + " --home us-1 --wait");
        steps.installCopies("eu");

        for (String expectedOutcome : new String[] {"serves again", "nothing was changed"}) {
            CommandResult run = RecoverySteps.repeatWhileUnavailable(
                    () -> steps.tryCommand("region recover eu-1 --accept-data-loss"));

            assertThat(run.stdout())
                    .as(run.stderr())
                    .contains(expectedOutcome, "Unchecked: customer " + steps.computeDigest(PAYER_ID));
            assertThat(run.stderr()).contains("customers_unchecked");
        }
    }
}
