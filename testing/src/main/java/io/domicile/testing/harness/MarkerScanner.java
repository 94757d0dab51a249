package io.domicile.testing.harness;

import io.domicile.storage.wal.SectorHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the markers in one byte stream, including those that span two chunks. */
public final class MarkerScanner {
    static final int BUFFER_BYTES = 64 << 10;
    private static final byte[] ZEROS = new byte[BUFFER_BYTES];

    private String tail = "";

    /** Returns the markers of every file under {@code directory} that has any. Files may change meanwhile. */
    public static Map<Path, Set<Marker>> scanDirectory(Path directory) throws IOException {
        Map<Path, Set<Marker>> markersByFile = new HashMap<>();
        byte[] buffer = new byte[BUFFER_BYTES];
        Files.walkFileTree(directory, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                Set<Marker> markers = new HashSet<>();
                try {
                    new MarkerScanner().scanFile(file, buffer, markers::add);
                } catch (NoSuchFileException deleted) {
                    return FileVisitResult.CONTINUE;
                }
                if (!markers.isEmpty()) {
                    markersByFile.put(file, markers);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
                return error instanceof NoSuchFileException
                        ? FileVisitResult.CONTINUE
                        : super.visitFileFailed(file, error);
            }
        });
        return markersByFile;
    }

    /** Scans a log segment without its sector headers, which would hide the markers that they cut. */
    private void scanFile(Path file, byte[] buffer, Consumer<Marker> consumer) throws IOException {
        long logOffset = SectorHeaders.parseSegmentOffset(String.valueOf(file.getFileName()));
        boolean isLogSegment = logOffset != SectorHeaders.NOT_A_SEGMENT;
        try (InputStream input = Files.newInputStream(file)) {
            int length;
            while ((length = input.readNBytes(buffer, 0, buffer.length)) > 0) {
                // Most of a preallocated file or an image is zeros.
                if (Arrays.equals(buffer, 0, length, ZEROS, 0, length)) {
                    tail = "";
                } else {
                    scanChunk(
                            buffer,
                            isLogSegment ? SectorHeaders.removeHeaders(buffer, 0, length, logOffset) : length,
                            consumer);
                }
                logOffset += length;
            }
        }
    }

    /** Reports each marker that ends in the first {@code length} bytes of {@code chunk}. */
    void scanChunk(byte[] chunk, int length, Consumer<Marker> consumer) {
        // String.indexOf is vectorized, and ISO 8859-1 maps each byte to one char.
        String text = tail.concat(new String(chunk, 0, length, StandardCharsets.ISO_8859_1));
        for (int start = text.indexOf(Marker.PREFIX);
                start >= 0 && start + Marker.LENGTH <= text.length();
                start = text.indexOf(Marker.PREFIX, start + 1)) {
            parseMarker(text, start + Marker.PREFIX.length(), consumer);
        }
        tail = text.substring(Math.max(0, text.length() - Marker.LENGTH + 1));
    }

    private static void parseMarker(String text, int digitOffset, Consumer<Marker> consumer) {
        int number = 0;
        for (int offset = digitOffset; offset <= digitOffset + Marker.INDEX_DIGITS; offset++) {
            char digit = text.charAt(offset);
            if (digit < '0' || digit > '9') {
                return;
            }
            number = number * 10 + digit - '0';
        }
        Marker.Field[] fields = Marker.Field.values();
        if (number % 10 < fields.length && text.startsWith(Marker.SUFFIX, digitOffset + Marker.INDEX_DIGITS + 1)) {
            consumer.accept(new Marker(number / 10, fields[number % 10]));
        }
    }
}
