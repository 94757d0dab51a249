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
import java.util.regex.Pattern;

/**
 * An operator's answer to a refusal: the empty file {@code SUBJECT-confirmed} in the data directory.
 *
 * <p>It counts only beside {@code SUBJECT-refused-FINGERPRINT}, which the refusal creates. So a confirmation that precedes the
 * refusal, or that was given for another fingerprint, has no effect. Neither file needs a data block. Every method blocks.
 */
public final class OperatorConfirmation {
    private static final String UPGRADE_PREFIX = "upgrade-";
    private static final String FOUNDING_PREFIX = "founding-";
    private static final Pattern NAME_PATTERN =
            Pattern.compile("(" + UPGRADE_PREFIX + "|" + FOUNDING_PREFIX + ")(confirmed|refused-).*");

    private final Path directory;
    private final String namePrefix;
    private final DataDirectory.FileOperation<String> fingerprintSource;

    private OperatorConfirmation(
            Path directory, String namePrefix, DataDirectory.FileOperation<String> fingerprintSource) {
        this.directory = directory;
        this.namePrefix = namePrefix;
        this.fingerprintSource = fingerprintSource;
    }

    /** Returns the statement that the stores of an earlier release were not restored. No backup of that release has its files. */
    static OperatorConfirmation createForUpgrade(Path directory, int shardCount) {
        return new OperatorConfirmation(directory, UPGRADE_PREFIX, () -> hashStoreListing(directory, shardCount));
    }

    /** Returns the statement that the jurisdiction had no data before disk {@code diskId} was formatted. */
    static OperatorConfirmation createForFounding(Path directory, long diskId) {
        return new OperatorConfirmation(directory, FOUNDING_PREFIX, () -> Long.toHexString(diskId));
    }

    static boolean usesFileName(String name) {
        return NAME_PATTERN.matcher(name).matches();
    }

    /** Returns the file that the operator creates. */
    public Path getConfirmationPath() {
        return directory.resolve(namePrefix + "confirmed");
    }

    public boolean isConfirmed() throws IOException {
        return PathChecks.isPresent(computeRefusalPath()) && PathChecks.isPresent(getConfirmationPath());
    }

    /** Returns when the operator confirmed the present fingerprint, or the epoch. {@code chown} keeps that time. */
    FileTime readConfirmationTime() throws IOException {
        return isConfirmed() ? Files.getLastModifiedTime(getConfirmationPath()) : FileTime.fromMillis(0);
    }

    /** Records the present fingerprint. A confirmation of any other is deleted first, so that a crash cannot make it valid. */
    public void recordRefusal() throws IOException {
        Path refusal = computeRefusalPath();
        if (PathChecks.isPresent(refusal)) {
            return;
        }
        for (Path entry : TrustMarker.listEntries(directory, namePrefix)) {
            if (usesFileName(entry.getFileName().toString())) {
                Files.delete(entry);
            }
        }
        FileDisk.syncDirectory(directory);
        Files.createFile(refusal);
        FileDisk.syncDirectory(directory);
    }

    private Path computeRefusalPath() throws IOException {
        return directory.resolve(namePrefix + "refused-" + fingerprintSource.run());
    }

    /** A restore changes the result, whether or not it preserves times. {@code chown} and {@code chmod} do not. */
    private static String hashStoreListing(Path directory, int shardCount) throws IOException {
        SortedSet<String> descriptions = new TreeSet<>();
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            for (Path file : TrustMarker.listEntries(DataDirectory.getStoreDirectory(directory, shardIndex), "")) {
                descriptions.add(
                        directory.relativize(file) + " " + Files.size(file) + " " + Files.getLastModifiedTime(file));
            }
        }
        byte[] listing = String.join("\n", descriptions).getBytes(StandardCharsets.UTF_8);
        return UUID.nameUUIDFromBytes(listing).toString();
    }
}
