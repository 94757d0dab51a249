package io.domicile.testing.acceptance;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The documented rolling restart, with one region of each of the three jurisdictions at a time. */
final class RollingRestart {
    private RollingRestart() {}

    /** The nodes then run the release of {@code commandLine}. {@code regionNumber} is from 1 to 3. */
    static void restartRegions(
            ClusterExtension cluster, int regionNumber, Function<String[], CommandResult> commandLine) {
        String directory = "--dir=" + cluster.getDirectory();
        List<CompletableFuture<Void>> restarts = Stream.of("eu", "us", "br")
                .map(jurisdiction -> jurisdiction + "-" + regionNumber + "-0")
                .map(node -> CompletableFuture.runAsync(
                        () -> {
                            commandLine
                                    .apply(new String[] {
                                        "node", "check-restart", node, "--wait", "--timeout=120", directory
                                    })
                                    .requireSuccess();
                            commandLine
                                    .apply(new String[] {"local", "restart", node, directory})
                                    .requireSuccess();
                        },
                        task -> Thread.ofPlatform().start(task)))
                .toList();
        CompletableFuture.allOf(restarts.toArray(CompletableFuture<?>[]::new)).join();
    }
}
