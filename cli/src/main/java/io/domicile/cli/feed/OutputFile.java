package io.domicile.cli.feed;

import io.domicile.cli.console.Console;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Standard output as a regular file. The methods do nothing for a pipe or a terminal. */
final class OutputFile {
    private static final Path STANDARD_OUTPUT = Path.of("/proc/self/fd/1");

    private OutputFile() {}

    static void syncFile() throws IOException {
        if (Files.isRegularFile(STANDARD_OUTPUT)) {
            FileDescriptor.out.sync();
        }
    }

    /** Terminates the line that an interrupted run has left incomplete, so that the next event has a line of its own. */
    static void terminateLastLine(Console console) throws IOException {
        if (!Files.isRegularFile(STANDARD_OUTPUT)
                || Files.size(STANDARD_OUTPUT) == 0
                || !Files.isReadable(STANDARD_OUTPUT)) {
            return;
        }
        try (RandomAccessFile file = new RandomAccessFile(STANDARD_OUTPUT.toFile(), "r")) {
            file.seek(file.length() - 1);
            if (file.read() != '\n') {
                console.getOutput().write('\n');
            }
        }
    }
}
