package io.domicile.cli.transfer;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.protocol.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code import} command. */
@Command(
        name = "import",
        description = "Write records from JSON Lines, and create missing customers.",
        footer = {
            "",
            "One record per line, with \"value\" (text) or \"value_base64\":",
            "  {\"customer\": \"eu:1\", \"home\": \"eu-1\", \"key\": \"name\", \"value\": \"Ada\"}",
            "A line with \"home\" is sent only to that region's jurisdiction. A bad line is reported by number and "
                    + "skipped, and the exit code is then 1. So is a line whose record exists with another value. After an "
                    + "interruption, repeat the command: it skips what is written."
        })
public final class ImportCommand implements Callable<Integer> {
    private static final int MAX_CONCURRENT_BATCHES = 4096;

    /** The share of the heap that justifies one more thread, whose stack is on the heap. */
    private static final int HEAP_BYTES_PER_BATCH = 128 << 10;

    private final Console console;

    @Parameters(paramLabel = "FILE", description = "The input, which may be compressed; - for stdin.")
    private Path inputFile;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description = "Save progress in this file, and resume from it if it exists.")
    private @Nullable Path checkpointFile;

    @Option(
            names = "--overwrite",
            description = "Replace existing records, also those that an application has written.")
    private boolean overwrites;

    @Mixin
    private ConnectionOptions connection;

    public ImportCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        long heapBytes = Runtime.getRuntime().maxMemory();
        try (FileChannel _ = FileLocks.lockCheckpoint(checkpointFile);
                InputStream stream = Decompression.openInput(console, inputFile);
                Router router = connection.connectForContents(TransferProgress::configureClient);
                ForeignCreator foreignCreator = new ForeignCreator(() -> connection.connect(Role.ADMIN));
                ExecutorService executor = Executors.newFixedThreadPool(
                        Math.clamp(heapBytes / HEAP_BYTES_PER_BATCH, 1, MAX_CONCURRENT_BATCHES),
                        Thread.ofVirtual().factory())) {
            LineReader input = new LineReader(stream, ImportWindow.MAX_LINE_BYTES);
            TransferProgress progress = new TransferProgress(console, "imported", checkpointFile, router, input);
            ImportRun run = new ImportRun(overwrites ? progress.getCheckpoint().getTransferId() : 0);
            Importer importer =
                    new Importer(new BatchWriter(router, foreignCreator, run), executor, progress, heapBytes);
            importer.importLines(input);
            if (importer.getUnchangedRecordCount() > 0) {
                console.printProgress(importer.getUnchangedRecordCount()
                        + " records were not written again, because they were already imported or had their values");
            }
            console.printResult(progress.getSummary(), progress::formatSummary);
            progress.requireNoRejection();
        }
        return ExitCode.OK;
    }
}
