package io.domicile.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Finds a nonempty byte pattern in raw data. */
public final class ByteSearch {
    private ByteSearch() {}

    public static boolean containsBytes(byte[] contents, byte[] pattern) {
        for (int offset = 0; offset + pattern.length <= contents.length; offset++) {
            if (contents[offset] == pattern[0]
                    && Arrays.equals(contents, offset, offset + pattern.length, pattern, 0, pattern.length)) {
                return true;
            }
        }
        return false;
    }

    /** Searches the files directly in {@code directory}, which may be deleted concurrently. */
    public static boolean containsBytes(Path directory, byte[] pattern) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.anyMatch(file -> containsBytes(readIfPresent(file), pattern));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] readIfPresent(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (NoSuchFileException e) {
            return new byte[0];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
