package io.domicile.storage.disk;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One flat directory of preallocated files, and the background queues that work on them.
 *
 * <p>File operations block, may be called from any thread, and throw {@link java.io.UncheckedIOException} on failure.
 * Creations, renames and deletions are durable only after {@link #syncDirectory}. Whoever opens a file or a queue
 * closes it.
 */
public interface Disk {
    /** Returns the file names in ascending order. */
    List<String> listFiles();

    /**
     * Creates a file or extends it with zeros until it has at least {@code sizeBytes}, and syncs it. A crash can leave
     * a shorter file.
     *
     * @return false, with nothing changed, if the disk is out of space
     */
    boolean allocateFile(String name, long sizeBytes);

    /** Reserves the blocks that a sparse copy of the file lacks, as far as the disk has space. The contents stay the same. */
    default void allocateHoles(String name) {}

    /**
     * Does the same as {@link #allocateFile} for a positive size, but only reserves the blocks. The first sync of each
     * block then also writes metadata. If a crash precedes that, the block reads as zeros although the device holds data.
     */
    default boolean reserveFile(String name, long sizeBytes) {
        return allocateFile(name, sizeBytes);
    }

    /** Opens an existing file for access through the page cache. */
    DiskFile openFile(String name);

    /** Does the same as {@link #openFile}, for a file that will get many small reads at random offsets. */
    default DiskFile openFileForRandomReads(String name) {
        return openFile(name);
    }

    /**
     * Opens an existing file for access that bypasses the page cache. Offsets and lengths of writes must be multiples of
     * {@link #getBlockBytes}.
     */
    DiskFile openDirectFile(String name);

    /** Deletes a file without overwriting it. */
    void deleteFile(String name);

    /** Atomically renames a file, replacing any file named {@code newName}. Open handles stay valid. */
    void renameFile(String oldName, String newName);

    void syncDirectory();

    /** Returns the free space for further files, which is 0 without a free inode. */
    long getUsableBytes();

    /** Returns the file system's block size: the unit in which a range becomes unreadable, and is repaired. */
    int getBlockBytes();

    /** Runs {@code task} for each index below {@code taskCount}, with overlapping I/O if possible, and waits for all of them. */
    default void runConcurrently(int taskCount, IntConsumer task) {
        IntStream.range(0, taskCount).forEach(task);
    }

    /** Creates a serial queue that runs concurrently with all other queues. */
    WorkQueue openQueue(String name);
}
