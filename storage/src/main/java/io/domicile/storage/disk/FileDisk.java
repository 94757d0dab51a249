package io.domicile.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real directory, with one thread per queue. */
public final class FileDisk implements Disk {
    static final OpenOption DIRECT = loadDirectOption();

    /** The JDK requires direct I/O to be aligned to the file system's blocks, and the log aligns it to this size. */
    static final int MAX_BLOCK_BYTES = 4096;

    private static final Executor IO_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("disk-io").daemon().factory());

    private final Path directory;
    private final FileStore fileStore;
    private final int blockBytes;
    private final boolean readOnly;
    private final Executor completionExecutor;
    private final Consumer<Throwable> fatalErrorHandler;

    /**
     * Opens an existing directory.
     *
     * @param completionExecutor runs a completion on the shard's thread
     * @param fatalErrorHandler called on a background thread when a task fails; it must stop the process
     */
    public FileDisk(Path directory, Executor completionExecutor, Consumer<Throwable> fatalErrorHandler) {
        this(directory, completionExecutor, fatalErrorHandler, false);
    }

    private FileDisk(
            Path directory, Executor completionExecutor, Consumer<Throwable> fatalErrorHandler, boolean readOnly) {
        this.readOnly = readOnly;
        this.directory = directory.toAbsolutePath();
        this.completionExecutor = completionExecutor;
        this.fatalErrorHandler = fatalErrorHandler;
        try {
            if (!readOnly) {
                checkBlockSize(directory);
            }
            this.fileStore = Files.getFileStore(directory);
            this.blockBytes = Math.toIntExact(fileStore.getBlockSize());
        } catch (IOException e) {
            throw describeFailure("open", directory, e);
        }
    }

    /**
     * Opens a directory for a scanner: {@link #openFile} needs no write permission, and bypasses the page cache. The
     * caller opens no queue.
     */
    public static Disk openReadOnly(Path directory) {
        return new FileDisk(directory, Runnable::run, _ -> {}, true);
    }

    /** Throws unless the file system that holds {@code path}, or would hold it, has a supported block size. */
    public static void checkBlockSize(Path path) throws IOException {
        long blockBytes =
                Files.getFileStore(PathChecks.findExistingAncestor(path)).getBlockSize();
        if (!isSupportedBlockSize(blockBytes)) {
            throw new IOException("the file system reports a block size of " + blockBytes
                    + " bytes, but direct I/O needs a power of two of at most " + MAX_BLOCK_BYTES);
        }
    }

    private static boolean isSupportedBlockSize(long blockBytes) {
        return Long.bitCount(blockBytes) == 1 && blockBytes <= MAX_BLOCK_BYTES;
    }

    /** Makes the entries of {@code directory} durable. */
    public static void syncDirectory(Path directory) {
        try (FileChannel channel = ReservedDescriptors.openChannel(directory, READ)) {
            channel.force(true);
        } catch (IOException e) {
            throw describeFailure("sync", directory, e);
        }
    }

    /** Locks the directory itself with flock(2) until the result is closed. Returns null if a conflicting lock exists. */
    public static @Nullable Closeable tryLockDirectory(Path path, boolean isShared) throws IOException {
        return SystemCalls.tryLockDirectory(path, isShared);
    }

    /** Returns the number by which ext4 and XFS tell the successive files of one inode number apart. */
    public static long readInodeGeneration(Path path) throws IOException {
        return SystemCalls.readInodeGeneration(path);
    }

    @Override
    public void syncDirectory() {
        syncDirectory(directory);
    }

    @Override
    public List<String> listFiles() {
        try {
            return ReservedDescriptors.runOpener(() -> {
                try (Stream<Path> paths = Files.list(directory)) {
                    return paths.filter(path -> !Files.isDirectory(path))
                            .map(path -> path.getFileName().toString())
                            .sorted()
                            .toList();
                }
            });
        } catch (IOException e) {
            throw describeFailure("list", directory, e);
        }
    }

    @Override
    public boolean allocateFile(String name, long sizeBytes) {
        return extendFile(name, sizeBytes, file -> {
            for (long offset = file.getSizeBytes(); offset < sizeBytes; offset += DiskFile.WRITEBACK_BYTES) {
                file.writeZeros(offset, Math.min(DiskFile.WRITEBACK_BYTES, sizeBytes - offset));
                file.startWriteback();
            }
        });
    }

    @Override
    public boolean reserveFile(String name, long sizeBytes) {
        return extendFile(name, sizeBytes, file -> {
            // A full XFS volume refuses to reserve even the blocks that a file has.
            if (file.getSizeBytes() < sizeBytes) {
                file.reserveBlocks(sizeBytes);
            }
        });
    }

    @Override
    public void allocateHoles(String name) {
        Path path = directory.resolve(name);
        try {
            long sizeBytes = Files.size(path);
            if (sizeBytes > 0) {
                SystemCalls.reserveBlocks(path, sizeBytes);
            }
        } catch (IOException e) {
            // A full XFS volume refuses this for a file without holes too, and a node must start on a full volume.
            if (!SpaceErrors.isOutOfSpace(e)) {
                throw describeFailure("allocate", path, e);
            }
        }
    }

    private boolean extendFile(String name, long sizeBytes, Consumer<ChannelFile> extender) {
        Path path = directory.resolve(name);
        boolean existed = isPresent(path);
        try {
            long oldSizeBytes = existed ? Files.size(path) : 0;
            if (sizeBytes - oldSizeBytes > getUsableBytes()) {
                return false;
            }
            try (FileChannel channel = ReservedDescriptors.openChannel(path, CREATE, WRITE)) {
                ChannelFile file = new ChannelFile(path, channel, blockBytes);
                try {
                    extender.accept(file);
                } catch (UncheckedIOException e) {
                    channel.truncate(oldSizeBytes);
                    throw e.getCause();
                }
                file.sync();
            }
            return true;
        } catch (IOException e) {
            if (!SpaceErrors.isOutOfSpace(e)) {
                throw describeFailure("allocate", path, e);
            }
            if (!existed && isPresent(path)) {
                deleteFile(name);
            }
            return false;
        }
    }

    private static boolean isPresent(Path path) {
        try {
            return PathChecks.isPresent(path);
        } catch (IOException e) {
            throw describeFailure("access", path, e);
        }
    }

    @Override
    public DiskFile openFile(String name) {
        return readOnly ? openFileForScan(name) : openChannel(name, READ, WRITE);
    }

    private DiskFile openFileForScan(String name) {
        if (!isSupportedBlockSize(blockBytes)) {
            return openChannel(name, READ);
        }
        try {
            return new DirectFile(openChannel(name, READ, DIRECT));
        } catch (UncheckedIOException | UnsupportedOperationException e) {
            // A copy may lie on a file system without direct I/O. No node runs there, so no overwrite has failed there.
            return openChannel(name, READ);
        }
    }

    @Override
    public DiskFile openFileForRandomReads(String name) {
        Path path = directory.resolve(name);
        try {
            FileChannel channel = ReservedDescriptors.openChannel(path, READ, WRITE);
            return MappedFile.mapFile(new ChannelFile(path, channel, blockBytes), channel);
        } catch (IOException e) {
            throw describeFailure("map", path, e);
        }
    }

    @Override
    public DiskFile openDirectFile(String name) {
        return new DirectFile(openChannel(name, READ, WRITE, DIRECT));
    }

    private ChannelFile openChannel(String name, OpenOption... options) {
        Path path = directory.resolve(name);
        try {
            return new ChannelFile(path, ReservedDescriptors.openChannel(path, options), blockBytes);
        } catch (IOException e) {
            throw describeFailure("open", path, e);
        }
    }

    @Override
    public void deleteFile(String name) {
        try {
            Files.delete(directory.resolve(name));
        } catch (IOException e) {
            throw describeFailure("delete", directory.resolve(name), e);
        }
    }

    @Override
    public void renameFile(String oldName, String newName) {
        try {
            Files.move(directory.resolve(oldName), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw describeFailure("rename", directory.resolve(oldName), e);
        }
    }

    @Override
    public long getUsableBytes() {
        try {
            // Each further segment needs an inode, like a descriptor.
            long inodeBytes = SystemCalls.countFreeInodes(directory) * FileDescriptors.BYTES_PER_DESCRIPTOR;
            return Math.min(fileStore.getUsableSpace(), Math.min(inodeBytes, FileDescriptors.getUsableBytes()));
        } catch (IOException e) {
            throw describeFailure("read the usable space of", directory, e);
        }
    }

    @Override
    public int getBlockBytes() {
        return blockBytes;
    }

    @Override
    public void runConcurrently(int taskCount, IntConsumer task) {
        try {
            CompletableFuture.allOf(IntStream.range(0, taskCount)
                            .mapToObj(index -> CompletableFuture.runAsync(
                                    () -> task.accept(index), index == taskCount - 1 ? Runnable::run : IO_THREADS))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public WorkQueue openQueue(String name) {
        Path parent = directory.getParent();
        String threadName = parent == null ? name : parent.getFileName() + "-" + name;
        return new ThreadWorkQueue(threadName, completionExecutor, fatalErrorHandler);
    }

    /** Loads the option by name, because a reference to it causes a compiler warning that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Direct I/O needs the JDK module jdk.unsupported", e);
        }
    }

    private static UncheckedIOException describeFailure(String operation, Path path, IOException cause) {
        return new UncheckedIOException("Cannot " + operation + " " + path + ": " + cause, cause);
    }
}
