package io.domicile.storage.directory;

import io.domicile.storage.disk.PathChecks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Keeps a data directory and its {@code wal_directory} together. With only one of them, a node would sign for the erasure of
 * contents that the other still holds.
 */
final class WalDirectoryCheck {
    private static final String REPLACEMENT_ADVICE =
            " To replace the disk, start with two empty directories and --restored";

    private WalDirectoryCheck() {}

    /** Throws unless {@code paths} has the {@code wal_directory} that belongs to {@code dataLabel}, or both are new. */
    static void requireSameDisk(DiskPaths paths, Optional<DiskLabel> dataLabel) throws IOException {
        Path dataDirectory = paths.dataDirectory();
        Path walDirectory = paths.walDirectory();
        if (dataLabel.isPresent() && dataLabel.get().contents() != DiskLabel.Contents.selectForData(paths)) {
            throw new DataDirectoryException("Data directory " + dataDirectory
                    + switch (dataLabel.get().contents()) {
                        case ALL ->
                            " holds its own write-ahead log, and wal_directory applies only to a new disk."
                                    + REPLACEMENT_ADVICE;
                        case STORES -> " was created with a wal_directory, but none is set";
                        case LOGS -> " was created as a wal_directory";
                    });
        }
        if (walDirectory == null) {
            return;
        }
        Optional<DiskLabel> walLabel = DataDirectory.readLabel(walDirectory);
        if (walLabel.isEmpty()) {
            DataDirectory.requireEmpty(walDirectory, "has no label file and is not empty");
            // A format writes both labels before the first shard.
            if (PathChecks.isPresent(DataDirectory.getStoreDirectory(dataDirectory, 0))) {
                throw new DataDirectoryException("wal_directory " + walDirectory + " is empty, but data directory "
                        + dataDirectory + " is not; check that its volume is mounted." + REPLACEMENT_ADVICE);
            }
        } else if (!walLabel.equals(dataLabel.map(DiskLabel::createWalLabel))) {
            throw new DataDirectoryException("wal_directory " + walDirectory + " does not belong to data directory "
                    + dataDirectory + "; check that both volumes are mounted." + REPLACEMENT_ADVICE);
        }
    }
}
