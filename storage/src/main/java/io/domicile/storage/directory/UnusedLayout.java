package io.domicile.storage.directory;

import io.domicile.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognizes a labeled data directory that has no log segment, store file or other trace of a running node. */
final class UnusedLayout {
    private static final Pattern FORMATTED_PATH =
            Pattern.compile("shard-\\d+(/log(/manifest-\\d)?|/store(/present)?)?|trust-.*");

    private UnusedLayout() {}

    static boolean isUnused(Path directory) throws IOException {
        return listPaths(directory).stream()
                .map(path -> directory.relativize(path).toString())
                .allMatch(FORMATTED_PATH.asMatchPredicate());
    }

    /** Deletes the labels last, and the first one after the other, so that an interruption leaves a disk that is unused or empty. */
    static void deleteIfUnused(List<Path> directories) throws IOException {
        for (Path directory : directories) {
            if (!isUnused(directory)) {
                return;
            }
        }
        for (Path directory : directories) {
            new TrustMarker(directory).removeMarker();
            for (Path path : listPaths(directory).reversed()) {
                Files.delete(path);
            }
            FileDisk.syncDirectory(directory);
        }
        for (Path directory : directories.reversed()) {
            Files.deleteIfExists(directory.resolve(DataDirectory.LABEL_NAME));
            FileDisk.syncDirectory(directory);
        }
    }

    /** Lists each parent before its children, without the label and what an empty directory may hold. */
    private static List<Path> listPaths(Path directory) throws IOException {
        List<Path> paths = new ArrayList<>();
        for (Path entry : TrustMarker.listEntries(directory, "")) {
            String name = entry.getFileName().toString();
            if (!name.equals(DataDirectory.LABEL_NAME) && !DataDirectory.isIgnoredName(name)) {
                try (Stream<Path> tree = Files.walk(entry)) {
                    tree.forEach(paths::add);
                }
            }
        }
        return paths;
    }
}
