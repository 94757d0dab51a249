package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;

class UpgradeSixthReleaseIT extends UpgradeIT {
    private static final String PAYMENT = """
            {"parts": [
              {"customer": "eu:buyer", "operations": [{"op": "add", "key": "balance", "amount": -5}]},
              {"customer": "eu:shop", "operations": [{"op": "add", "key": "balance", "amount": 5}]}]}""";

    private final Curl admin = new Curl(CLUSTER, "eu-1", "admin");

    UpgradeSixthReleaseIT() {
        super(Release.SIXTH);
    }

    /** Stores a payment's result, markers and links, and a legal hold. */
    @Override
    void prepareDisks() {
        admin.createCustomer("eu:buyer");
        admin.createCustomer("eu:shop");
        sendPayment();
        CLUSTER.runCommand("customer", "hold", "add", "eu:shop", "case-17").requireSuccess();
    }

    @Override
    void assertPreparedDataIsIntact() {
        sendPayment();
        CLUSTER.runCommand("upgrade", "finalize").requireSuccess();
        sendPayment();

        assertThat(admin.getRecord("eu:buyer", "balance")).isEqualTo("-5");
        assertThat(admin.getRecord("eu:shop", "balance")).isEqualTo("5");
        assertThat(CLUSTER.runCommand("customer", "erase", "eu:shop").stderr()).contains("hold_active");
    }

    /** This release saves all changes 60 s after its last checkpoint. */
    @Override
    void postponeCheckpoint() throws IOException {
        checkpointEu();
    }

    private static void sendPayment() {
        CLUSTER.runCommand("txn", "--parts", PAYMENT, "--idempotency-key=payment")
                .requireSuccess();
    }
}
