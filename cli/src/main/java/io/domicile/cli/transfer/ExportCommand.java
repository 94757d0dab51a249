package io.domicile.cli.transfer;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.protocol.Role;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code export} command. */
@Command(
        name = "export",
        description = "Write customers' records as JSON Lines, in the format of 'import'.",
        footer = {
            "",
            "It writes one state of all customers, with whole transactions. A customer who is written meanwhile is read"
                    + " from the backup, which needs role admin, or else is rejected. A large customer needs a"
                    + " temporary file beside --file, or else in TMPDIR."
        })
public final class ExportCommand implements Callable<Integer> {
    private static final int BUFFER_BYTES = 1 << 20;

    /** The customer ids may take this fraction of the heap. */
    private static final int ID_HEAP_DIVISOR = 8;

    private final Console console;

    @Parameters(paramLabel = "CUSTOMER", arity = "0..*", description = "Customer ids.")
    private List<String> customerIds = new ArrayList<>();

    @Option(
            names = "--customers-from",
            paramLabel = "FILE",
            description = "Read the customer ids from a file, one per line, plain or as a JSON string; - for stdin.")
    private @Nullable Path customersFile;

    @Option(names = "--all", description = "Export every resident of the jurisdiction. Needs role feed or admin.")
    private boolean exportsAll;

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "Write to this new file instead of stdout. It is named FILE.partial until it is complete.")
    private @Nullable Path outputFile;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description =
                    "With --file: save progress in this file, and resume from it if it exists. Resuming needs --separate-states.")
    private @Nullable Path checkpointFile;

    @Option(
            names = {"--include-quarantined", "--include-gaps"},
            description = "Also export quarantined customers. Their records may be inconsistent.")
    private boolean includesQuarantined;

    @Option(
            names = "--duplicate",
            description =
                    "Export the records that are quarantined as duplicate_id in the jurisdiction of --region, instead of the customers.")
    private boolean readsDuplicates;

    @Option(
            names = "--separate-states",
            description =
                    "Read each customer at another time. The output can have half of a transaction across customers.")
    private boolean acceptsSeparateStates;

    @Mixin
    private ConnectionOptions connection;

    public ExportCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        requireArgument(
                Collections.frequency(List.of(!customerIds.isEmpty(), customersFile != null, exportsAll), true) == 1,
                "give either customer ids or --customers-from or --all");
        requireArgument(
                customerIds.stream().noneMatch(id -> id.isBlank() || id.contains("\n") || id.endsWith("\r")),
                "a customer id is blank or has a line break; give each id as an argument of its own, and one with"
                        + " a line break as a JSON string");
        requireArgument(checkpointFile == null || outputFile != null, "--checkpoint needs --file");
        requireArgument(
                !readsDuplicates || !exportsAll, "--duplicate needs customer ids, because --all lists only residents");
        byte[] idLines = acceptsSeparateStates ? null : readIdLines();
        try (ExportFile file = outputFile == null ? null : new ExportFile(outputFile, checkpointFile);
                FileChannel _ = FileLocks.lockCheckpoint(checkpointFile);
                InputStream stream = idLines == null ? openCustomerIds() : new ByteArrayInputStream(idLines);
                Router router = connection.connectForContents(
                        exportsAll ? Role.FEED : Role.APP, TransferProgress::configureClient);
                ExportCut cut = new ExportCut(
                        console, () -> connection.connectForContents(Role.ADMIN, TransferProgress::configureClient));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            LineReader input = new LineReader(stream, CustomerIdFile.MAX_LINE_BYTES);
            TransferProgress progress =
                    new TransferProgress(console, "exported", checkpointFile, router, exportsAll ? null : input);
            Iterator<InputCustomer> customers = iterateCustomers(router, input, progress);
            Checksum checksum = new CRC32C();
            if (file != null) {
                file.verifySavedBytes(progress.getCheckpoint(), checksum);
                progress.requireUnfinishedCheckpoint();
                requireArgument(
                        acceptsSeparateStates || progress.getCheckpoint().lineCount() == 0 || !customers.hasNext(),
                        "the remaining customers would have later states than the exported ones; resume with --separate-states, which"
                                + " accepts halves of transactions across customers, or delete the checkpoint and the partial file");
                progress.startRun(file.getPath());
                file.openFile();
            }
            boolean needsCut =
                    idLines != null && progress.getCheckpoint().lineCount() == 0 && hasSeveralCustomers(idLines);
            if (idLines != null && needsCut) {
                new VersionPass(router, executor, selectRecords(), progress)
                        .readVersions(iterateCustomers(router, createReader(idLines), progress), cut);
                cut.fixCut(router.getTopology());
            }
            try (CheckedOutputStream output = new CheckedOutputStream(
                    new BufferedOutputStream(file != null ? file : console.getOutput(), BUFFER_BYTES), checksum)) {
                new Exporter(
                                router,
                                executor,
                                output,
                                progress,
                                MutationSorter.selectSpillDirectory(outputFile),
                                selectRecords(),
                                needsCut ? cut : null)
                        .exportCustomers(customers);
                if (file != null) {
                    file.publishFile();
                    progress.finishRun();
                }
            }
            if (outputFile == null) {
                console.printProgress(progress.formatSummary());
            } else {
                console.printResult(progress.getSummary(), progress::formatSummary);
            }
            progress.requireNoRejection();
        }
        return ExitCode.OK;
    }

    private Iterator<InputCustomer> iterateCustomers(Router router, LineReader input, TransferProgress progress) {
        return exportsAll
                ? new ResidentIterator(router, router.listJurisdictionsForContents(), progress)
                : InputCustomer.iterateLines(input);
    }

    /** A cut takes two passes, and a pipe can be read only once. */
    private byte[] readIdLines() throws IOException {
        try (InputStream stream = openCustomerIds()) {
            byte[] lines =
                    stream.readNBytes(Math.clamp(Runtime.getRuntime().maxMemory() / ID_HEAP_DIVISOR, 0, 1 << 30));
            if (stream.read() >= 0) {
                throw ExportCut.createMemoryFailure();
            }
            return lines;
        }
    }

    /** Duplicates belong to no common history. */
    private boolean hasSeveralCustomers(byte[] idLines) throws IOException {
        LineReader input = createReader(idLines);
        return exportsAll || (!readsDuplicates && input.readLine() != null && input.readLine() != null);
    }

    private static LineReader createReader(byte[] idLines) {
        return new LineReader(new ByteArrayInputStream(idLines), CustomerIdFile.MAX_LINE_BYTES);
    }

    private Exporter.Selection selectRecords() {
        if (readsDuplicates) {
            return Exporter.Selection.DUPLICATE;
        }
        return includesQuarantined ? Exporter.Selection.SERVED_OR_QUARANTINED : Exporter.Selection.SERVED;
    }

    private InputStream openCustomerIds() throws IOException {
        return customersFile != null
                ? console.openInput(customersFile)
                : new ByteArrayInputStream(String.join("\n", customerIds).getBytes(StandardCharsets.UTF_8));
    }
}
