package io.domicile.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryPermissionsTest {
    private static final DataDirectory.Stamp STAMP = new DataDirectory.Stamp("cluster", "eu", "eu-1a", 1);

    @ParameterizedTest
    @CsvSource({"rwxr-xr-x, rwx------", "rwxr-x---, rwxr-x---"})
    void deniesOtherUsersAccessAndKeepsTheDiskTrusted(String initialMode, String expectedMode, @TempDir Path path)
            throws IOException {
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(initialMode));
        DataDirectory.format(path, STAMP);
        assertThat(Files.getPosixFilePermissions(path)).isEqualTo(PosixFilePermissions.fromString(expectedMode));

        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(initialMode));
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            assertThat(directory.isUntrusted()).isFalse();
        }
        assertThat(Files.getPosixFilePermissions(path)).isEqualTo(PosixFilePermissions.fromString(expectedMode));
    }
}
