package io.domicile.storage.directory;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.domicile.storage.disk.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The right to read or to change the directories of a disk, among processes and within this one. */
final class DirectoryLock implements AutoCloseable {
    /** Closing any descriptor of a file drops the process's POSIX lock, so a second open must not even try. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final List<Path> directories = new ArrayList<>();
    private final List<Closeable> heldLocks = new ArrayList<>();
    private boolean isHeld = true;

    private DirectoryLock() {}

    /** Creates missing directories. */
    static DirectoryLock acquireExclusiveLock(DiskPaths paths) throws IOException {
        for (Path path : paths.listDirectories()) {
            FileDisk.checkBlockSize(path);
            Files.createDirectories(path);
        }
        return acquireLock(paths, false);
    }

    static DirectoryLock acquireSharedLock(DiskPaths paths) throws IOException {
        return acquireLock(paths, true);
    }

    /** Returns the real paths of {@link DiskPaths#listDirectories}. */
    List<Path> listDirectories() {
        return directories;
    }

    Path getDataDirectory() {
        return directories.getFirst();
    }

    boolean isHeld() {
        return isHeld;
    }

    @Override
    public void close() throws IOException {
        if (isHeld) {
            isHeld = false;
            for (Closeable heldLock : heldLocks) {
                heldLock.close();
            }
            directories.forEach(LOCKED_DIRECTORIES::remove);
        }
    }

    private static DirectoryLock acquireLock(DiskPaths paths, boolean isShared) throws IOException {
        DirectoryLock lock = new DirectoryLock();
        try {
            for (Path path : paths.listDirectories()) {
                if (!lock.tryAddDirectory(path.toRealPath(), isShared)) {
                    throw new DataDirectoryException("Data directory " + path + " is locked by a running node"
                            + (isShared ? "; stop it first" : ""));
                }
            }
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    private boolean tryAddDirectory(Path directory, boolean isShared) throws IOException {
        if (!LOCKED_DIRECTORIES.add(directory)) {
            return false;
        }
        directories.add(directory);
        // The lock file can be deleted while it is locked. Releases before 0.5.0 lock only that file.
        Closeable directoryLock = FileDisk.tryLockDirectory(directory, isShared);
        if (directoryLock == null) {
            return false;
        }
        heldLocks.add(directoryLock);
        Path file = directory.resolve(DataDirectory.LOCK_NAME);
        FileChannel channel = isShared ? FileChannel.open(file, READ) : FileChannel.open(file, CREATE, WRITE);
        heldLocks.add(channel);
        return channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
    }
}
