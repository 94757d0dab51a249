package io.domicile.storage.directory;

import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.disk.PathChecks;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;

/**
 * An operator's statement that the stores of an earlier release, which the node has refused, were not restored.
 *
 * <p>It applies only while the stores have the fingerprint that the refusal recorded: a hash of the names, sizes and modification
 * times of their files. A restore changes the fingerprint, whether or not it preserves times. {@code chown} and {@code chmod} do not.
 */
final class UpgradeConfirmation {
    /** No backup of an earlier release has this file, and {@code chown} keeps its modification time. */
    static final String CONFIRMATION_NAME = "upgrade-confirmed";

    /** The fingerprint is part of the name, so that the file needs no data block. */
    private static final String REFUSAL_PREFIX = "upgrade-refused-";

    private final Path directory;
    private final int shardCount;

    UpgradeConfirmation(Path directory, int shardCount) {
        this.directory = directory;
        this.shardCount = shardCount;
    }

    static boolean usesFileName(String name) {
        return name.startsWith(CONFIRMATION_NAME) || name.startsWith(REFUSAL_PREFIX);
    }

    /** Returns when the operator confirmed the stores in their present state, or the epoch. */
    FileTime readConfirmationTime() throws IOException {
        return PathChecks.isPresent(computeRefusalPath())
                ? StoreFileTimes.readLastWriteTime(directory, CONFIRMATION_NAME)
                : FileTime.fromMillis(0);
    }

    /** Records the present fingerprint. A confirmation of any other is deleted first, so that a crash cannot make it valid. */
    void recordRefusal() throws IOException {
        Path refusal = computeRefusalPath();
        if (PathChecks.isPresent(refusal)) {
            return;
        }
        for (Path entry : TrustMarker.listEntries(directory, "")) {
            if (usesFileName(entry.getFileName().toString())) {
                Files.delete(entry);
            }
        }
        FileDisk.syncDirectory(directory);
        Files.createFile(refusal);
        FileDisk.syncDirectory(directory);
    }

    private Path computeRefusalPath() throws IOException {
        SortedSet<String> descriptions = new TreeSet<>();
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            for (Path file : TrustMarker.listEntries(DataDirectory.getStoreDirectory(directory, shardIndex), "")) {
                descriptions.add(
                        directory.relativize(file) + " " + Files.size(file) + " " + Files.getLastModifiedTime(file));
            }
        }
        byte[] listing = String.join("\n", descriptions).getBytes(StandardCharsets.UTF_8);
        return directory.resolve(REFUSAL_PREFIX + UUID.nameUUIDFromBytes(listing));
    }
}
