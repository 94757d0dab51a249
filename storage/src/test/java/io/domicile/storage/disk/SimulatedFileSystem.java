package io.domicile.storage.disk;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The files of a simulated disk by path ({@code directory/name}), with the directory operations not yet synced. */
final class SimulatedFileSystem {
    /** A creation (no old path), a deletion (no new path) or a rename. */
    private record Operation(
            String directory,
            @Nullable String oldPath,
            @Nullable String newPath,
            SimulatedFile file) {}

    private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
    private final NavigableMap<String, SimulatedFile> durableFiles = new TreeMap<>();
    private final List<Operation> unsyncedOperations = new ArrayList<>();
    /** Files that lost their name while they held nonzero bytes, which stay readable on the device. */
    private final List<SimulatedFile> unlinkedFiles = new ArrayList<>();

    NavigableMap<String, SimulatedFile> getFiles() {
        return files;
    }

    SimulatedFile getFile(String path) {
        SimulatedFile file = files.get(path);
        if (file == null) {
            throw new UncheckedIOException(new NoSuchFileException(path));
        }
        return file;
    }

    /** Creates a file if {@code oldPath} is null, deletes it if {@code newPath} is null, and otherwise renames it. */
    void changeEntry(String directory, @Nullable String oldPath, @Nullable String newPath) {
        SimulatedFile file = oldPath == null ? new SimulatedFile() : getFile(oldPath);
        SimulatedFile unlinkedFile = newPath == null ? file : files.get(newPath);
        if (unlinkedFile != null) {
            retainIfNonzero(unlinkedFile);
        }
        Operation operation = new Operation(directory, oldPath, newPath, file);
        applyOperation(operation, files);
        unsyncedOperations.add(operation);
    }

    void syncDirectory(String directory) {
        for (Operation operation : unsyncedOperations) {
            if (operation.directory.equals(directory)) {
                applyOperation(operation, durableFiles);
            }
        }
        unsyncedOperations.removeIf(operation -> operation.directory.equals(directory));
    }

    /** Keeps a prefix of the unsynced directory operations, as a journaling file system does, and tears writes. */
    void loseUnsyncedChanges(RandomGenerator random, int sectorBytes, double keepProbability) {
        for (Operation operation : unsyncedOperations) {
            if (random.nextDouble() >= keepProbability) {
                break;
            }
            applyOperation(operation, durableFiles);
        }
        unsyncedOperations.clear();
        unlinkedFiles.removeIf(durableFiles::containsValue);
        files.values().stream()
                .filter(file -> !durableFiles.containsValue(file))
                .forEach(this::retainIfNonzero);
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(file -> file.loseUnsyncedWrites(random, sectorBytes, keepProbability));
    }

    boolean containsBytes(byte[] pattern) {
        return files.values().stream().anyMatch(file -> file.containsBytes(pattern))
                || unlinkedFiles.stream().anyMatch(file -> file.containsBytes(pattern));
    }

    long getUsedBytes() {
        return files.values().stream().mapToLong(SimulatedFile::getSizeBytes).sum();
    }

    SimulatedFileSystem copyFileSystem() {
        Map<SimulatedFile, SimulatedFile> copies = new IdentityHashMap<>();
        UnaryOperator<SimulatedFile> copyFile = file -> copies.computeIfAbsent(file, SimulatedFile::copyFile);
        SimulatedFileSystem copy = new SimulatedFileSystem();
        files.forEach((path, file) -> copy.files.put(path, copyFile.apply(file)));
        durableFiles.forEach((path, file) -> copy.durableFiles.put(path, copyFile.apply(file)));
        unlinkedFiles.forEach(file -> copy.unlinkedFiles.add(copyFile.apply(file)));
        for (Operation operation : unsyncedOperations) {
            copy.unsyncedOperations.add(new Operation(
                    operation.directory, operation.oldPath, operation.newPath, copyFile.apply(operation.file)));
        }
        return copy;
    }

    /** Replaces the selected paths by those of {@code source}. Neither file system has unsynced changes. */
    void replaceFiles(Predicate<String> selector, SimulatedFileSystem source) {
        files.keySet().removeIf(selector);
        source.files.forEach((path, file) -> {
            if (selector.test(path)) {
                files.put(path, file.copyFile());
            }
        });
        durableFiles.clear();
        durableFiles.putAll(files);
    }

    private void retainIfNonzero(SimulatedFile file) {
        if (!file.isDurablyZero()) {
            unlinkedFiles.add(file);
        }
    }

    private static void applyOperation(Operation operation, Map<String, SimulatedFile> entries) {
        if (operation.oldPath != null) {
            entries.remove(operation.oldPath);
        }
        if (operation.newPath != null) {
            entries.put(operation.newPath, operation.file);
        }
    }
}
