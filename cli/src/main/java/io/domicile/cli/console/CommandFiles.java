package io.domicile.cli.console;

import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** File operations that several commands share. They throw {@link UncheckedIOException}. */
public final class CommandFiles {
    /** Operations on files. */
    @FunctionalInterface
    public interface FileAction {
        void run() throws IOException;
    }

    private CommandFiles() {}

    public static <T> T readJson(Path file, Class<T> type) {
        try {
            return StrictJson.parseFile(file, type);
        } catch (InvalidJsonException e) {
            throw CommandException.createInvalidArgument(file + ": " + e.getMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Replaces {@code file} atomically, so that a crash or a concurrent reader never sees a part of it. */
    public static void writeJson(Path file, Object value) {
        // The name is overwritten, so it must not be one that a user would give to another file.
        Path temporaryFile = file.resolveSibling("." + file.getFileName() + ".domicile-tmp");
        try {
            Files.writeString(
                    temporaryFile,
                    StrictJson.encodeIndented(value),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Runs the file operations that follow a change in the cluster. Their failure is {@code io_error}, because the other
     * codes would say that the command had no effect.
     */
    public static void writeAfterChange(String advice, FileAction action) {
        try {
            action.run();
        } catch (IOException | UncheckedIOException | CommandException | IllegalArgumentException e) {
            throw new CommandException("io_error", Problems.create(e).detail() + "; " + advice, e);
        }
    }

    /** Deletes {@code path} with everything below it, if it exists. It follows no symbolic link. */
    public static void deleteRecursively(Path path) {
        if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            deleteTree(path, true);
        }
    }

    /** Creates or empties {@code directory}. The directory itself stays, because it may be a mount point. */
    public static void clearDirectory(Path directory) {
        try {
            deleteTree(Files.createDirectories(directory).toRealPath(), false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void deleteTree(Path root, boolean includeRoot) {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.skip(includeRoot ? 0 : 1)
                    .sorted(Comparator.reverseOrder())
                    .toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
