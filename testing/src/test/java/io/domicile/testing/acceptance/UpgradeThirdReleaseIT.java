package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;

class UpgradeThirdReleaseIT extends UpgradeIT {
    UpgradeThirdReleaseIT() {
        super(Release.THIRD);
    }

    /** Replaces a disk, beside idle shards whose stores have no manifest yet. */
    @Override
    void prepareDisks() throws IOException {
        replaceDisk("br-2");

        assertThat(getDataDirectory("br-3").resolve("shard-0/store")).isDirectoryNotContaining("glob:**/manifest-*");
    }
}
