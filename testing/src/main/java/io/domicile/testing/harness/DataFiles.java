package io.domicile.testing.harness;

import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Copies and damages the data directory of a node that is down or paused. */
public final class DataFiles {
    /** The location of a flipped bit. */
    record Corruption(Path file, int offset) {}

    private DataFiles() {}

    /** Makes {@code target} a copy of {@code source} with the same attributes, as a backup tool would. */
    public static void replaceDirectory(Path source, Path target) throws IOException {
        CommandFiles.clearDirectory(target);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.skip(1).toList()) {
                Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    /** Flips one bit of a random non-zero byte, since most of a preallocated file is unused, and says which. */
    static Corruption corruptRandomFile(Path directory, RandomGenerator random) throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(directory)) {
            files = new ArrayList<>(paths.filter(Files::isRegularFile).sorted().toList());
        }
        Collections.shuffle(files, random);
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            int nonZeroCount = (int) listNonZeroOffsets(bytes).count();
            if (nonZeroCount > 0) {
                int offset = listNonZeroOffsets(bytes)
                        .skip(random.nextInt(nonZeroCount))
                        .findFirst()
                        .orElseThrow();
                try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
                    output.seek(offset);
                    output.write(bytes[offset] ^ (1 << random.nextInt(Byte.SIZE)));
                }
                return new Corruption(file, offset);
            }
        }
        throw new IOException("directory " + directory + " holds no non-zero byte");
    }

    private static IntStream listNonZeroOffsets(byte[] bytes) {
        return IntStream.range(0, bytes.length).filter(offset -> bytes[offset] != 0);
    }
}
