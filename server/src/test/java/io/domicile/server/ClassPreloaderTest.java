package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassPreloaderTest {
    private static final AtomicBoolean IS_INITIALIZED = new AtomicBoolean();

    private static final class Unused {
        static {
            IS_INITIALIZED.set(true);
        }
    }

    @Test
    void initializesListedClassesAndSkipsResources(@TempDir Path directory) throws IOException {
        Path jarFile = directory.resolve("module.jar");
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
            jar.putNextEntry(new JarEntry("io/domicile/server/index.html"));
            jar.putNextEntry(new JarEntry(Unused.class.getName().replace('.', '/') + ".class"));
        }
        assertThat(IS_INITIALIZED).isFalse();

        ClassPreloader.preloadJar(jarFile, getClass().getClassLoader());

        assertThat(IS_INITIALIZED).isTrue();
    }
}
