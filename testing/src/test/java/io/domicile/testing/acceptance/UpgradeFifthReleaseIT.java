package io.domicile.testing.acceptance;

import java.io.IOException;

class UpgradeFifthReleaseIT extends UpgradeIT {
    UpgradeFifthReleaseIT() {
        super(Release.FIFTH);
    }

    /** This release saves all changes 60 s after its last checkpoint. */
    @Override
    void postponeCheckpoint() throws IOException {
        checkpointEu();
    }

    /** This release stores the secret's fingerprint. */
    @Override
    String getWrongSecretError() {
        return "is not this cluster's secret: it has fingerprint";
    }
}
