package io.domicile.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileDiskTest {
    private final ShardThread shardThread = new ShardThread();

    @TempDir
    Path directory;

    @Test
    void directAndCachedAccessSeeTheSameBytes() {
        Disk disk = shardThread.openDisk(directory);
        byte[] expected = new byte[(2 << 20) + 4096];
        new SplittableRandom(0).nextBytes(expected);
        disk.allocateFile("file", expected.length + 4096L);
        try (DiskFile directFile = disk.openDirectFile("file");
                DiskFile cachedFile = disk.openFile("file")) {
            directFile.write(4096, ByteBuffer.wrap(expected));
            for (DiskFile file : new DiskFile[] {directFile, cachedFile}) {
                ByteBuffer actual = ByteBuffer.allocate(expected.length);
                file.read(4096, actual);
                assertThat(actual.flip().mismatch(ByteBuffer.wrap(expected))).isEqualTo(-1);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "4095, 2", "5000, 2097152", "2200000, 13"})
    void readFromDeviceNeedsNoAlignment(int offset, int lengthBytes) {
        Disk disk = shardThread.openDisk(directory);
        byte[] bytes = new byte[2_200_013];
        new SplittableRandom(0).nextBytes(bytes);
        disk.allocateFile("file", bytes.length);
        try (DiskFile file = disk.openFileForRandomReads("file")) {
            file.write(0, ByteBuffer.wrap(bytes));
            byte[] actual = new byte[lengthBytes];

            file.readFromDevice(offset, ByteBuffer.wrap(actual));

            assertThat(actual).isEqualTo(Arrays.copyOfRange(bytes, offset, offset + lengthBytes));
            assertThatThrownBy(() -> file.readFromDevice(offset, ByteBuffer.allocate(bytes.length - offset + 1)))
                    .isExactlyInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("past the end");
        }
    }

    @Test
    void reservedFileReadsAsZerosAndKeepsItsBytesWhenExtended() {
        Disk disk = shardThread.openDisk(directory);
        assertThat(disk.reserveFile("file", 5000)).isTrue();
        try (DiskFile file = disk.openFile("file")) {
            file.write(4999, ByteBuffer.wrap(new byte[] {7}));
            file.startWriteback();
            assertThat(disk.reserveFile("file", 9000)).isTrue();
            byte[] expected = new byte[9000];
            expected[4999] = 7;
            byte[] actual = new byte[(int) file.getSizeBytes()];
            file.readFromDevice(0, ByteBuffer.wrap(actual));
            assertThat(actual).isEqualTo(expected);

            disk.deleteFile("file");
            assertThatThrownBy(file::startWriteback).isExactlyInstanceOf(UncheckedIOException.class);
        }
        assertThat(disk.reserveFile("huge", Long.MAX_VALUE)).isFalse();
        assertThat(disk.listFiles()).isEmpty();
    }

    @Test
    void directReadsDoNotLeakNativeMemory() throws IOException {
        Disk disk = shardThread.openDisk(directory);
        ByteBuffer buffer = ByteBuffer.allocate(1 << 20);
        disk.allocateFile("file", buffer.capacity());
        long startKibibytes = readResidentKibibytes();
        try (DiskFile file = disk.openDirectFile("file")) {
            for (int count = 0; count < 512; count++) {
                file.read(0, buffer.clear());
            }
        }
        assertThat(readResidentKibibytes() - startKibibytes).isLessThan(256 << 10);
    }

    @Test
    void allocationBeyondUsableSpaceChangesNothing() {
        Disk disk = shardThread.openDisk(directory);

        assertThat(disk.allocateFile("file", Long.MAX_VALUE)).isFalse();
        assertThat(disk.listFiles()).isEmpty();
    }

    /** The JDK reports a failed write and a failed open with different exceptions. */
    @Test
    void onlyLackOfSpaceCountsAsFullVolume() {
        IOException full = catchIOException(() -> Files.write(Path.of("/dev/full"), new byte[1]));

        assertThat(SpaceErrors.isOutOfSpace(full)).isTrue();
        assertThat(SpaceErrors.isOutOfSpace(new FileSystemException("file", null, full.getMessage())))
                .isTrue();
        assertThat(SpaceErrors.isOutOfSpace(catchIOException(
                        () -> Files.write(directory.resolve(full.getMessage()).resolve("file"), new byte[1]))))
                .isFalse();
    }

    @Test
    void failedTaskGoesToFatalErrorHandler() {
        Disk disk = shardThread.openDisk(directory);
        try (WorkQueue queue = disk.openQueue("queue")) {
            queue.execute(() -> disk.deleteFile("missing"), () -> {});

            assertThatThrownBy(() -> shardThread.runUntil(() -> false))
                    .cause()
                    .hasMessageContaining("Cannot delete " + directory.resolve("missing"));
        }
    }

    private static long readResidentKibibytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
