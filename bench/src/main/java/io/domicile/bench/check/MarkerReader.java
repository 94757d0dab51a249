package io.domicile.bench.check;

import io.domicile.storage.wal.SectorHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Reads the files of a running node, and reports every marker in them. Not thread-safe.
 *
 * <p>A write-ahead log is read as one stream without its sector headers. Otherwise a header would hide the marker that it
 * cuts, and its checksum could complete the first part to another customer's marker.
 */
public final class MarkerReader {
    static final int BUFFER_BYTES = 1 << 20;

    private final ContentGenerator contents;
    private final ObjIntConsumer<Path> onMarker;
    private final byte[] buffer = new byte[ContentGenerator.MARKER_BYTES + BUFFER_BYTES];
    private long byteCount;

    /** The bytes at the start of {@link #buffer} that precede the next read. */
    private int carriedCount;

    /** The log offset at which the last searched file ended, if it was a log segment. */
    private long nextLogOffset = SectorHeaders.NOT_A_SEGMENT;

    /** {@code onMarker} receives the file and the customer index of each marker. */
    public MarkerReader(ContentGenerator contents, ObjIntConsumer<Path> onMarker) {
        this.contents = contents;
        this.onMarker = onMarker;
    }

    public void readDirectory(Path directory) throws IOException {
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
                    return FileVisitResult.CONTINUE;
                }
                throw exception;
            }
        });
        Collections.sort(files);
        for (Path file : files) {
            try {
                searchFile(file);
            } catch (NoSuchFileException _) {
                carriedCount = 0;
            }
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
        try (InputStream input = Files.newInputStream(file)) {
            int readCount;
            while ((readCount = input.readNBytes(buffer, carriedCount, BUFFER_BYTES)) > 0) {
                byteCount += readCount;
                int length = carriedCount + readCount;
                if (isLogSegment) {
                    length = SectorHeaders.removeHeaders(buffer, carriedCount, length, nextLogOffset);
                    nextLogOffset += readCount;
                }
                searchBuffer(file, length);
                carriedCount = Math.min(length, ContentGenerator.MARKER_BYTES - 1);
                System.arraycopy(buffer, length - carriedCount, buffer, 0, carriedCount);
            }
        }
    }

    private void searchBuffer(Path file, int length) {
        for (int offset = 0; offset <= length - ContentGenerator.MARKER_BYTES; offset++) {
            int index = contents.parseMarker(buffer, offset);
            if (index != ContentGenerator.INVALID) {
                onMarker.accept(file, index);
            }
        }
    }
}
