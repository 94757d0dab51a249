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
import java.util.function.Consumer;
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

    /** Reads and verifies the classes on another thread. That runs none of their code, so it cannot deadlock. */
    @SuppressWarnings("ReturnValueIgnored")
    static void startLinking() {
        Thread.ofPlatform().name("preloader").daemon().start(() -> {
            for (Path jarFile : listJars()) {
                // Reflection links a class.
                visitClasses(jarFile, ClassPreloader.class.getClassLoader(), false, Class::getDeclaredFields);
            }
        });
    }

    static void preloadModules() {
        listJars().forEach(jarFile -> preloadJar(jarFile, ClassPreloader.class.getClassLoader()));
    }

    static void preloadJar(Path jarFile, ClassLoader loader) {
        visitClasses(jarFile, loader, true, _ -> {});
    }

    /** Skips modules that run from a directory of classes, as they do in unit tests. */
    private static List<Path> listJars() {
        return MODULE_CLASSES.stream()
                .map(ClassPreloader::getLocation)
                .filter(Files::isRegularFile)
                .toList();
    }

    private static void visitClasses(
            Path jarFile, ClassLoader loader, boolean initializes, Consumer<Class<?>> visitor) {
        try (JarFile jar = new JarFile(jarFile.toFile())) {
            for (String name : jar.stream().map(JarEntry::getName).toList()) {
                if (name.endsWith(CLASS_SUFFIX)) {
                    String path = name.substring(0, name.length() - CLASS_SUFFIX.length());
                    visitor.accept(Class.forName(path.replace('/', '.'), initializes, loader));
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
