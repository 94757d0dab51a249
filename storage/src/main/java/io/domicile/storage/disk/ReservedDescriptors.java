package io.domicile.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a node open its files while connections hold all other descriptors. The reserve is first filled before the ports accept any, so
 * its descriptors are also below a limit that is lowered later. Thread-safe.
 */
public final class ReservedDescriptors {
    private static final int RESERVE_SIZE = 32;

    /** Without a reserve, an open waits this long for the ports to close connections. */
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(5);

    private static final Deque<FileChannel> RESERVE = new ConcurrentLinkedDeque<>();

    /** An operation that opens a file, and has no effect if that fails. */
    @FunctionalInterface
    public interface FileOpener<T> {
        T openFile() throws IOException;
    }

    private ReservedDescriptors() {}

    /** Replaces the descriptors that opens have taken, unless the process is still short of them. */
    public static synchronized void fillReserve() {
        try {
            while (RESERVE.size() < RESERVE_SIZE && FileDescriptors.getShortageCount() == 0) {
                RESERVE.add(FileChannel.open(Path.of("/dev/null")));
            }
        } catch (IOException e) {
            if (!Errno.EMFILE.isCauseOf(e)) {
                throw new UncheckedIOException("Cannot reserve a file descriptor", e);
            }
        }
    }

    public static FileChannel openChannel(Path path, OpenOption... options) throws IOException {
        return runOpener(() -> FileChannel.open(path, options));
    }

    /** Repeats {@code opener} after each EMFILE, since an accepted connection can take the released descriptor first. */
    public static <T> T runOpener(FileOpener<T> opener) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return opener.openFile();
            } catch (IOException e) {
                if (!Errno.EMFILE.isCauseOf(e) || System.nanoTime() - startNanos >= OPEN_TIMEOUT.toNanos()) {
                    throw e;
                }
            }
            FileChannel reserved = RESERVE.poll();
            if (reserved != null) {
                reserved.close();
            } else {
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }
}
