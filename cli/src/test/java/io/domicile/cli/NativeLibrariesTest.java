package io.domicile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
    @Test
    void usesMemoryOnlyIfTheTemporaryDirectoryHasNoSpace(@TempDir Path directory) {
        assertThat(selectWorkDirectory(directory.toString())).isNull();
        assertThat(selectWorkDirectory("/proc")).isEqualTo("/dev/shm");
    }

    private static String selectWorkDirectory(String temporaryDirectory) {
        Properties properties = new Properties();
        properties.setProperty("java.io.tmpdir", temporaryDirectory);
        NativeLibraries.selectWorkDirectory(properties);
        return properties.getProperty("io.netty.native.workdir");
    }
}
