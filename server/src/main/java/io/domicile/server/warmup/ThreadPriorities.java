package io.domicile.server.warmup;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Lowers the priority of threads, so that one that shares a core with a shard takes a tenth of it, not half. */
final class ThreadPriorities {
    static final int NICE_VALUE = 10;

    /** On Linux it selects one thread. */
    private static final int PRIO_PROCESS = 0;

    @SuppressWarnings("restricted") // By default, the JVM ignores the priorities of its threads.
    private static final MethodHandle SET_PRIORITY = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    private ThreadPriorities() {}

    /** {@code threadNames} are those of the kernel, which keeps 15 characters. The change cannot be undone. */
    static void lowerPriorities(Set<String> threadNames) throws IOException {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (threadNames.contains(readName(thread))) {
                    lowerPriority(Integer.parseInt(thread.getFileName().toString()));
                }
            }
        }
    }

    private static String readName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"), StandardCharsets.ISO_8859_1)
                    .strip();
        } catch (IOException endedMeanwhile) {
            return "";
        }
    }

    private static void lowerPriority(int threadId) {
        try {
            int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, NICE_VALUE);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call setpriority for thread " + threadId, e);
        }
    }
}
