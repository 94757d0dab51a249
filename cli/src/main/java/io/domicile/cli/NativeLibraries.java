package io.domicile.cli;

import java.io.File;
import java.util.Properties;

/** Lets a process start while the temporary directory, into which Netty extracts its native libraries, is full. */
final class NativeLibraries {
    private static final String WORK_DIRECTORY_PROPERTY = "io.netty.native.workdir";
    private static final String MEMORY_DIRECTORY = "/dev/shm";

    /** Several times the size of the libraries, which Netty deletes once they are loaded. */
    private static final long REQUIRED_BYTES = 16 << 20;

    private NativeLibraries() {}

    /** Changes the system properties before Netty reads them. Memory is only the fallback, since it may be noexec. */
    static void selectWorkDirectory(Properties properties) {
        if (!hasSpace(properties.getProperty("java.io.tmpdir")) && hasSpace(MEMORY_DIRECTORY)) {
            properties.putIfAbsent(WORK_DIRECTORY_PROPERTY, MEMORY_DIRECTORY);
        }
    }

    private static boolean hasSpace(String directory) {
        return new File(directory).getUsableSpace() >= REQUIRED_BYTES;
    }
}
