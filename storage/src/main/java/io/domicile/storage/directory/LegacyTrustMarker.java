package io.domicile.storage.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.domicile.storage.disk.PathChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Reads the marker of release 0.1.0: a file with the name, inode number and change time of an empty anchor file. */
final class LegacyTrustMarker {
    static final String MARKER_NAME = "trusted";

    private final Path directory;

    LegacyTrustMarker(Path directory) {
        this.directory = directory;
    }

    boolean isPresent() throws IOException {
        return PathChecks.isPresent(directory.resolve(MARKER_NAME));
    }

    boolean isValid() throws IOException {
        byte[] contents = Files.readAllBytes(directory.resolve(MARKER_NAME));
        for (Path anchor : listAnchors()) {
            String description = "anchor=" + anchor.getFileName()
                    + "\ninode=" + Files.getAttribute(anchor, "unix:ino")
                    + "\nchange_time=" + Files.getAttribute(anchor, "unix:ctime") + "\n";
            if (Arrays.equals(contents, description.getBytes(UTF_8))) {
                return true;
            }
        }
        return false;
    }

    void removeMarker() throws IOException {
        Files.deleteIfExists(directory.resolve(MARKER_NAME));
        for (Path anchor : listAnchors()) {
            Files.delete(anchor);
        }
    }

    private List<Path> listAnchors() throws IOException {
        return TrustMarker.listEntries(directory, "anchor-");
    }
}
