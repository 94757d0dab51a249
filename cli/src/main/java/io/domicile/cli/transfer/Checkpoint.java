package io.domicile.cli.transfer;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How far an import or export has come. Its counts include earlier runs.
 *
 * @param jurisdiction the only one that the command uses; null if it may use several, or has used none
 * @param lineCount the input lines that are finished
 * @param inputChecksum of those lines
 * @param rejectedCount the finished lines that were reported as errors
 * @param outputBytes the size of an export's output after those lines
 * @param outputChecksum the CRC32C of that output; null in version 1, from which only an import can resume
 * @param outputFile the absolute path of an export's output; null before version 3
 * @param finished whether the command reached the end of its input; null before version 3
 * @param listingPosition of the last finished customer of {@code export --all}; otherwise null
 * @param transferId random, and equal in all runs with this checkpoint; null before version 5
 */
record Checkpoint(
        int formatVersion,
        String clusterId,
        @Nullable String jurisdiction,
        long lineCount,
        long inputChecksum,
        long recordCount,
        long rejectedCount,
        long outputBytes,
        @Nullable Long outputChecksum,
        @Nullable String outputFile,
        @Nullable Boolean finished,
        ResidentIterator.@Nullable Position listingPosition,
        @Nullable Long transferId) {
    private static final int FORMAT_VERSION = 5;

    /** Returns the checkpoint in {@code file}, or an empty one, and advances {@code input} to it. A listing has no input. */
    static Checkpoint resume(@Nullable Path file, String clusterId, @Nullable LineReader input) throws IOException {
        if (file == null || !Files.exists(file)) {
            return new Checkpoint(
                    FORMAT_VERSION, clusterId, null, 0, 0, 0, 0, 0, 0L, null, false, null, ImportRun.createId());
        }
        Checkpoint saved = CommandFiles.readJson(file, Checkpoint.class);
        CommandException.requireArgument(
                saved.formatVersion >= 1
                        && saved.formatVersion <= FORMAT_VERSION
                        && saved.clusterId.equals(clusterId)
                        && saved.trySkipInput(input),
                "checkpoint " + file + " belongs to another cluster or input; delete it to start from the beginning");
        return saved;
    }

    /** Returns a new id for a checkpoint from before version 5. */
    long getTransferId() {
        return transferId != null ? transferId : ImportRun.createId();
    }

    /** Returns false if this checkpoint belongs to another input. */
    private boolean trySkipInput(@Nullable LineReader input) throws IOException {
        if (input == null) {
            return lineCount == 0 || listingPosition != null;
        }
        input.skipLines(lineCount);
        return listingPosition == null && lineCount == input.getLineCount() && inputChecksum == input.getChecksum();
    }

    boolean hasOutputChecksum(long checksum) {
        return outputChecksum != null && outputChecksum == checksum;
    }

    /** Returns this checkpoint at a later input position, with the counts of the lines between added. */
    Checkpoint advance(
            @Nullable String newJurisdiction,
            long newLineCount,
            long newChecksum,
            ResidentIterator.@Nullable Position newPosition,
            long records,
            long rejections,
            long bytes,
            long newOutputChecksum) {
        return new Checkpoint(
                FORMAT_VERSION,
                clusterId,
                newJurisdiction,
                newLineCount,
                newChecksum,
                recordCount + records,
                rejectedCount + rejections,
                outputBytes + bytes,
                newOutputChecksum,
                outputFile,
                false,
                newPosition,
                transferId);
    }

    boolean hasReachedEnd() {
        return Boolean.TRUE.equals(finished);
    }

    Checkpoint withState(@Nullable String newOutputFile, boolean isFinished) {
        return new Checkpoint(
                FORMAT_VERSION,
                clusterId,
                jurisdiction,
                lineCount,
                inputChecksum,
                recordCount,
                rejectedCount,
                outputBytes,
                outputChecksum,
                newOutputFile,
                isFinished,
                listingPosition,
                transferId);
    }
}
