package io.domicile.cli.transfer;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.HybridTimeConverter;
import io.domicile.cli.console.Problems;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.server.json.ProblemJson;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the work of {@code backup export}. */
public final class BackupExporter {
    @Mixin
    private BackupSelection selection;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            converter = HybridTimeConverter.class,
            description = "In RFC 3339 format. Default: the newest restore point.")
    private @Nullable Long time;

    @Option(names = "--file", paramLabel = "FILE", description = "Write to this new file instead of stdout.")
    private @Nullable Path outputFile;

    @Option(
            names = "--departed",
            description = "Export the last state from before an unfinished move from the jurisdiction of --region.")
    private boolean isDeparted;

    @Option(
            names = "--before-recovery",
            description =
                    "Export the last state from before the last 'region recover', whatever its clocks have shown.")
    private boolean precedesRecovery;

    private record Summary(long customerCount, long recordCount) {
        @Override
        public String toString() {
            return "Exported " + recordCount + " records of " + customerCount + " customers.";
        }
    }

    /** A failure leaves no file. */
    public void exportCustomers(Console console, ConnectionOptions connection) throws IOException {
        CommandException.requireArgument(
                !(isDeparted && precedesRecovery), "--departed and --before-recovery exclude each other");
        BackupReader.DepartedStates presentStates =
                precedesRecovery ? BackupReader.DepartedStates.BEFORE_RECOVERY : BackupReader.DepartedStates.EXACT;
        Set<String> customerIds = selection.readIds(console);
        try (ExportFile file = outputFile == null ? null : new ExportFile(outputFile, null);
                Router router = connection.connectForContents(Role.ADMIN, TransferProgress::configureClient);
                BackupReader reader = new BackupReader(
                        router,
                        console,
                        selection.getAgentName(),
                        time,
                        false,
                        isDeparted ? BackupReader.DepartedStates.LAST : presentStates)) {
            if (file != null) {
                file.openFile();
            }
            OutputStream output = new BufferedOutputStream(file != null ? file : console.getOutput(), 1 << 20);
            long recordCount = 0;
            for (String customerId : customerIds) {
                recordCount += exportCustomer(router, reader, customerId, output);
            }
            output.flush();
            Summary summary = new Summary(customerIds.size(), recordCount);
            if (file != null) {
                file.publishFile();
                console.printResult(summary, () -> summary);
            } else {
                console.printProgress(summary.toString());
            }
        }
    }

    private long exportCustomer(Router router, BackupReader reader, String customerId, OutputStream output)
            throws IOException {
        Map.Entry<String, BackupReader.State> found;
        try {
            found = router.routeFrom(
                    router.listSelectedJurisdictions().size() == 1
                            ? router.listSelectedJurisdictions().getFirst()
                            : Router.getIssuer(customerId),
                    customerId,
                    client -> Map.entry(client.getJurisdiction(), readState(reader, client, customerId)));
        } catch (CommandException | DomicileException e) {
            ProblemJson problem = Problems.create(e);
            throw new CommandException(
                    problem.code(), Console.escapeControlCharacters(customerId) + ": " + problem.detail(), e);
        }
        return writeCustomer(
                        router.getClient(found.getKey()),
                        customerId,
                        found.getValue(),
                        MutationSorter.selectSpillDirectory(outputFile),
                        output)
                .getRecordCount();
    }

    /** Reads all records of {@code state} before it writes any. {@code client} is that of the state's jurisdiction. */
    static CustomerWriter writeCustomer(
            DomicileClient client,
            String customerId,
            BackupReader.State state,
            Path spillDirectory,
            OutputStream output)
            throws IOException {
        Placement placement = state.summary().getHeader().getPlacement();
        String home = client.getTopology()
                .findJurisdiction(client.getJurisdiction())
                .orElseThrow()
                .regions()
                .get(placement.getHome())
                .name();
        CustomerWriter writer = new CustomerWriter(
                output,
                customerId,
                client.computeDigest(customerId),
                new CustomerWriter.Home(home, placement.getPinned()));
        try (MutationSorter buffer = new MutationSorter(spillDirectory, MutationSorter.DEFAULT_BUFFER_BYTES)) {
            for (Iterator<StoredRecord> records = state.records(); records.hasNext(); ) {
                buffer.addMutation(records.next());
            }
            writer.writeCustomer(buffer::visitRecords);
        }
        return writer;
    }

    /** Like {@code export}, it omits the idempotency keys while a rollback to release 0.4.0 is possible. */
    static BackupReader.State readState(BackupReader reader, DomicileClient client, String customerId) {
        return RecordLine.supportsIdempotencyKeys(client)
                ? reader.readAllRecords(client, customerId)
                : reader.readCustomer(client, customerId);
    }
}
