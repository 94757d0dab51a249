package io.domicile.storage.directory;

import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.disk.PathChecks;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Reads the marker of release 0.1.0: a file with the name, inode number and change time of an empty anchor file. */
final class LegacyTrustMarker {
    static final String MARKER_NAME = "trusted";

    /** The marker's name after {@link #recordExternalChanges}. */
    private static final String UNVERIFIED_NAME = "unverified";

    private final Path directory;

    LegacyTrustMarker(Path directory) {
        this.directory = directory;
    }

    boolean isPresent() throws IOException {
        return PathChecks.isPresent(findMarker());
    }

    boolean isValid() throws IOException {
        String contents = Files.readString(findMarker(), StandardCharsets.ISO_8859_1);
        for (Path anchor : listAnchors()) {
            String prefix = "anchor=" + anchor.getFileName() + "\ninode=" + Files.getAttribute(anchor, "unix:ino")
                    + "\nchange_time=";
            // The anchor is never written, so its modification time is the change time that the marker has.
            FileTime markerTime = Files.getLastModifiedTime(anchor);
            if (contents.equals(prefix + readChangeTime(anchor) + "\n")
                    || (contents.equals(prefix + markerTime + "\n") && hasOnlyNewMetadata(anchor, markerTime))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Tells {@code chown -R} or {@code chmod -R} from a restore. They create no inode, and either change every file
     * after the last write, or the node goes on writing. A restore creates inodes with older contents, or leaves those
     * files unchanged that its backup lacks.
     */
    private boolean hasOnlyNewMetadata(Path anchor, FileTime markerTime) throws IOException {
        List<Path> paths = listShardPaths();
        paths.add(anchor);
        List<FileTime> writeTimes = new ArrayList<>();
        List<FileTime> changeTimes = new ArrayList<>();
        boolean hasBirthTimes = false;
        for (Path path : paths) {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            FileTime birthTime = attributes.creationTime();
            if (birthTime.compareTo(markerTime) > 0
                    && (attributes.isDirectory() || birthTime.compareTo(attributes.lastModifiedTime()) > 0)) {
                return false;
            }
            // If the file system records no birth time, the JDK returns the modification time.
            hasBirthTimes |= !birthTime.equals(attributes.lastModifiedTime());
            if (!attributes.isDirectory()) {
                writeTimes.add(attributes.lastModifiedTime());
                changeTimes.add(readChangeTime(path));
            }
        }
        FileTime lastWriteTime = Collections.max(writeTimes);
        return hasBirthTimes
                && (Collections.min(changeTimes).compareTo(lastWriteTime) > 0
                        || lastWriteTime.compareTo(readChangeTime(anchor)) > 0);
    }

    /**
     * Returns whether a tool has changed the anchor, or a shard's file after the last write. A restore over the same files
     * does that in the same way as {@code chmod}, so it can leave the marker valid.
     */
    boolean hasExternalChanges() throws IOException {
        if (PathChecks.isPresent(directory.resolve(UNVERIFIED_NAME))) {
            return true;
        }
        List<FileTime> writeTimes = new ArrayList<>();
        List<FileTime> changeTimes = new ArrayList<>();
        for (Path path : listShardPaths()) {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            if (!attributes.isDirectory()) {
                writeTimes.add(attributes.lastModifiedTime());
                changeTimes.add(readChangeTime(path));
            }
        }
        String contents = Files.readString(findMarker(), StandardCharsets.ISO_8859_1);
        for (Path anchor : listAnchors()) {
            if (contents.endsWith("=" + readChangeTime(anchor) + "\n")) {
                return !writeTimes.isEmpty() && Collections.max(changeTimes).compareTo(Collections.max(writeTimes)) > 0;
            }
        }
        return true;
    }

    /** Makes {@link #hasExternalChanges} true for good, which needs no free space. */
    void recordExternalChanges() throws IOException {
        Files.move(findMarker(), directory.resolve(UNVERIFIED_NAME), StandardCopyOption.ATOMIC_MOVE);
        FileDisk.syncDirectory(directory);
    }

    private Path findMarker() throws IOException {
        Path marker = directory.resolve(MARKER_NAME);
        return PathChecks.isPresent(marker) ? marker : directory.resolve(UNVERIFIED_NAME);
    }

    private List<Path> listShardPaths() throws IOException {
        List<Path> paths = new ArrayList<>();
        for (Path shardDirectory : TrustMarker.listEntries(directory, "shard-")) {
            try (Stream<Path> tree = Files.walk(shardDirectory)) {
                tree.forEach(paths::add);
            }
        }
        return paths;
    }

    private static FileTime readChangeTime(Path path) throws IOException {
        return (FileTime) Files.getAttribute(path, "unix:ctime");
    }

    void removeMarker() throws IOException {
        Files.deleteIfExists(directory.resolve(MARKER_NAME));
        Files.deleteIfExists(directory.resolve(UNVERIFIED_NAME));
        for (Path anchor : listAnchors()) {
            Files.delete(anchor);
        }
    }

    private List<Path> listAnchors() throws IOException {
        return TrustMarker.listEntries(directory, "anchor-");
    }
}
