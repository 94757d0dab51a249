package io.domicile.cli.transfer;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.client.ClientBuilder;
import io.domicile.client.DomicileException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Counts the finished lines of an import or export, reports progress and saves checkpoints. Not thread-safe. */
final class TransferProgress {
    private final Console console;
    private final String verb;
    /** What the input consists of. */
    private final String unit;

    private final Router router;
    private final @Nullable Path checkpointFile;
    private final ProgressThrottle throttle;
    private final long resumedRecordCount;
    private final long startNanos = System.nanoTime();
    private Checkpoint checkpoint;

    /** The counts include earlier runs with the same checkpoint; the time and the rate do not. */
    record Summary(long lineCount, long recordCount, long rejectedCount, double seconds, long recordsPerSecond) {}

    /** Advances {@code input} to the saved checkpoint, if there is one. */
    TransferProgress(
            Console console, String verb, @Nullable Path checkpointFile, Router router, @Nullable LineReader input)
            throws IOException {
        this.console = console;
        this.verb = verb;
        this.unit = input == null ? "customer" : "line";
        this.router = router;
        this.checkpointFile = checkpointFile;
        this.throttle = new ProgressThrottle(console::printProgress);
        this.checkpoint = Checkpoint.resume(checkpointFile, router.getTopology().clusterId(), input);
        resumeInJurisdiction(checkpoint.jurisdiction());
        this.resumedRecordCount = checkpoint.recordCount();
    }

    /** Fails if the checkpoint is that of a finished command, whose records this run would only report again. */
    void requireUnfinishedCheckpoint() {
        CommandException.requireArgument(
                !checkpoint.hasReachedEnd(),
                "nothing was %s, because checkpoint %s belongs to a run that has finished; delete it to start from the beginning"
                        .formatted(verb, checkpointFile));
    }

    /** Saving now finds an unwritable file before any work, and makes a failure in the first lines resumable. */
    void startRun(@Nullable String outputFile) {
        if (checkpoint.lineCount() > 0) {
            console.printProgress("resuming after " + unit + " " + checkpoint.lineCount());
        }
        checkpoint = checkpoint.withState(outputFile, false);
        saveCheckpoint();
    }

    void finishRun() {
        checkpoint = checkpoint.withState(checkpoint.outputFile(), true);
        saveCheckpoint();
    }

    static ClientBuilder configureClient(ClientBuilder builder) {
        return builder.setRequestTimeout(Retries.REQUEST_TIMEOUT).setKeepHome(true);
    }

    Checkpoint getCheckpoint() {
        return checkpoint;
    }

    /** Records that all lines up to {@code lineCount} are finished. The other counts are those since the last call. */
    void finishLines(
            long lineCount,
            long checksum,
            ResidentIterator.@Nullable Position listingPosition,
            long recordCount,
            List<Rejection> rejections,
            long outputBytes,
            long outputChecksum) {
        rejections.forEach(rejection -> rejection.print(console));
        checkpoint = checkpoint.advance(
                router.findOnlyJurisdiction().orElse(null),
                lineCount,
                checksum,
                listingPosition,
                recordCount,
                rejections.size(),
                outputBytes,
                outputChecksum);
        saveCheckpoint();
        reportProgress(0);
    }

    /** Reports progress, counting {@code unfinishedRecordCount} records of lines that are not finished yet. */
    void reportProgress(long unfinishedRecordCount) {
        throttle.reportProgress(() -> String.format(
                Locale.ROOT,
                "%s %,d records, %s",
                verb,
                checkpoint.recordCount() + unfinishedRecordCount,
                describePosition()));
    }

    private String describePosition() {
        ResidentIterator.Position position = checkpoint.listingPosition();
        return position == null
                ? String.format(Locale.ROOT, "up to line %,d", checkpoint.lineCount())
                : String.format(
                        Locale.ROOT,
                        "%,d customers, about %d%% of %s",
                        checkpoint.lineCount(),
                        position.computePercent(),
                        position.jurisdiction());
    }

    /** Returns the failure of a transfer that {@code cause} ends, with the way to continue. */
    CommandException createInterruption(DomicileException cause) {
        return new CommandException(
                cause.getCode().getCodeName(),
                "%s; the first %d %ss are finished; repeat the command%s"
                        .formatted(
                                cause.getDetail(),
                                checkpoint.lineCount(),
                                unit,
                                checkpointFile == null ? ", with --checkpoint to make it resumable" : " to resume"),
                cause);
    }

    Summary getSummary() {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return new Summary(
                checkpoint.lineCount(),
                checkpoint.recordCount(),
                checkpoint.rejectedCount(),
                seconds,
                Math.round((checkpoint.recordCount() - resumedRecordCount) / seconds));
    }

    String formatSummary() {
        Summary summary = getSummary();
        return String.format(
                Locale.ROOT,
                "%s %,d records in %.1f s (%,d per second)%s",
                verb,
                summary.recordCount() - resumedRecordCount,
                summary.seconds(),
                summary.recordsPerSecond(),
                resumedRecordCount == 0
                        ? ""
                        : String.format(Locale.ROOT, ", after %,d in earlier runs", resumedRecordCount));
    }

    void requireNoRejection() {
        if (checkpoint.rejectedCount() > 0) {
            throw new CommandException(
                    Rejection.LINES_REJECTED,
                    "%d of %d %ss were rejected".formatted(checkpoint.rejectedCount(), checkpoint.lineCount(), unit));
        }
    }

    /** A resumed command stays where its first run was, or one file could get the contents of two jurisdictions. */
    private void resumeInJurisdiction(@Nullable String saved) {
        if (saved != null) {
            router.selectJurisdiction(saved);
            CommandException.requireArgument(
                    router.listJurisdictions().contains(saved),
                    "checkpoint %s belongs to jurisdiction %s; resume there, or delete it to start from the beginning"
                            .formatted(checkpointFile, saved));
        }
    }

    private void saveCheckpoint() {
        if (checkpointFile != null) {
            CommandFiles.writeJson(checkpointFile, checkpoint);
        }
    }
}
