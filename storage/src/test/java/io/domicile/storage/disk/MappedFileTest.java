package io.domicile.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MappedFileTest {
    private static final int FILE_BYTES = 64 << 10;

    private Disk disk;
    private Path path;
    private String fileSystemType;
    private DiskFile file;

    @BeforeEach
    void openFile(@TempDir Path directory) throws IOException {
        fileSystemType = Files.getFileStore(directory).type();
        disk = new FileDisk(directory, Runnable::run, Throwable::printStackTrace);
        path = directory.resolve("data");
        disk.allocateFile("data", FILE_BYTES);
        file = disk.openFileForRandomReads("data");
    }

    @AfterEach
    void closeFile() {
        file.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4096, 4097, 20_000})
    void readSeesLaterWritesAndErasures(int byteCount) {
        int offset = FILE_BYTES - byteCount;
        byte[] expected = new byte[byteCount];
        assertThat(readBytes(offset, byteCount)).isEqualTo(expected);

        new SplittableRandom(byteCount).nextBytes(expected);
        file.write(offset, ByteBuffer.wrap(expected));
        assertThat(readBytes(offset, byteCount)).isEqualTo(expected);

        file.writeZeros(offset, byteCount);
        assertThat(readBytes(offset, byteCount)).containsOnly(0);
    }

    /** The kernel maps no directory. */
    @Test
    void returnsUnmappedFileIfKernelRefusesMapping(@TempDir Path unmappable) throws IOException {
        Files.createFile(unmappable.resolve("entry"));
        try (FileChannel channel = FileChannel.open(unmappable)) {
            DiskFile file = new ChannelFile(unmappable, channel, 4096);

            assertThat(MappedFile.mapFile(file, channel)).isSameAs(file);
        }
    }

    @Test
    void leavesMappingsToHeap() {
        long heapBytes = 96L << 30;
        long granuleCount = heapBytes >> 21;

        assertThat(MappedFile.computePermitCount(65_530, heapBytes) + granuleCount)
                .isBetween(50_000L, 60_000L);
        assertThat(MappedFile.computePermitCount(65_530, 2 * heapBytes)).isZero();
        assertThat(MappedFile.computePermitCount(1 << 20, heapBytes)).isGreaterThan(900_000);
    }

    @Test
    void rangeIsCachedOnlyAfterItHasBeenRead() {
        assumeThat(fileSystemType).as("a file system with a device").isNotEqualTo("tmpfs");
        // A direct write evicts its range from the page cache.
        try (DiskFile directFile = disk.openDirectFile("data")) {
            directFile.writeZeros(0, FILE_BYTES);
        }
        assertThat(file.isCached(5000, 100)).isFalse();

        file.read(5000, ByteBuffer.allocate(100));

        assertThat(file.isCached(5000, 100)).isTrue();
    }

    @Test
    void readPastEndOfFileFails() {
        assertThatThrownBy(() -> readBytes(FILE_BYTES - 1, 2))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("past the end");
    }

    /** A page past the end of a truncated file raises the same signal as an unreadable one. */
    @ParameterizedTest
    @ValueSource(ints = {2, 20, 500, 4096})
    void faultInMappingFallsBackToSystemCall(int byteCount) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            channel.truncate(FILE_BYTES / 2);
        }
        for (int round = 0; round < 20; round++) {
            for (int offset : new int[] {FILE_BYTES / 2, FILE_BYTES / 2 - byteCount / 2}) {
                assertThatThrownBy(() -> readBytes(offset, byteCount)).isInstanceOf(UncheckedIOException.class);
            }
            // Compiled code delivers the JVM's error later than the interpreter does.
            for (int count = 0; count < 100_000; count++) {
                file.readCached(0, ByteBuffer.allocate(16));
            }
        }
    }

    private byte[] readBytes(int offset, int byteCount) {
        ByteBuffer target = ByteBuffer.allocate(3 + byteCount).position(3);
        file.readCached(offset, target);
        assertThat(target.remaining()).isZero();
        return Arrays.copyOfRange(target.array(), 3, 3 + byteCount);
    }
}
