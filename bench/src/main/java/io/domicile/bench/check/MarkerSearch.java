package io.domicile.bench.check;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.BitSet;
import java.util.List;

/** Searches the files of one running node for the markers of all customers, in one pass. Not thread-safe. */
public final class MarkerSearch {
    static final int BUFFER_BYTES = 1 << 20;

    private final ContentGenerator contents;
    private final List<Customer> customers;
    private final int jurisdiction;
    private final ViolationLog violations;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private final BitSet foundCustomers = new BitSet();
    private final BitSet foundResidents = new BitSet();
    private long byteCount;

    /** {@code customers} is ordered by customer index, and {@code jurisdiction} is that of the node. */
    public MarkerSearch(
            ContentGenerator contents, List<Customer> customers, int jurisdiction, ViolationLog violations) {
        this.contents = contents;
        this.customers = customers;
        this.jurisdiction = jurisdiction;
        this.violations = violations;
    }

    /** Records one violation for each customer whose marker is under {@code directory} but may not be. */
    public void searchDirectory(Path directory) throws IOException {
        Files.walkFileTree(directory.toRealPath(), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                try {
                    if (attributes.isRegularFile()) {
                        searchFile(file);
                    }
                    return FileVisitResult.CONTINUE;
                } catch (IOException exception) {
                    return visitFileFailed(file, exception);
                }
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
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the indexes of the customers that were found where they may be, which shows that the search works. */
    public BitSet getFoundResidents() {
        return (BitSet) foundResidents.clone();
    }

    private void searchFile(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            int carriedCount = 0;
            int readCount;
            while ((readCount = input.readNBytes(buffer, carriedCount, buffer.length - carriedCount)) > 0) {
                byteCount += readCount;
                int length = carriedCount + readCount;
                searchBuffer(file, length);
                carriedCount = Math.min(length, ContentGenerator.MARKER_BYTES - 1);
                System.arraycopy(buffer, length - carriedCount, buffer, 0, carriedCount);
            }
        }
    }

    private void searchBuffer(Path file, int length) {
        for (int offset = 0; offset <= length - ContentGenerator.MARKER_BYTES; offset++) {
            int index = contents.parseMarker(buffer, offset);
            if (index == ContentGenerator.INVALID || index >= customers.size() || foundCustomers.get(index)) {
                continue;
            }
            foundCustomers.set(index);
            if (customers.get(index).getResidence().canHoldCopy(jurisdiction)) {
                foundResidents.set(index);
            } else {
                violations.addResult(index, new Violation(Violation.Kind.FOREIGN_COPY, "its marker is in " + file));
            }
        }
    }
}
