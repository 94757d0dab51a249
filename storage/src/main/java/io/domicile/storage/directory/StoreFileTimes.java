package io.domicile.storage.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/**
 * Tells from file times that a tool has replaced or deleted a store's files, which the log of an earlier release cannot
 * show. A change of metadata alone never counts, so a restore that only overwrites files is not recognized.
 */
final class StoreFileTimes {
    private StoreFileTimes() {}

    /** {@code trustTime} is the birth time of the trust marker's anchor, which a node creates after the store's marker. */
    static boolean isReplaced(Path storeDirectory, FileTime trustTime) throws IOException {
        Path marker = storeDirectory.resolve(DataDirectory.STORE_MARKER_NAME);
        return isAfter(readBirthTime(marker), trustTime)
                || isEmptied(storeDirectory, marker, trustTime)
                || hasRestoredModificationTime(storeDirectory, trustTime);
    }

    /** If the file system records no birth time, it returns the modification time. */
    static FileTime readBirthTime(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).creationTime();
    }

    /** An idle store has no manifest either, but its directory is unchanged since the creation of {@code marker}. */
    private static boolean isEmptied(Path storeDirectory, Path marker, FileTime trustTime) throws IOException {
        FileTime directoryTime = Files.getLastModifiedTime(storeDirectory);
        return TrustMarker.listEntries(storeDirectory, "").size() == 1
                && isAfter(directoryTime, trustTime)
                && isAfter(directoryTime, Files.getLastModifiedTime(marker));
    }

    /** Creating a file modifies its directory, so a newer file shows that a tool has set the directory's time back. */
    private static boolean hasRestoredModificationTime(Path storeDirectory, FileTime trustTime) throws IOException {
        FileTime directoryTime = Files.getLastModifiedTime(storeDirectory);
        if (!isAfter((FileTime) Files.getAttribute(storeDirectory, "unix:ctime"), directoryTime)) {
            return false;
        }
        for (Path file : TrustMarker.listEntries(storeDirectory, "")) {
            FileTime birthTime = readBirthTime(file);
            if (isAfter(birthTime, trustTime) && isAfter(birthTime, directoryTime)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isAfter(FileTime time, FileTime otherTime) {
        return time.compareTo(otherTime) > 0;
    }
}
