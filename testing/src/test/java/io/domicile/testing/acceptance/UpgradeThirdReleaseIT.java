package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.nio.file.Path;

class UpgradeThirdReleaseIT extends UpgradeIT {
    UpgradeThirdReleaseIT() {
        super(Release.THIRD);
    }

    /** Replaces a disk, beside idle shards whose stores have no manifest yet. */
    @Override
    void prepareDisks() throws IOException {
        CLUSTER.runLocal("kill", "br-2");
        CommandFiles.deleteRecursively(getDataDirectory("br-2"));
        CLUSTER.startAllNodes();

        assertThat(listDistrustWarnings()).isNotEmpty().allMatch(line -> line.contains("br-2"));
        assertThat(getDataDirectory("br-3").resolve("shard-0/store")).isDirectoryNotContaining("glob:**/manifest-*");
    }

    private static Path getDataDirectory(String region) {
        return Path.of(CLUSTER.getNodeField(region, "directory"), "data");
    }
}
