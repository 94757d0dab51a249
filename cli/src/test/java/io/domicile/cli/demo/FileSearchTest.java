package io.domicile.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSearchTest {
    @Test
    void findsTextAcrossBufferBoundary(@TempDir Path directory) throws IOException {
        Path file = Files.createDirectory(directory.resolve("store")).resolve("segment");
        Files.writeString(file, "\0".repeat(FileSearch.BUFFER_BYTES - 3) + "marker");

        assertThat(FileSearch.containsText(directory, "marker")).isTrue();
        assertThat(FileSearch.containsText(directory, "markers")).isFalse();
    }
}
