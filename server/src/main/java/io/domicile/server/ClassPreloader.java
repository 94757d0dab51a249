package io.domicile.server;

import io.domicile.core.Shard;
import io.domicile.protocol.Topology;
import io.domicile.storage.RecordStore;
import io.domicile.transport.Connection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Initializes the node's classes before it serves. Otherwise a shard's thread reads and verifies some hundred classes
 * during its first handover and its first requests, and every request of that shard waits meanwhile.
 */
final class ClassPreloader {
    private static final String CLASS_SUFFIX = ".class";

    /** One class of each module that runs on a shard's thread. */
    private static final List<Class<?>> MODULE_CLASSES =
            List.of(Topology.class, Shard.class, RecordStore.class, Connection.class, ShardRunner.class);

    private ClassPreloader() {}

    /** Skips modules that run from a directory of classes, as they do in unit tests. */
    static void preloadModules() {
        for (Class<?> moduleClass : MODULE_CLASSES) {
            Path location = getLocation(moduleClass);
            if (Files.isRegularFile(location)) {
                preloadJar(location, moduleClass.getClassLoader());
            }
        }
    }

    static void preloadJar(Path jarFile, ClassLoader loader) {
        try (JarFile jar = new JarFile(jarFile.toFile())) {
            for (String name : jar.stream().map(JarEntry::getName).toList()) {
                if (name.endsWith(CLASS_SUFFIX)) {
                    String path = name.substring(0, name.length() - CLASS_SUFFIX.length());
                    Class.forName(path.replace('/', '.'), true, loader);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + jarFile, e);
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException(jarFile + " lists a class that cannot be loaded", e);
        }
    }

    private static Path getLocation(Class<?> type) {
        try {
            return Path.of(
                    type.getProtectionDomain().getCodeSource().getLocation().toURI());
        } catch (URISyntaxException e) {
            throw new IllegalStateException("the location of " + type.getName() + " is not a valid URI", e);
        }
    }
}
