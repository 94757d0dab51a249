package io.domicile.cli.demo;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;

/** Searches the raw bytes of a running node's files for ASCII text. */
final class FileSearch extends SimpleFileVisitor<Path> {
    static final int BUFFER_BYTES = 1 << 20;

    private final String text;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private boolean found;

    private FileSearch(String text) {
        this.text = text;
    }

    static boolean containsText(Path directory, String text) throws IOException {
        FileSearch search = new FileSearch(text);
        Files.walkFileTree(directory, search);
        return search.found;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            int carriedCount = 0;
            int readCount;
            while (!found && (readCount = input.readNBytes(buffer, carriedCount, buffer.length - carriedCount)) > 0) {
                int length = carriedCount + readCount;
                found = new String(buffer, 0, length, StandardCharsets.ISO_8859_1).contains(text);
                carriedCount = Math.min(length, text.length() - 1);
                System.arraycopy(buffer, length - carriedCount, buffer, 0, carriedCount);
            }
        } catch (NoSuchFileException e) {
            return visitFileFailed(file, e);
        }
        return found ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
        // The node deletes files while the search runs.
        return error instanceof NoSuchFileException ? FileVisitResult.CONTINUE : super.visitFileFailed(file, error);
    }
}
