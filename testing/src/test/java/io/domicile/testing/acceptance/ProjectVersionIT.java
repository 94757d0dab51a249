package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Maven never downloads a version twice, so a client with other formats needs another project version. */
class ProjectVersionIT {
    private static final String FORMAT_PATTERN = "[A-Z_]*FORMAT_VERSION = [0-9]+";
    private static final String MAIN_SOURCES = "*/src/main/java/*";

    @ParameterizedTest
    @FieldSource("io.domicile.testing.acceptance.Release#ALL")
    void differsFromReleaseWithOtherFormats(Release release) {
        String version = System.getProperty("domicile.version");
        String formats = runGit("grep", "--untracked", "-oE", FORMAT_PATTERN, "--", MAIN_SOURCES);
        String releasedFormats = runGit("grep", "-oE", FORMAT_PATTERN, release.commit(), "--", MAIN_SOURCES)
                .replace(release.commit() + ":", "");
        boolean hasReleasedVersion =
                runGit("show", release.commit() + ":pom.xml").contains("\n  <version>" + version + "</version>");

        assertThat(hasReleasedVersion && !formats.equals(releasedFormats))
                .as("a format version differs from that of %s, but the project version is still %s", release, version)
                .isFalse();
    }

    @Test
    void keepsTheFormatsThatTwoReleasesShareDuringAnUpgrade() {
        String formats = runGit(
                "grep",
                "-hoE",
                " (NODE_)?FORMAT_VERSION = [0-9]+",
                "--",
                "storage/src/main/*/DiskLabel.java",
                "storage/src/main/*/Manifest.java",
                "storage/src/main/*/ManifestFiles.java",
                "transport/src/main/*/Connection.java");

        assertThat(formats.lines().map(line -> line.replaceAll("\\D", "")))
                .as("the versions of label, store, log, clients and nodes; see 'Feature levels' in CONTRIBUTING.md")
                .containsExactly("3", "5", "6", "3", "5");
    }

    private static String runGit(String... arguments) {
        List<String> command = new ArrayList<>(List.of("git", "-C", System.getProperty("domicile.home")));
        command.addAll(List.of(arguments));
        return CommandResult.runCommand(command).requireSuccess().stdout();
    }
}
