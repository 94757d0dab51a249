package io.domicile.storage.directory;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Tells from file times that a tool may have restored or deleted a store's files since the node stopped, which the log of an
 * earlier release cannot show. A complete copy, or a change of the store's metadata alone, has the same effects.
 */
final class StoreFileTimes {
    private static final String MANIFEST_PREFIX = "manifest-";

    private StoreFileTimes() {}

    /**
     * Returns whether a tool may have restored the store after the last write to the log, and after {@code confirmationTime}.
     *
     * @param renewalTime the time of the trust marker's last renewal
     */
    static boolean mayBeRestored(
            Path storeDirectory, Path logDirectory, FileTime renewalTime, FileTime confirmationTime)
            throws IOException {
        FileTime logTime = Collections.max(List.of(confirmationTime, readLastWriteTime(logDirectory, "")));
        return isChangedWithoutLog(storeDirectory, logDirectory, logTime)
                || hasCopiedFile(storeDirectory, logDirectory, logTime)
                || mayBeEmptied(storeDirectory, logTime, renewalTime);
    }

    /**
     * Returns whether a tool has changed the store after {@code logTime}, and has left the log alone. A restore over
     * the store's files does that, and so does {@code chmod} on the store only. It needs no birth times.
     */
    static boolean isChangedWithoutLog(Path storeDirectory, Path logDirectory, FileTime logTime) throws IOException {
        List<FileTime> changeTimes = new ArrayList<>();
        // The log renames its segments, which changes their change times.
        for (Path file : TrustMarker.listEntries(logDirectory, MANIFEST_PREFIX)) {
            changeTimes.add(readChangeTime(file));
        }
        if (isAfter(Collections.max(changeTimes), logTime)) {
            return false;
        }
        FileTime directoryTime = readChangeTime(storeDirectory);
        return hasChangedManifest(storeDirectory, logTime)
                || (isAfter(directoryTime, logTime)
                        && isAfter(directoryTime, Files.getLastModifiedTime(storeDirectory)));
    }

    /** Returns whether a tool has changed a manifest of the store after {@code logTime}, with or without the log. */
    static boolean hasChangedManifest(Path storeDirectory, FileTime logTime) throws IOException {
        for (Path manifest : TrustMarker.listEntries(storeDirectory, MANIFEST_PREFIX)) {
            // A node can write a manifest last. It writes the marker only at a start, before the log and the manifests.
            FileTime markerTime = Files.getLastModifiedTime(storeDirectory.resolve(DataDirectory.STORE_MARKER_NAME));
            FileTime changeTime = readChangeTime(manifest);
            if (isAfter(changeTime, logTime)
                    && (isAfter(changeTime, Files.getLastModifiedTime(manifest)) || isAfter(markerTime, logTime))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether the store has changed after the node's last recorded activity. That holds after any restore, whatever
     * followed it, and after {@code chmod -R} too.
     */
    static boolean isChangedAfterStop(Path storeDirectory, Path logDirectory, FileTime renewalTime) throws IOException {
        FileTime stopTime = Collections.max(List.of(renewalTime, readLastWriteTime(logDirectory, "")));
        FileTime directoryTime = Files.getLastModifiedTime(storeDirectory);
        if (isAfter(readChangeTime(storeDirectory), Collections.max(List.of(stopTime, directoryTime)))
                || isShardDirectoryChanged(storeDirectory, stopTime)) {
            return true;
        }
        List<Path> manifests = TrustMarker.listEntries(storeDirectory, MANIFEST_PREFIX);
        for (Path manifest : manifests) {
            // An open uses the newer copy, so one that no tool has changed is enough.
            if (!isAfter(readChangeTime(manifest), stopTime)) {
                return false;
            }
        }
        return !manifests.isEmpty();
    }

    /** A symbolic link, or a renamed parent, can replace a store without changing any of the store's own times. */
    private static boolean isShardDirectoryChanged(Path storeDirectory, FileTime stopTime) throws IOException {
        Path shardDirectory = requireNonNull(storeDirectory.getParent());
        return isAfter(readChangeTime(shardDirectory), stopTime)
                || isAfter((FileTime) Files.getAttribute(shardDirectory, "unix:ctime", NOFOLLOW_LINKS), stopTime);
    }

    private static boolean hasBirthTimes(Path logDirectory) throws IOException {
        Path logManifest =
                TrustMarker.listEntries(logDirectory, MANIFEST_PREFIX).getFirst();
        return isAfter(Files.getLastModifiedTime(logManifest), readBirthTime(logManifest));
    }

    private static FileTime readChangeTime(Path path) throws IOException {
        return (FileTime) Files.getAttribute(path, "unix:ctime");
    }

    /** If the file system records no birth time, it returns the modification time. */
    private static FileTime readBirthTime(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).creationTime();
    }

    /**
     * Returns whether the store has no file but its marker, and its directory was modified after the node's last recorded activity.
     * An idle store's directory is as old as its marker, and a node on a full volume deletes the files that it cannot allocate.
     */
    static boolean mayBeEmptied(Path storeDirectory, FileTime logTime, FileTime renewalTime) throws IOException {
        FileTime directoryTime = Files.getLastModifiedTime(storeDirectory);
        return TrustMarker.listEntries(storeDirectory, "").size() == 1
                && isAfter(directoryTime, renewalTime)
                && isAfter(directoryTime, logTime)
                && isAfter(directoryTime, readLastWriteTime(storeDirectory, ""));
    }

    /** Returns the latest modification time of the entries whose names start with {@code namePrefix}, or the epoch. */
    static FileTime readLastWriteTime(Path directory, String namePrefix) throws IOException {
        List<FileTime> writeTimes = new ArrayList<>(List.of(FileTime.fromMillis(0)));
        for (Path entry : TrustMarker.listEntries(directory, namePrefix)) {
            writeTimes.add(Files.getLastModifiedTime(entry));
        }
        return Collections.max(writeTimes);
    }

    /** A node creates no file with an earlier modification time, and no marker after its log. A later {@code chmod} hides neither. */
    private static boolean hasCopiedFile(Path storeDirectory, Path logDirectory, FileTime logTime) throws IOException {
        boolean hasBirthTimes = hasBirthTimes(logDirectory);
        for (Path file : TrustMarker.listEntries(storeDirectory, "")) {
            FileTime birthTime = readBirthTime(file);
            if (isAfter(birthTime, logTime)
                    && (isAfter(birthTime, Files.getLastModifiedTime(file))
                            || (hasBirthTimes && file.endsWith(DataDirectory.STORE_MARKER_NAME)))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isAfter(FileTime time, FileTime otherTime) {
        return time.compareTo(otherTime) > 0;
    }
}
