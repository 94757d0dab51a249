package io.domicile.storage.directory;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The directories of one disk id. They are created, trusted and replaced together.
 *
 * @param walDirectory holds the write-ahead logs; null if {@code dataDirectory} does
 */
public record DiskPaths(Path dataDirectory, @Nullable Path walDirectory) {
    public DiskPaths {
        if (walDirectory != null && (contains(dataDirectory, walDirectory) || contains(walDirectory, dataDirectory))) {
            throw new DataDirectoryException("Neither of data_directory " + dataDirectory + " and wal_directory "
                    + walDirectory + " may contain the other");
        }
    }

    public DiskPaths(Path dataDirectory) {
        this(dataDirectory, null);
    }

    /** Lists the data directory first, and the one with the logs last. */
    public List<Path> listDirectories() {
        return walDirectory == null ? List.of(dataDirectory) : List.of(dataDirectory, walDirectory);
    }

    private static boolean contains(Path parent, Path child) {
        return child.toAbsolutePath()
                .normalize()
                .startsWith(parent.toAbsolutePath().normalize());
    }
}
