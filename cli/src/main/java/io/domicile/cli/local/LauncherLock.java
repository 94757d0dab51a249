package io.domicile.cli.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Serializes the steps that create, launch or wipe nodes, so that two commands never start one node twice. */
final class LauncherLock {
    /** A step that runs under the lock. */
    interface Action {
        void run() throws IOException;
    }

    private LauncherLock() {}

    /** The method is synchronized because a file lock belongs to the process and does not exclude its threads. */
    static synchronized void runExclusively(Path root, Action action) throws IOException {
        try (FileChannel channel =
                FileChannel.open(root.resolve("local.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();
            action.run();
        }
    }
}
