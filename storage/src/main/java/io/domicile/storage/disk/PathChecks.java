package io.domicile.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Replaces {@link Files#exists}, which returns false after any I/O error, so that existing data counts as missing. */
public final class PathChecks {
    private PathChecks() {}

    /** Returns false only if the file system reports that {@code path} does not exist. */
    public static boolean isPresent(Path path) throws IOException {
        try {
            path.getFileSystem().provider().checkAccess(path);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Returns {@code path} if it exists, and otherwise its nearest ancestor that does. */
    public static Path findExistingAncestor(Path path) throws IOException {
        Path ancestor = path.toAbsolutePath();
        while (!isPresent(ancestor)) {
            ancestor = ancestor.resolve("..").normalize();
        }
        return ancestor;
    }
}
