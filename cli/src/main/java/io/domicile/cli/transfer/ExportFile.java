package io.domicile.cli.transfer;

import static io.domicile.cli.console.CommandException.requireArgument;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code export --file}. It is written under the suffix {@code .partial}, and has its final name only
 * while it is complete. An existing file is modified only if it has the bytes that the checkpoint describes.
 */
final class ExportFile extends OutputStream {
    private static final int READ_BUFFER_BYTES = 1 << 20;

    private final Path finalFile;
    private final Path partialFile;
    private final @Nullable Path checkpointFile;
    private final boolean resuming;
    private long savedBytes;
    private boolean published;
    private @Nullable OutputStream partialOutput;

    /** Validates the paths. It must precede the first save of the checkpoint. */
    ExportFile(Path file, @Nullable Path checkpointFile) throws IOException {
        requireArgument(!Files.isDirectory(file), "--file " + file + " is a directory");
        this.checkpointFile = checkpointFile;
        finalFile = resolveDirectory(file);
        partialFile = finalFile.resolveSibling(finalFile.getFileName() + ".partial");
        resuming = checkpointFile != null && Files.exists(checkpointFile);
        for (Path path : List.of(finalFile, partialFile)) {
            requireArgument(
                    checkpointFile == null || !path.equals(resolveDirectory(checkpointFile)),
                    "--checkpoint must differ from the output file " + path);
            requireArgument(
                    resuming || !Files.exists(path, NOFOLLOW_LINKS), path + " already exists and is never overwritten");
        }
    }

    /** Fails unless the file has the bytes that {@code checkpoint} counts, and adds them to {@code checksum}. */
    void verifySavedBytes(Checkpoint checkpoint, Checksum checksum) throws IOException {
        savedBytes = checkpoint.outputBytes();
        published = resuming && Files.exists(finalFile, NOFOLLOW_LINKS);
        String advice = "; resume with the original --file, or use a new --checkpoint";
        if (published || savedBytes > 0) {
            Path savedFile = published ? finalFile : partialFile;
            requireArgument(
                    Files.exists(savedFile),
                    "%s does not exist, but checkpoint %s counts %d bytes of output%s"
                            .formatted(savedFile, checkpointFile, savedBytes, advice));
            long fileBytes = Files.size(savedFile);
            requireArgument(
                    (published ? fileBytes == savedBytes : fileBytes >= savedBytes)
                            && checkpoint.hasOutputChecksum(computeChecksum(savedFile, checksum)),
                    "%s is not the output that checkpoint %s describes%s".formatted(savedFile, checkpointFile, advice));
        } else {
            // Without saved bytes, only the path ties a partial file to the checkpoint.
            requireArgument(
                    !Files.exists(partialFile, NOFOLLOW_LINKS) || getPath().equals(checkpoint.outputFile()),
                    "%s is not the output that checkpoint %s describes%s"
                            .formatted(partialFile, checkpointFile, advice));
        }
    }

    String getPath() {
        return finalFile.toString();
    }

    /** Continues after the saved bytes. */
    void openFile() throws IOException {
        if (!published) {
            openPartialFile();
        }
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        (partialOutput != null ? partialOutput : openPartialFile()).write(bytes, offset, length);
    }

    /** Gives the file its final name, durably. It fails if another file has got that name meanwhile. */
    void publishFile() throws IOException {
        if (!published) {
            Files.move(partialFile, finalFile);
            published = true;
        }
        syncDirectory();
    }

    @Override
    public void close() throws IOException {
        if (partialOutput != null) {
            partialOutput.close();
            if (checkpointFile == null && !published) {
                Files.deleteIfExists(partialFile);
            }
        }
    }

    private OutputStream openPartialFile() throws IOException {
        if (published) {
            // The input has grown since the export finished.
            Files.move(finalFile, partialFile);
            published = false;
        }
        // A checkpoint must not be durable before the bytes that it counts.
        FileChannel channel = FileChannel.open(
                partialFile,
                Set.of(
                        resuming ? StandardOpenOption.CREATE : StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DSYNC,
                        NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        FileLocks.lockChannel(channel, partialFile);
        OutputStream output = Channels.newOutputStream(channel);
        partialOutput = output;
        if (checkpointFile == null) {
            // SIGTERM and Ctrl-C end the JVM without a call of close.
            partialFile.toFile().deleteOnExit();
        }
        channel.truncate(savedBytes).position(savedBytes);
        syncDirectory();
        return output;
    }

    private long computeChecksum(Path file, Checksum checksum) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(READ_BUFFER_BYTES);
        try (FileChannel channel = FileChannel.open(file)) {
            while (channel.read(buffer.clear().limit(Math.clamp(savedBytes - channel.position(), 0, READ_BUFFER_BYTES)))
                    > 0) {
                checksum.update(buffer.flip());
            }
        }
        return checksum.getValue();
    }

    private void syncDirectory() throws IOException {
        try (FileChannel directory = FileChannel.open(finalFile.resolveSibling("."))) {
            directory.force(true);
        }
    }

    /** Returns the same path for all spellings of one directory entry. */
    private static Path resolveDirectory(Path file) throws IOException {
        return file.resolveSibling(".").toRealPath().resolve(String.valueOf(file.getFileName()));
    }
}
