package io.domicile.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node on this machine.
 *
 * @param directory holds its configuration and its logs, and by default {@code dataDirectory}
 * @param pid null while the node is down
 */
public record LocalNode(
        String name,
        String jurisdiction,
        Path directory,
        Path dataDirectory,
        @Nullable Long pid) {
    /** Returns disjoint directories that hold everything that the node writes. */
    public List<Path> listDirectories() throws IOException {
        return dataDirectory.toRealPath().startsWith(directory.toRealPath())
                ? List.of(directory)
                : List.of(directory, dataDirectory);
    }
}
