package io.domicile.storage.directory;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A stopped node's data directory, opened without changing it. A shared lock keeps the node from starting. */
public final class ReadOnlyDataDirectory implements AutoCloseable {
    private final Path directory;
    private final DiskLabel label;
    private final DirectoryLock lock;

    private ReadOnlyDataDirectory(DiskLabel label, DirectoryLock lock) {
        this.directory = lock.getDataDirectory();
        this.label = label;
        this.lock = lock;
    }

    public static ReadOnlyDataDirectory open(Path path) {
        return open(new DiskPaths(path));
    }

    /** Throws {@link DataDirectoryException} if a directory has no matching label, or a node is using it. */
    public static ReadOnlyDataDirectory open(DiskPaths paths) {
        Path path = paths.dataDirectory();
        return DataDirectory.runOperation(path, () -> {
            DiskLabel label = DataDirectory.readLabel(path)
                    .orElseThrow(
                            () -> new DataDirectoryException(path + " is not a data directory: it has no label file"));
            WalDirectoryCheck.requireSameDisk(paths, Optional.of(label));
            return new ReadOnlyDataDirectory(label, DirectoryLock.acquireSharedLock(paths));
        });
    }

    /** Returns the real paths of {@link DiskPaths#listDirectories}. */
    public List<Path> listDirectories() {
        return List.copyOf(lock.listDirectories());
    }

    public Path getPath() {
        return directory;
    }

    public DataDirectory.Stamp getStamp() {
        return label.stamp();
    }

    public long getDiskId() {
        return label.diskId();
    }

    public List<LogDirectory> listLogDirectories() {
        return label.listLogDirectories(lock.listDirectories().getLast());
    }

    public Path getStoreDirectory(int shardIndex) {
        return DataDirectory.getStoreDirectory(directory, shardIndex);
    }

    /** Lists the files outside the shards that this module fills. They hold no contents. */
    public List<Path> listMetadataFiles() {
        return List.of(
                directory.resolve(DataDirectory.LABEL_NAME),
                lock.listDirectories().getLast().resolve(DataDirectory.LABEL_NAME),
                directory.resolve(LegacyTrustMarker.MARKER_NAME));
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
