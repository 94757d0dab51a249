package io.domicile.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** File operations of Linux that the JDK lacks. Each finds its file by path, since a channel hides its descriptor. */
final class SystemCalls {
    /** On a file system without fallocate(2), the C library's posix_fallocate reads the file's existing blocks. */
    private static final int O_RDWR = 2;

    private static final int O_RDONLY = 0;
    private static final int O_CLOEXEC = 0x80000;
    private static final long FS_IOC_GETVERSION = 0x80087601L;
    private static final int F_DUPFD_CLOEXEC = 1030;
    private static final int LOCK_SH = 1;
    private static final int LOCK_EX = 2;
    private static final int LOCK_NB = 4;
    private static final int EWOULDBLOCK = 11;
    private static final int SYNC_FILE_RANGE_WAIT_BEFORE = 1;
    private static final int SYNC_FILE_RANGE_WRITE = 2;

    /** The size of {@code struct statvfs}, and the offsets of {@code f_files} and {@code f_favail}. */
    private static final int STATVFS_BYTES = 112;

    private static final int INODE_COUNT_OFFSET = 40;
    private static final int FREE_INODE_COUNT_OFFSET = 56;

    private static final Charset PATH_CHARSET = Charset.forName(System.getProperty("sun.jnu.encoding"));
    private static final MemoryLayout STATE_LAYOUT = Linker.Option.captureStateLayout();
    private static final long ERRNO_OFFSET = STATE_LAYOUT.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

    private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);
    private static final MethodHandle DUPLICATE = linkFunction("fcntl", JAVA_INT, JAVA_INT, JAVA_INT);
    private static final MethodHandle FLOCK = linkFunction("flock", JAVA_INT, JAVA_INT);
    private static final MethodHandle IOCTL = linkFunction("ioctl", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle STATVFS = linkFunction("statvfs", ADDRESS, ADDRESS);
    private static final MethodHandle POSIX_FALLOCATE = linkFunction("posix_fallocate", JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle SYNC_FILE_RANGE =
            linkFunction("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    private interface FileOperation {
        /** Returns 0 or an errno. */
        int invoke(MemorySegment callState, int descriptor) throws Throwable;
    }

    private SystemCalls() {}

    /** Extends a file to at least {@code sizeBytes}, which is positive, with blocks that read as zeros. */
    static void reserveBlocks(Path path, long sizeBytes) throws IOException {
        invokeOnFile(path, O_RDWR, (state, descriptor) ->
                (int) POSIX_FALLOCATE.invokeExact(state, descriptor, 0L, sizeBytes));
    }

    /** Implements {@link DiskFile#startWriteback}. */
    static void startWriteback(Path path) throws IOException {
        int flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE;
        invokeOnFile(
                path,
                O_RDWR,
                (state, descriptor) ->
                        (int) SYNC_FILE_RANGE.invokeExact(state, descriptor, 0L, 0L, flags) == 0 ? 0 : getErrno(state));
    }

    /** Implements {@link FileDisk#readInodeGeneration}. */
    static long readInodeGeneration(Path path) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            // The request is declared with a long, and file systems store an int.
            MemorySegment generation = arena.allocate(JAVA_LONG);
            invokeOnFile(
                    path,
                    O_RDONLY,
                    (state, descriptor) ->
                            (int) IOCTL.invokeExact(state, descriptor, FS_IOC_GETVERSION, generation) == 0
                                    ? 0
                                    : getErrno(state));
            return generation.get(JAVA_LONG, 0);
        }
    }

    /** Returns how many more files the file system of {@code path} can hold, up to {@link Integer#MAX_VALUE}. It needs no descriptor. */
    static int countFreeInodes(Path path) throws IOException {
        int errno;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(STATE_LAYOUT);
            MemorySegment result = arena.allocate(STATVFS_BYTES, Long.BYTES);
            if ((int) STATVFS.invokeExact(state, encodePath(arena, path), result) == 0) {
                long freeCount = result.get(JAVA_LONG, FREE_INODE_COUNT_OFFSET);
                // A file system without a limit, such as Btrfs, reports no inodes at all.
                return result.get(JAVA_LONG, INODE_COUNT_OFFSET) == 0
                                || Long.compareUnsigned(freeCount, Integer.MAX_VALUE) > 0
                        ? Integer.MAX_VALUE
                        : (int) freeCount;
            }
            errno = getErrno(state);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call the C library for " + path, e);
        }
        throw new IOException(Errno.describeErrno(errno));
    }

    /** Implements {@link FileDisk#tryLockDirectory}. The lock belongs to the open file, which a duplicate of the descriptor keeps. */
    static @Nullable Closeable tryLockDirectory(Path path, boolean isShared) throws IOException {
        int[] lockDescriptor = {-1};
        invokeOnFile(path, O_RDONLY, (state, descriptor) -> {
            if ((int) FLOCK.invokeExact(state, descriptor, (isShared ? LOCK_SH : LOCK_EX) | LOCK_NB) != 0) {
                return getErrno(state) == EWOULDBLOCK ? 0 : getErrno(state);
            }
            lockDescriptor[0] = (int) DUPLICATE.invokeExact(state, descriptor, F_DUPFD_CLOEXEC, 0);
            return lockDescriptor[0] < 0 ? getErrno(state) : 0;
        });
        return lockDescriptor[0] < 0 ? null : () -> closeDescriptor(lockDescriptor[0]);
    }

    private static void closeDescriptor(int descriptor) {
        try (Arena arena = Arena.ofConfined()) {
            // close(2) releases the descriptor even if it reports an error.
            var _ = (int) CLOSE.invokeExact(arena.allocate(STATE_LAYOUT), descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot close descriptor " + descriptor, e);
        }
    }

    private static void invokeOnFile(Path path, int accessMode, FileOperation operation) throws IOException {
        ReservedDescriptors.runOpener(() -> {
            invokeOnce(path, accessMode, operation);
            return path;
        });
    }

    private static void invokeOnce(Path path, int accessMode, FileOperation operation) throws IOException {
        int errno;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(STATE_LAYOUT);
            int descriptor = (int) OPEN.invokeExact(state, encodePath(arena, path), accessMode | O_CLOEXEC);
            errno = descriptor < 0 ? getErrno(state) : operation.invoke(state, descriptor);
            if (descriptor >= 0 && (int) CLOSE.invokeExact(state, descriptor) != 0 && errno == 0) {
                errno = getErrno(state);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call the C library for " + path, e);
        }
        if (errno != 0) {
            throw new IOException(Errno.describeErrno(errno));
        }
    }

    private static MemorySegment encodePath(Arena arena, Path path) {
        return arena.allocateFrom(JAVA_BYTE, (path + "\0").getBytes(PATH_CHARSET));
    }

    private static int getErrno(MemorySegment callState) {
        return callState.get(JAVA_INT, ERRNO_OFFSET);
    }

    @SuppressWarnings("restricted") // The JDK has no API for these functions.
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, parameters),
                Linker.Option.captureCallState("errno"));
    }
}
