package io.domicile.cli.transfer;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Problems;
import io.domicile.cli.transfer.ImportWindow.Batch;
import io.domicile.client.DomicileException;
import io.domicile.protocol.Role;
import io.domicile.server.json.ProblemJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code import} command. It parses one window of lines while the previous one is written. A window starts only
 * after the previous one has finished, so the last line for a key wins.
 */
@Command(
        name = "import",
        description = "Write records from JSON Lines, and create missing customers.",
        footer = {
            "",
            "One record per line, with \"value\" (text) or \"value_base64\":",
            "  {\"customer\": \"eu:1\", \"home\": \"eu-1\", \"key\": \"name\", \"value\": \"Ada\"}",
            "A line with \"home\" is sent only to that region's jurisdiction. A bad line is reported by number and "
                    + "skipped, and the exit code is then 1."
        })
public final class ImportCommand implements Callable<Integer> {
    private static final int CONCURRENT_BATCHES = 4096;

    private final Console console;

    @Parameters(paramLabel = "FILE", description = "The input; - for stdin.")
    private Path inputFile;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description = "Save progress in this file, and resume from it if it exists.")
    private @Nullable Path checkpointFile;

    @Mixin
    private ConnectionOptions connection;

    /** The first failure that says nothing against its lines, such as an outage. It ends the import. */
    private final AtomicReference<@Nullable DomicileException> fatalError = new AtomicReference<>();

    public ImportCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        try (InputStream stream = console.openInput(inputFile);
                Router router = connection.connect(Role.APP, TransferProgress::configureClient);
                ExecutorService executor = Executors.newFixedThreadPool(
                        CONCURRENT_BATCHES, Thread.ofVirtual().factory())) {
            LineReader input = new LineReader(stream, ImportWindow.MAX_LINE_BYTES);
            TransferProgress progress = new TransferProgress(
                    console, "imported", checkpointFile, router.getTopology().clusterId(), input);
            BatchWriter writer = new BatchWriter(router);
            ImportWindow window = ImportWindow.read(input);
            while (!window.isEmpty()) {
                List<CompletableFuture<Optional<ProblemJson>>> outcomes = window.batches().stream()
                        .map(batch -> CompletableFuture.supplyAsync(() -> writeBatch(writer, batch), executor))
                        .toList();
                ImportWindow nextWindow = ImportWindow.read(input);
                finishWindow(window, outcomes, progress);
                window = nextWindow;
            }
            console.printResult(progress.getSummary(), progress::formatSummary);
            progress.requireNoRejection();
        }
        return ExitCode.OK;
    }

    private Optional<ProblemJson> writeBatch(BatchWriter writer, Batch batch) {
        try {
            if (fatalError.get() == null) {
                writer.writeBatch(batch);
            }
            return Optional.empty();
        } catch (DomicileException e) {
            if (e.isRetryable()) {
                fatalError.compareAndSet(null, e);
            }
            return Optional.of(Problems.create(e));
        } catch (CommandException e) {
            return Optional.of(Problems.create(e));
        }
    }

    private void finishWindow(
            ImportWindow window, List<CompletableFuture<Optional<ProblemJson>>> outcomes, TransferProgress progress) {
        List<Rejection> rejections = new ArrayList<>(window.rejections());
        long recordCount = 0;
        for (int index = 0; index < outcomes.size(); index++) {
            Batch batch = window.batches().get(index);
            ProblemJson error = outcomes.get(index).join().orElse(null);
            if (error == null) {
                recordCount += batch.operations().size();
            } else {
                batch.lineNumbers().forEach(lineNumber -> rejections.add(new Rejection(lineNumber, error)));
            }
        }
        DomicileException error = fatalError.get();
        if (error != null) {
            throw progress.createInterruption(error);
        }
        rejections.sort(Comparator.comparingLong(Rejection::lineNumber));
        progress.finishLines(window.lineCount(), window.inputChecksum(), recordCount, rejections, 0);
    }
}
