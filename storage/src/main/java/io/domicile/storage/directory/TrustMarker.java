package io.domicile.storage.directory;

import static java.util.Objects.requireNonNull;

import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.disk.PathChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the files that a node created from a copy of them.
 *
 * <pre>
 * trust-NONCE/                              renamed at each start
 * trust-NONCE/present                       an empty file, for tools that copy no empty directories
 * trust-NONCE/inode-NUMBER-TIME-NONCE/      renamed periodically
 * trust-NONCE/inode-NUMBER-TIME-NONCE/anchor/
 * </pre>
 *
 * <p>NUMBER and TIME are the inode number and birth time of the empty directory {@code anchor}. No tool can copy, set
 * or hard-link them, and no change of metadata affects them. A backup that is restored over the existing files has
 * earlier names, so it adds a second marker, or replaces the marker by a copy. A block-level rollback is not detected.
 * On a file system without birth times, the inode generation replaces TIME.
 *
 * <p>The marker consists of names only, so a renewal is atomic and allocates neither a block nor an inode.
 */
final class TrustMarker {
    private static final String ROOT_PREFIX = "trust-";
    private static final String RECORD_PREFIX = "inode-";
    private static final String GENERATION_PREFIX = "generation";
    private static final String ANCHOR_NAME = "anchor";

    private final Path directory;
    private final LegacyTrustMarker legacyMarker;

    /** The parent of the anchor, once this object has renewed or created the marker. */
    private @Nullable Path record;

    TrustMarker(Path directory) {
        this.directory = directory;
        legacyMarker = new LegacyTrustMarker(directory);
    }

    boolean isValid() throws IOException {
        // Beside a current marker, a legacy marker is either an interrupted upgrade or a restored backup.
        return legacyMarker.isPresent() ? legacyMarker.isValid() : findValidRecord() != null;
    }

    /** Returns whether a valid marker cannot rule out a restore. */
    boolean isInconclusive() throws IOException {
        return legacyMarker.isPresent() && legacyMarker.hasExternalChanges();
    }

    /** Returns when a node last renewed the marker, which it does periodically and when it stops. */
    FileTime readRenewalTime() throws IOException {
        return StoreFileTimes.readLastWriteTime(directory, ROOT_PREFIX);
    }

    /** Keeps {@link #isInconclusive} true until the next renewal, although writes replace the times that it compares. */
    void keepInconclusive() throws IOException {
        legacyMarker.recordExternalChanges();
    }

    /**
     * Marks the directory as trusted, and makes every earlier copy recognizable. It needs free space only if there is
     * no valid marker in the current format. A crash or an exception leaves the old state or the new one.
     */
    void renewMarker() throws IOException {
        if (record != null) {
            // No sync: the marker is valid under either name.
            record = replaceNonce(record);
            return;
        }
        Path validRecord = findValidRecord();
        if (validRecord == null) {
            removeRoots();
            validRecord = createRecord();
        }
        String description = describeAnchor(validRecord.resolve(ANCHOR_NAME));
        if (!validRecord.getFileName().toString().startsWith(description)) {
            validRecord = Files.move(
                    validRecord,
                    validRecord.resolveSibling(description + generateNonce()),
                    StandardCopyOption.ATOMIC_MOVE);
            FileDisk.syncDirectory(requireNonNull(validRecord.getParent()));
        }
        Path root = replaceNonce(requireNonNull(validRecord.getParent()));
        FileDisk.syncDirectory(directory);
        legacyMarker.removeMarker();
        FileDisk.syncDirectory(directory);
        record = root.resolve(validRecord.getFileName());
    }

    /** Marks the directory as untrusted, which needs no free space. */
    void removeMarker() throws IOException {
        removeRoots();
        legacyMarker.removeMarker();
        FileDisk.syncDirectory(directory);
    }

    static List<Path> listEntries(Path parent, String namePrefix) throws IOException {
        try (Stream<Path> paths = Files.list(parent)) {
            return paths.filter(path -> path.getFileName().toString().startsWith(namePrefix))
                    .toList();
        }
    }

    private @Nullable Path findValidRecord() throws IOException {
        List<Path> roots = listEntries(directory, ROOT_PREFIX);
        List<Path> records = roots.size() == 1 ? listEntries(roots.getFirst(), RECORD_PREFIX) : List.of();
        if (records.size() != 1) {
            return null;
        }
        Path anchor = records.getFirst().resolve(ANCHOR_NAME);
        return PathChecks.isPresent(anchor)
                        && Files.readAttributes(anchor, BasicFileAttributes.class)
                                .isDirectory()
                        && listDescriptions(anchor).stream()
                                .anyMatch(records.getFirst().getFileName().toString()::startsWith)
                ? records.getFirst()
                : null;
    }

    private Path createRecord() throws IOException {
        Path root = directory.resolve(ROOT_PREFIX + generateNonce());
        Path newRecord = root.resolve("new");
        Path anchor = Files.createDirectories(newRecord.resolve(ANCHOR_NAME));
        Files.createFile(root.resolve("present"));
        Files.setLastModifiedTime(anchor, FileTime.fromMillis(0));
        FileDisk.syncDirectory(anchor);
        FileDisk.syncDirectory(newRecord);
        Path namedRecord = Files.move(newRecord, root.resolve(describeAnchor(anchor) + generateNonce()));
        FileDisk.syncDirectory(root);
        return namedRecord;
    }

    /** Removes the anchors first, so that a crash cannot leave the valid one of two markers behind. */
    private void removeRoots() throws IOException {
        List<Path> paths = new ArrayList<>();
        for (Path root : listEntries(directory, ROOT_PREFIX)) {
            try (Stream<Path> tree = Files.walk(root)) {
                tree.forEach(paths::add);
            }
        }
        paths.sort(Comparator.comparingInt(Path::getNameCount).reversed());
        for (Path path : paths) {
            Files.delete(path);
        }
    }

    private static String describeAnchor(Path anchor) throws IOException {
        return listDescriptions(anchor).getFirst();
    }

    /** Returns the valid prefixes of the name of the anchor's parent. The first is the one that a renewal writes. */
    private static List<String> listDescriptions(Path anchor) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(anchor, BasicFileAttributes.class);
        String prefix = RECORD_PREFIX + Files.getAttribute(anchor, "unix:ino") + "-";
        // If the file system records no birth time, the JDK returns the modification time, which a copy keeps.
        if (!attributes.creationTime().equals(attributes.lastModifiedTime())) {
            return List.of(prefix + attributes.creationTime().to(TimeUnit.NANOSECONDS) + "-");
        }
        // Release 0.2.0 wrote this one.
        String byChangeTime =
                prefix + ((FileTime) Files.getAttribute(anchor, "unix:ctime")).to(TimeUnit.NANOSECONDS) + "-";
        try {
            return List.of(prefix + GENERATION_PREFIX + FileDisk.readInodeGeneration(anchor) + "-", byChangeTime);
        } catch (IOException e) {
            if (requireNonNull(anchor.getParent()).getFileName().toString().startsWith(prefix + GENERATION_PREFIX)) {
                throw new IOException("cannot read the inode generation of " + anchor + ": " + e.getMessage(), e);
            }
            // A local cluster may run on a file system that has no generations either.
            return List.of(byChangeTime);
        }
    }

    private static Path replaceNonce(Path path) throws IOException {
        String name = path.getFileName().toString();
        String newName = name.substring(0, name.lastIndexOf('-') + 1) + generateNonce();
        return Files.move(path, path.resolveSibling(newName), StandardCopyOption.ATOMIC_MOVE);
    }

    private static String generateNonce() {
        return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }
}
