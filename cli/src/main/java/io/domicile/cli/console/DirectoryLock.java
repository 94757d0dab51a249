package io.domicile.cli.console;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Serializes changes to a cluster directory, so that two commands never start one node twice. Not reentrant. */
public final class DirectoryLock {
    /** A step that runs under the lock. */
    public interface Action {
        void run() throws IOException;
    }

    private DirectoryLock() {}

    /** The method is synchronized because a file lock belongs to the process and does not exclude its threads. */
    public static synchronized void runExclusively(Path root, Action action) throws IOException {
        try (FileChannel channel =
                FileChannel.open(root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();
            action.run();
        }
    }
}
