package io.domicile.bench;

import io.domicile.storage.directory.DiskPaths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
        @Nullable Path walDirectory,
        @Nullable Long pid) {
    /** Returns disjoint directories that hold everything that the node writes. */
    public List<Path> listDirectories() throws IOException {
        List<Path> directories = new ArrayList<>(List.of(directory));
        for (Path path : new DiskPaths(dataDirectory, walDirectory).listDirectories()) {
            if (!path.toRealPath().startsWith(directory.toRealPath())) {
                directories.add(path);
            }
        }
        return directories;
    }
}
