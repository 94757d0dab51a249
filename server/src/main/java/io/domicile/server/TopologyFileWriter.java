package io.domicile.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.disk.PathChecks;
import io.domicile.storage.disk.ReservedDescriptors;
import io.domicile.storage.disk.SpaceErrors;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Replaces the stored topology atomically and durably, even on a full volume. There it overwrites a spare file, and
 * exchanges the two. It frees no block meanwhile, since a shard or another process would allocate it.
 */
final class TopologyFileWriter {
    private final Path directory;
    private final Path file;
    private final Path spareFile;
    private final Path previousFile;

    TopologyFileWriter(Path directory) {
        this.directory = directory;
        file = directory.resolve(TopologyHolder.FILE_NAME);
        spareFile = directory.resolve(TopologyHolder.SPARE_FILE_NAME);
        previousFile = directory.resolve(TopologyHolder.PREVIOUS_FILE_NAME);
    }

    boolean hasSpareFile() throws IOException {
        return PathChecks.isPresent(spareFile);
    }

    /** Stores {@code json}. If the volume has space, both files get {@code paddingBytes} spaces for larger maps. */
    void writeDocument(String json, int paddingBytes) throws IOException {
        byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
        try {
            writeSpareFile(new byte[0], bytes.length + paddingBytes);
            DataDirectory.replaceFile(file, json + " ".repeat(paddingBytes));
        } catch (IOException e) {
            if (!SpaceErrors.isOutOfSpace(e)) {
                throw e;
            }
            // A crash during an exchange leaves this link.
            Files.deleteIfExists(previousFile);
            writeSpareFile(bytes, bytes.length);
            Files.createLink(previousFile, file);
            Files.move(spareFile, file, ATOMIC_MOVE);
            Files.move(previousFile, spareFile, ATOMIC_MOVE);
            FileDisk.syncDirectory(directory);
        }
    }

    /** Overwrites the whole spare file with {@code contents} and spaces, and extends it to {@code minSizeBytes}. */
    private void writeSpareFile(byte[] contents, int minSizeBytes) throws IOException {
        int sizeBytes = hasSpareFile() ? Math.toIntExact(Files.size(spareFile)) : 0;
        if (contents.length == 0 && sizeBytes >= minSizeBytes) {
            return;
        }
        // Until an interrupted exchange is durable, a power failure can make the spare the stored topology again.
        FileDisk.syncDirectory(directory);
        byte[] padded = Arrays.copyOf(contents, Math.max(sizeBytes, minSizeBytes));
        Arrays.fill(padded, contents.length, padded.length, (byte) ' ');
        ReservedDescriptors.runOpener(() -> Files.write(spareFile, padded, CREATE, WRITE, SYNC));
    }
}
