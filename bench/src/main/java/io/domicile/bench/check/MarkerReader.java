package io.domicile.bench.check;

import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.wal.SectorHeaders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjIntConsumer;

/**
 * Reads the files of a running node, and reports every marker in them. Not thread-safe.
 *
 * <p>A write-ahead log is read as one stream without its sector headers. Otherwise a header would hide the marker that it
 * cuts, and its checksum could complete the first part to another customer's marker.
 */
public final class MarkerReader {
    /** Also the size of a device request, behind which the nodes' commits wait. */
    static final int BUFFER_BYTES = 256 << 10;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** The pause after a read from the device, as a multiple of its duration. It leaves most of the device's time to commits. */
    private static final int PAUSE_FACTOR_UNDER_LOAD = 3;

    /** Every marker of interest has two known bytes at this offset. Each is repeated in all bytes of its pattern. */
    private final int patternOffset;

    private final int pauseFactor;
    private final long firstPattern;
    private final long secondPattern;
    private final ContentGenerator contents;
    private final ObjIntConsumer<Path> onMarker;
    private final byte[] buffer = new byte[ContentGenerator.MARKER_BYTES + BUFFER_BYTES + Long.BYTES];
    private long byteCount;
    private boolean foundMissingFile;

    /** The bytes at the start of {@link #buffer} that precede the next read. */
    private int carriedCount;

    /** The log offset at which the last searched file ended, if it was a log segment. */
    private long nextLogOffset = SectorHeaders.NOT_A_SEGMENT;

    /** {@code onMarker} receives the file and the customer index of each marker. */
    public MarkerReader(ContentGenerator contents, ObjIntConsumer<Path> onMarker) {
        this(contents, onMarker, contents.createMarker(0), 0, 0);
    }

    /** Creates a reader for nodes under load. It reports all markers of one customer, and skips nearly all others. */
    public MarkerReader(ContentGenerator contents, int customerIndex, ObjIntConsumer<Path> onMarker) {
        this(
                contents,
                onMarker,
                contents.createMarker(customerIndex),
                ContentGenerator.MARKER_BYTES - 2,
                PAUSE_FACTOR_UNDER_LOAD);
    }

    private MarkerReader(
            ContentGenerator contents,
            ObjIntConsumer<Path> onMarker,
            String marker,
            int patternOffset,
            int pauseFactor) {
        this.pauseFactor = pauseFactor;
        this.patternOffset = patternOffset;
        firstPattern = LOW_BITS * marker.charAt(patternOffset);
        secondPattern = LOW_BITS * marker.charAt(patternOffset + 1);
        this.contents = contents;
        this.onMarker = onMarker;
    }

    /** Lists the directory again if a file has vanished, because a log renames segments that still hold contents. */
    public void readDirectory(Path directory) throws IOException {
        Set<Path> searchedFiles = new HashSet<>();
        do {
            foundMissingFile = false;
            for (Path file : listFiles(directory)) {
                if (searchedFiles.add(file)) {
                    searchFileIfPresent(file);
                }
            }
        } while (foundMissingFile);
    }

    private List<Path> listFiles(Path directory) throws IOException {
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(directory.toRealPath(), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (attributes.isRegularFile()) {
                    files.add(file);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException exception) throws IOException {
                // The node deletes files while the search runs.
                if (exception instanceof NoSuchFileException) {
                    foundMissingFile = true;
                    return FileVisitResult.CONTINUE;
                }
                throw exception;
            }
        });
        Collections.sort(files);
        return files;
    }

    private void searchFileIfPresent(Path file) throws IOException {
        try {
            searchFile(file);
        } catch (NoSuchFileException _) {
            carriedCount = 0;
            foundMissingFile = true;
        }
    }

    public long getByteCount() {
        return byteCount;
    }

    private void searchFile(Path file) throws IOException {
        long logOffset = SectorHeaders.parseSegmentOffset(String.valueOf(file.getFileName()));
        boolean isLogSegment = logOffset != SectorHeaders.NOT_A_SEGMENT;
        if (!isLogSegment || logOffset != nextLogOffset) {
            carriedCount = 0;
        }
        nextLogOffset = logOffset;
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined();
                DiskFile directFile =
                        FileDisk.openReadOnly(file.resolveSibling(".")).openFile(String.valueOf(file.getFileName()))) {
            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            for (long offset = 0; offset < mapping.byteSize(); offset += BUFFER_BYTES) {
                ByteBuffer target = ByteBuffer.wrap(
                        buffer, carriedCount, (int) Math.min(BUFFER_BYTES, mapping.byteSize() - offset));
                if (mapping.asSlice(offset, target.remaining()).isLoaded()) {
                    channel.read(target, offset);
                } else {
                    // The page cache would read ahead by several MiB per request, and would keep the data for the node.
                    long startNanos = System.nanoTime();
                    directFile.read(offset, target);
                    LockSupport.parkNanos(pauseFactor * (System.nanoTime() - startNanos));
                }
                int readCount = target.position() - carriedCount;
                byteCount += readCount;
                searchAndCarryOver(
                        file,
                        isLogSegment
                                ? SectorHeaders.removeHeaders(buffer, carriedCount, target.position(), nextLogOffset)
                                : target.position());
                nextLogOffset += isLogSegment ? readCount : 0;
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private void searchAndCarryOver(Path file, int length) {
        searchBuffer(file, length);
        carriedCount = Math.min(length, ContentGenerator.MARKER_BYTES - 1);
        System.arraycopy(buffer, length - carriedCount, buffer, 0, carriedCount);
    }

    private void searchBuffer(Path file, int length) {
        int endOffset = length - ContentGenerator.MARKER_BYTES + 1;
        for (int offset = 0; offset < endOffset; offset += Long.BYTES) {
            long difference = ((long) LONGS.get(buffer, offset + patternOffset) ^ firstPattern)
                    | ((long) LONGS.get(buffer, offset + patternOffset + 1) ^ secondPattern);
            boolean hasZeroByte = ((difference - LOW_BITS) & ~difference & HIGH_BITS) != 0;
            if (hasZeroByte) {
                parseMarkers(file, offset, Math.min(endOffset, offset + Long.BYTES));
            }
        }
    }

    private void parseMarkers(Path file, int startOffset, int endOffset) {
        for (int offset = startOffset; offset < endOffset; offset++) {
            int index = contents.parseMarker(buffer, offset);
            if (index != ContentGenerator.INVALID) {
                onMarker.accept(file, index);
            }
        }
    }
}
