package io.domicile.storage.directory;

import static java.nio.file.StandardOpenOption.READ;

import io.domicile.storage.disk.PathChecks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/** A stopped node's data directory, opened without changing it. A shared lock keeps the node from starting. */
public final class ReadOnlyDataDirectory implements AutoCloseable {
    private final Path directory;
    private final DiskLabel label;
    private final FileChannel lockChannel;

    private ReadOnlyDataDirectory(Path directory, DiskLabel label, FileChannel lockChannel) {
        this.directory = directory;
        this.label = label;
        this.lockChannel = lockChannel;
    }

    /** Throws {@link DataDirectoryException} if {@code path} has no valid label, or a node is using it. */
    public static ReadOnlyDataDirectory open(Path path) {
        return DataDirectory.runOperation(path, () -> {
            if (!PathChecks.isPresent(path.resolve(DataDirectory.LABEL_NAME))) {
                throw new DataDirectoryException(path + " is not a data directory: it has no label file");
            }
            Path directory = path.toRealPath();
            DiskLabel label = DiskLabel.readLabel(directory.resolve(DataDirectory.LABEL_NAME));
            return new ReadOnlyDataDirectory(directory, label, acquireSharedLock(directory));
        });
    }

    private static FileChannel acquireSharedLock(Path directory) throws IOException {
        if (!DataDirectory.LOCKED_DIRECTORIES.contains(directory)) {
            FileChannel channel = FileChannel.open(directory.resolve(DataDirectory.LOCK_NAME), READ);
            if (channel.tryLock(0, Long.MAX_VALUE, true) != null) {
                return channel;
            }
            channel.close();
        }
        throw new DataDirectoryException("Data directory " + directory + " is locked by a running node; stop it first");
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
        return label.listLogDirectories(directory);
    }

    public Path getStoreDirectory(int shardIndex) {
        return DataDirectory.getStoreDirectory(directory, shardIndex);
    }

    /** Lists the files outside the shards that this module fills. They hold no contents. */
    public List<Path> listMetadataFiles() {
        return List.of(directory.resolve(DataDirectory.LABEL_NAME), directory.resolve(LegacyTrustMarker.MARKER_NAME));
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }
}
