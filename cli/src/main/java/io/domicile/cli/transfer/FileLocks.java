package io.domicile.cli.transfer;

import io.domicile.cli.console.CommandException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Keeps two commands from using one checkpoint or output file. A lock ends with its channel or its process. */
public final class FileLocks {
    private FileLocks() {}

    /** Locks a sibling of {@code checkpointFile}, since each save replaces the checkpoint itself. */
    public static @Nullable FileChannel lockCheckpoint(@Nullable Path checkpointFile) throws IOException {
        if (checkpointFile == null) {
            return null;
        }
        Path lockFile = checkpointFile.resolveSibling("." + checkpointFile.getFileName() + ".domicile-lock");
        FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        lockChannel(channel, checkpointFile);
        return channel;
    }

    /** Closes {@code channel} and fails if another process has locked it. */
    static void lockChannel(FileChannel channel, Path file) throws IOException {
        if (channel.tryLock() == null) {
            channel.close();
            throw new CommandException(
                    CommandException.UNAVAILABLE, file + " is in use by another command; wait for that one or end it");
        }
    }
}
