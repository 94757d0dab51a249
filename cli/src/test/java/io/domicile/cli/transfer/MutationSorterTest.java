package io.domicile.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.StoredRecord;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MutationSorterTest {
    private static final StoredRecord RECORD = StoredRecord.newBuilder()
            .setKey(ByteString.copyFromUtf8("secret key"))
            .setValue(ByteString.copyFromUtf8("secret value"))
            .build();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000, Integer.MAX_VALUE})
    void keepsLastMutationOfEachKey(int maxBufferedBytes) throws IOException {
        SplittableRandom random = new SplittableRandom(maxBufferedBytes);
        Map<ByteString, StoredRecord> expected = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        List<StoredRecord> actual = new ArrayList<>();
        try (MutationSorter sorter = new MutationSorter(directory, maxBufferedBytes)) {
            for (int version = 1; version <= 2_000; version++) {
                StoredRecord mutation = StoredRecord.newBuilder()
                        .setKey(ByteString.copyFromUtf8((random.nextBoolean() ? "k" : "é") + random.nextInt(300)))
                        .setValue(ByteString.copyFromUtf8("v".repeat(random.nextInt(1 << random.nextInt(17)))))
                        .setDeleted(random.nextInt(4) == 0)
                        .setVersion(version)
                        .build();
                sorter.addMutation(mutation);
                expected.put(mutation.getKey(), mutation);
            }
            sorter.visitRecords(actual::add);
        }

        expected.values().removeIf(StoredRecord::getDeleted);
        assertThat(actual).isEqualTo(List.copyOf(expected.values()));
    }

    @Test
    void spillsToEncryptedFileWithoutName() throws IOException {
        try (MutationSorter sorter = new MutationSorter(directory, 1)) {
            sorter.addMutation(RECORD);

            assertThat(directory).isEmptyDirectory();
            assertThat(readOpenFiles()).singleElement().asString().isNotEmpty().doesNotContain("secret");
        }
        assertThat(readOpenFiles()).isEmpty();
    }

    @Test
    void namesDirectoryThatCannotBeWritten() throws IOException {
        Path missingDirectory = directory.resolve("missing");
        try (MutationSorter sorter = new MutationSorter(missingDirectory, 1)) {
            assertThatThrownBy(() -> sorter.addMutation(RECORD))
                    .hasMessageStartingWith("cannot write a temporary file in " + missingDirectory);
        }
    }

    /** Returns the bytes of each file in {@link #directory} that this process has open. */
    private List<String> readOpenFiles() throws IOException {
        List<String> contents = new ArrayList<>();
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    if (Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath())) {
                        contents.add(Files.readString(descriptor, StandardCharsets.ISO_8859_1));
                    }
                } catch (NoSuchFileException _) {
                    // Another thread has closed the descriptor.
                }
            }
        }
        return contents;
    }
}
