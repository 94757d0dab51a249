package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;

class UpgradeFifthReleaseIT extends UpgradeIT {
    /** The release has stored a deadline before 1970 for it. */
    private static final Duration LONG_TTL = Duration.ofDays(70 * 365);

    private final Curl admin = new Curl(CLUSTER, "eu-1", "admin");

    UpgradeFifthReleaseIT() {
        super(Release.FIFTH);
    }

    @Override
    void prepareDisks() {
        admin.createCustomer("eu:heir");
        admin.putRecord("eu:heir", "contract?ttl_seconds=" + LONG_TTL.toSeconds(), "signed");
    }

    @Override
    void assertPreparedDataIsIntact() throws IOException {
        finishMove("purge", "eu:heir", "--yes");

        assertThat(admin.getRecord("eu:heir", "contract")).isEqualTo("signed");
    }

    /** This release saves all changes 60 s after its last checkpoint. */
    @Override
    void postponeCheckpoint() throws IOException {
        checkpointEu();
    }
}
