package io.domicile.bench;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A node on this machine.
 *
 * @param directory holds everything that the node writes, logs included
 * @param pid null while the node is down
 */
public record LocalNode(
        String name, Path directory, @Nullable Long pid) {}
