package io.domicile.storage.disk;

import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads copies of a file, any one of which is sufficient. */
public final class RedundantFiles {
    private RedundantFiles() {}

    /**
     * Returns the valid copies by file name, in the order of {@code names}.
     *
     * @param reader returns null for a copy that is missing, torn or corrupt
     * @throws UncheckedIOException if no copy is valid and one is unreadable, since that one may be valid
     */
    public static <T> Map<String, T> readValidCopies(List<String> names, Function<String, @Nullable T> reader) {
        Map<String, T> copies = new LinkedHashMap<>();
        UnreadableRangeException failure = null;
        for (String name : names) {
            try {
                T copy = reader.apply(name);
                if (copy != null) {
                    copies.put(name, copy);
                }
            } catch (UnreadableRangeException e) {
                failure = e;
            }
        }
        if (copies.isEmpty() && failure != null) {
            throw new UncheckedIOException(
                    failure.getMessage() + "; no other copy of that file is valid, so repair or replace the disk",
                    Objects.requireNonNull(failure.getCause()));
        }
        return copies;
    }
}
