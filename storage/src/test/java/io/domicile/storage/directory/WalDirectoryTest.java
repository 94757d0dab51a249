package io.domicile.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.storage.directory.DataDirectory.Stamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalDirectoryTest {
    private static final Stamp STAMP = new Stamp("cluster-1", "eu", "eu-1-a", 5);

    @TempDir
    Path root;

    private DiskPaths paths;

    @BeforeEach
    void formatDisk() {
        paths = resolvePaths("data", "wal");
        DataDirectory.format(paths, STAMP);
    }

    @Test
    void holdsAllLogsAndStaysTrusted() throws IOException {
        assertThat(isUntrusted(paths)).isFalse();
        try (DataDirectory directory = DataDirectory.open(paths, STAMP, false)) {
            assertThat(directory.isUntrusted()).isFalse();
            assertThat(directory.listLogDirectories())
                    .extracting(LogDirectory::path)
                    .containsExactly(
                            root.toRealPath().resolve("wal/shard-0/log"),
                            root.toRealPath().resolve("wal/shard-4/log"))
                    .allSatisfy(path -> assertThat(path.resolve("manifest-1")).exists());
        }
        assertThat(root.resolve("data/shard-0/log")).doesNotExist();
    }

    @Test
    void copyOfLogsAloneIsUntrustedUntilItIsMarked() throws IOException {
        try (Stream<Path> tree = Files.walk(root.resolve("wal"))) {
            for (Path path : tree.toList()) {
                Files.copy(
                        path, root.resolve("copy").resolve(root.resolve("wal").relativize(path)));
            }
        }
        DiskPaths withCopy = resolvePaths("data", "copy");

        assertThat(isUntrusted(withCopy)).isTrue();
        assertThat(isUntrusted(paths)).isTrue();
        try (DataDirectory directory = DataDirectory.open(withCopy, STAMP, false)) {
            directory.markTrusted();
        }
        assertThat(isUntrusted(withCopy)).isFalse();
    }

    @Test
    void refusesEitherDirectoryWithoutTheOtherAndChangesNothing() {
        DataDirectory.format(resolvePaths("other-data", "other-wal"), STAMP);
        DataDirectory.format(root.resolve("whole"), STAMP);

        assertRefusal(resolvePaths("data", "missing"), "is empty, but data directory");
        assertRefusal(resolvePaths("missing", "wal"), "does not belong to data directory");
        assertRefusal(resolvePaths("data", "other-wal"), "does not belong to data directory");
        assertRefusal(resolvePaths("wal", "data"), "was created as a wal_directory");
        assertRefusal(resolvePaths("whole", "missing"), "wal_directory applies only to a new disk");
        assertRefusal(new DiskPaths(root.resolve("data")), "was created with a wal_directory, but none is set");
        assertThatThrownBy(() -> ReadOnlyDataDirectory.open(root.resolve("data")))
                .hasMessageContaining("none is set");
        assertThatThrownBy(() -> DataDirectory.formatReplacement(resolvePaths("missing", "wal"), STAMP, List.of()))
                .hasMessageContaining("is not empty");
        assertThatThrownBy(() -> resolvePaths("data", "data/wal")).hasMessageContaining("may contain the other");

        assertThat(root.resolve("missing")).doesNotExist();
        assertThat(isUntrusted(paths)).isFalse();
    }

    @Test
    void formatThatWasInterruptedBetweenTheLabelsLeavesUntrustedDisk() throws IOException {
        Files.copy(
                root.resolve("data/label"),
                Files.createDirectory(root.resolve("new")).resolve("label"));

        assertThat(isUntrusted(resolvePaths("new", "new-wal"))).isTrue();
        assertThat(root.resolve("new-wal/shard-0/log/manifest-1")).exists();
    }

    @Test
    void isClearedOnlyWhileNoLogHasSegments() throws IOException {
        Path segment = Files.writeString(root.resolve("wal/shard-0/log/segment"), "records");
        DataDirectory.clearIfUnused(paths, STAMP);
        assertThat(root.resolve("data/label")).exists();

        Files.delete(segment);
        DataDirectory.clearIfUnused(paths, STAMP);
        DataDirectory.format(paths, STAMP);
        assertThat(isUntrusted(paths)).isFalse();
    }

    private DiskPaths resolvePaths(String dataName, String walName) {
        return new DiskPaths(root.resolve(dataName), root.resolve(walName));
    }

    private static void assertRefusal(DiskPaths diskPaths, String expectedMessage) {
        assertThatThrownBy(() -> DataDirectory.open(diskPaths, STAMP, true))
                .isInstanceOf(DataDirectoryException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static boolean isUntrusted(DiskPaths diskPaths) {
        try (DataDirectory directory = DataDirectory.open(diskPaths, STAMP, false)) {
            return directory.isUntrusted();
        }
    }
}
