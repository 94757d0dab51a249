package io.domicile.storage.directory;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Makes the files that a start reads durable. A tool such as {@code cp}, or a killed process, can have left their contents and
 * directory entries in the page cache only. A sync changes none of the names and times that decide on trust.
 */
public final class StartupSync {
    /** The depth of {@code shard-N/store/FILE}, and of the trust marker's anchor. */
    private static final int MAX_DEPTH = 3;

    /** Even the sync of a clean file flushes the device, and the kernel merges concurrent flushes. */
    private static final int THREAD_COUNT = 32;

    private StartupSync() {}

    /** Syncs configuration files and the paths to them where that is possible. */
    public static void syncConfiguration(Path configFile, List<Path> inputFiles) {
        Set<Path> paths = new LinkedHashSet<>();
        try {
            for (Path file :
                    Stream.concat(Stream.of(configFile), inputFiles.stream()).toList()) {
                if (Files.isRegularFile(file)) {
                    addWithAncestors(file, paths);
                }
            }
            syncPaths(paths);
        } catch (IOException _) {
            // A read-only or network file system may refuse the sync, and the node can still run.
        }
    }

    /** Syncs a locked data directory, its contents and the path to it. */
    static void syncDataDirectory(Path directory) throws IOException {
        Set<Path> paths = new LinkedHashSet<>();
        addWithAncestors(directory, paths);
        Object lockKey = Files.readAttributes(directory.resolve(DataDirectory.LOCK_NAME), BasicFileAttributes.class)
                .fileKey();
        Files.walkFileTree(directory, Set.of(FileVisitOption.FOLLOW_LINKS), MAX_DEPTH, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) throws IOException {
                addPath(path);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) throws IOException {
                // Closing any descriptor of the lock file would release the lock.
                if ((attributes.isRegularFile() || attributes.isDirectory()) && !lockKey.equals(attributes.fileKey())) {
                    addPath(path);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
                if (!isUnreachable(e)) {
                    throw e;
                }
                return FileVisitResult.CONTINUE;
            }

            private void addPath(Path path) throws IOException {
                if (Files.isSymbolicLink(path)) {
                    addWithAncestors(path, paths);
                } else {
                    paths.add(path);
                }
            }
        });
        syncPaths(paths);
    }

    /** Adds the real path of {@code path}, and its ancestors on the same file system. */
    private static void addWithAncestors(Path path, Set<Path> paths) throws IOException {
        Object device = Files.getAttribute(path, "unix:dev");
        for (Path ancestor = path.toRealPath();
                ancestor != null && device.equals(Files.getAttribute(ancestor, "unix:dev"));
                ancestor = ancestor.getParent()) {
            paths.add(ancestor);
        }
    }

    /** Tries all {@code paths} before it reports a failure. */
    private static void syncPaths(Collection<Path> paths) throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            CompletableFuture.allOf(paths.stream()
                            .map(path -> CompletableFuture.runAsync(() -> syncPath(path), executor))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException cause) {
                throw new IOException(cause.getMessage(), cause.getCause());
            }
            throw e;
        }
    }

    private static void syncPath(Path path) {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        } catch (IOException e) {
            if (!isUnreachable(e)) {
                throw new UncheckedIOException("cannot sync " + path + ": " + e.getMessage(), e);
            }
        }
    }

    /** The node reads nothing from a path that it cannot open, such as {@code lost+found} or another user's file. */
    private static boolean isUnreachable(IOException e) {
        return e instanceof AccessDeniedException
                || e instanceof NoSuchFileException
                || e instanceof FileSystemLoopException;
    }
}
