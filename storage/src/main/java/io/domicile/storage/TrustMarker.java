package io.domicile.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.domicile.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Tells the files that a node created from a copy of them.
 *
 * <p>The marker records the name, inode number and change time of an empty anchor file. No copy tool can set those, and
 * overwriting the anchor in place advances its change time. Each start replaces the anchor, so an old marker that is
 * copied over a newer directory matches nothing either. A block-level rollback keeps all three and is not detected.
 */
final class TrustMarker {
    static final String MARKER_NAME = "trusted";
    private static final String ANCHOR_PREFIX = "anchor-";

    private final Path directory;

    TrustMarker(Path directory) {
        this.directory = directory;
    }

    boolean isValid() throws IOException {
        Path marker = directory.resolve(MARKER_NAME);
        if (!Files.exists(marker)) {
            return false;
        }
        byte[] contents = Files.readAllBytes(marker);
        for (Path anchor : listAnchors()) {
            if (Arrays.equals(contents, describeAnchor(anchor).getBytes(UTF_8))) {
                return true;
            }
        }
        return false;
    }

    /** Marks the directory as trusted with a new anchor. A crash leaves the old state or the new one. */
    void renewMarker() throws IOException {
        Path[] oldAnchors = listAnchors();
        Path anchor = directory.resolve(ANCHOR_PREFIX + UUID.randomUUID());
        Files.write(anchor, new byte[0], CREATE_NEW, WRITE, SYNC);
        FileDisk.syncDirectory(directory);
        DataDirectory.replaceFile(directory.resolve(MARKER_NAME), describeAnchor(anchor));
        for (Path oldAnchor : oldAnchors) {
            Files.delete(oldAnchor);
        }
    }

    /** Marks the directory as untrusted, which needs no free space. */
    void removeMarker() throws IOException {
        Files.deleteIfExists(directory.resolve(MARKER_NAME));
        for (Path anchor : listAnchors()) {
            Files.delete(anchor);
        }
        FileDisk.syncDirectory(directory);
    }

    private Path[] listAnchors() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> path.getFileName().toString().startsWith(ANCHOR_PREFIX))
                    .toArray(Path[]::new);
        }
    }

    private static String describeAnchor(Path anchor) throws IOException {
        return "anchor=" + anchor.getFileName()
                + "\ninode=" + Files.getAttribute(anchor, "unix:ino")
                + "\nchange_time=" + Files.getAttribute(anchor, "unix:ctime") + "\n";
    }
}
