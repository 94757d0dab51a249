package io.domicile.cli.transfer;

import io.domicile.cli.console.CommandException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream into lines of bytes in bounded memory. It skips blank lines and a UTF-8 byte order mark, and accepts
 * CRLF and a missing final newline. Nothing is decoded, so one line of invalid UTF-8 does not affect the others.
 */
final class LineReader {
    static final String ENCODING_ADVICE =
            "the line is not valid UTF-8; convert a file from Windows with: iconv -f WINDOWS-1252 -t UTF-8";

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final int BUFFER_BYTES = 64 << 10;

    private final InputStream input;
    private final int maxLineBytes;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private final CRC32C checksum = new CRC32C();
    private int position;
    private int limit;
    private long lineCount;

    /**
     * A line that is not blank.
     *
     * @param number counts from 1, blank lines included
     * @param bytes null if the line exceeds the limit
     */
    @SuppressWarnings("ArrayRecordComponent") // The array is handed over once and never compared.
    record Line(long number, byte @Nullable [] bytes) {}

    LineReader(InputStream input, int maxLineBytes) {
        this.input = input;
        this.maxLineBytes = maxLineBytes;
    }

    /** Returns the next line that is not blank, or null at the end. */
    @Nullable
    Line readLine() throws IOException {
        Line line = readAnyLine();
        while (line != null && line.bytes() != null && isBlank(line.bytes())) {
            line = readAnyLine();
        }
        return line;
    }

    /** Reads until {@code count} lines have been read in all, or to the end. */
    void skipLines(long count) throws IOException {
        while (lineCount < count) {
            if (readAnyLine() == null) {
                return;
            }
        }
    }

    long getLineCount() {
        return lineCount;
    }

    /** Returns a checksum of the lines read so far, by which a checkpoint recognizes its input. */
    long getChecksum() {
        return checksum.getValue();
    }

    private @Nullable Line readAnyLine() throws IOException {
        if (!fillBuffer()) {
            return null;
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);
        long byteCount = 0;
        boolean terminated = false;
        while (!terminated && fillBuffer()) {
            int end = position;
            while (end < limit && buffer[end] != '\n') {
                end++;
            }
            byteCount += end - position;
            checksum.update(buffer, position, end - position);
            if (byteCount <= maxLineBytes) {
                bytes.write(buffer, position, end - position);
            }
            terminated = end < limit;
            position = end + 1;
        }
        lineCount++;
        return new Line(lineCount, byteCount > maxLineBytes ? null : trimLine(bytes.toByteArray()));
    }

    private boolean fillBuffer() throws IOException {
        if (position >= limit) {
            position = 0;
            limit = input.read(buffer);
        }
        return limit > 0;
    }

    private byte[] trimLine(byte[] bytes) {
        CommandException.requireArgument(
                lineCount > 1 || bytes.length < 2 || (bytes[0] & 0xFF) + (bytes[1] & 0xFF) != 0xFF + 0xFE,
                "the input is UTF-16; convert it with: iconv -f UTF-16 -t UTF-8");
        // Files that were concatenated have a mark in the middle too.
        int markLength = BYTE_ORDER_MARK.length;
        int start = Arrays.equals(bytes, 0, Math.min(markLength, bytes.length), BYTE_ORDER_MARK, 0, markLength)
                ? markLength
                : 0;
        int end = bytes.length > start && bytes[bytes.length - 1] == '\r' ? bytes.length - 1 : bytes.length;
        return end - start == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, end);
    }

    static boolean isWhitespace(byte character) {
        return character == ' ' || character == '\t' || character == '\r';
    }

    private static boolean isBlank(byte[] bytes) {
        for (byte each : bytes) {
            if (!isWhitespace(each)) {
                return false;
            }
        }
        return true;
    }
}
