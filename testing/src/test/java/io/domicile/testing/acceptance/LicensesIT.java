package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares {@code licenses/} with the packaged jars. It needs no cluster. */
class LicensesIT {
    private static final Path HOME = Path.of(System.getProperty("domicile.home"));

    @Test
    void listsEveryShippedLibrary() throws IOException {
        try (Stream<Path> files = Files.walk(HOME.resolve("cli/target/lib"))) {
            assertThat(HOME.resolve("licenses/README.md"))
                    .content()
                    .contains(files.filter(Files::isRegularFile)
                            .map(file -> file.getFileName().toString())
                            .filter(name -> !name.startsWith("domicile-"))
                            .map(name -> name.replaceFirst("(.*?[-_]).*", "`$1*`"))
                            .toList());
        }
    }

    @Test
    void clientJarHasTheNotices() throws IOException {
        try (FileSystem jar = FileSystems.newFileSystem(
                HOME.resolve("client/target/domicile-client-" + System.getProperty("domicile.version") + ".jar"))) {
            for (String name : List.of("README.md", "Apache-2.0.txt", "netty.txt", "protobuf.txt")) {
                assertThat(jar.getPath("META-INF/license", name))
                        .hasSameBinaryContentAs(HOME.resolve("licenses", name));
            }
        }
    }
}
