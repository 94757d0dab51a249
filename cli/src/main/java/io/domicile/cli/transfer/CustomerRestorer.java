package io.domicile.cli.transfer;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Problems;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.protocol.Limits;
import io.domicile.server.json.ProblemJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Replaces the records of a customer who is damaged on every replica with its lines of an export. */
public final class CustomerRestorer {
    private final String customerId;
    private final Consumer<List<Operation>> restoreSender;
    private final Consumer<ImportWindow.Batch> transactionSender;
    private final List<Operation> pendingPuts = new ArrayList<>();
    private long pendingBytes;
    private long recordCount;
    private boolean hasLine;
    private boolean isReplaced;

    /** The customer's lines before this one are in {@link #pendingPuts}, or have been written. */
    private long nextLineNumber = 1;

    public CustomerRestorer(Router router, String customerId) {
        this(
                customerId,
                puts -> router.route(customerId, client -> client.restoreCustomer(customerId, puts)),
                batch -> ConditionalPuts.writeRecords(
                        (operations, options) -> Retries.sendRequest(() ->
                                router.route(customerId, client -> client.transact(customerId, operations, options))),
                        batch.keys(),
                        batch.operations()));
    }

    CustomerRestorer(
            String customerId,
            Consumer<List<Operation>> restoreSender,
            Consumer<ImportWindow.Batch> transactionSender) {
        this.customerId = customerId;
        this.restoreSender = restoreSender;
        this.transactionSender = transactionSender;
    }

    /** Returns the number of records. Those beyond the limits of one restore follow it as ordinary writes. */
    public long restoreRecords(Console console, Path exportFile) {
        try {
            // A pipe can be read only once, so its lines are validated while they are restored.
            if (Files.isRegularFile(exportFile)) {
                readBatches(console, exportFile, _ -> {});
            }
            readBatches(console, exportFile, this::addBatch);
            requireArgument(hasLine, "the file has no line of the customer");
            replaceRecords();
            return recordCount;
        } catch (CommandException | DomicileException | IOException e) {
            ProblemJson problem = Problems.create(e);
            throw new CommandException(problem.code(), problem.detail() + "; " + describeOutcome(e), e);
        }
    }

    private void readBatches(Console console, Path exportFile, Consumer<ImportWindow.Batch> consumer)
            throws IOException {
        try (InputStream export = console.openInput(exportFile)) {
            LineReader input = new LineReader(export, ImportWindow.MAX_LINE_BYTES);
            for (ImportWindow window = ImportWindow.read(input); !window.isEmpty(); window = ImportWindow.read(input)) {
                if (!window.rejections().isEmpty()) {
                    Rejection rejection = window.rejections().getFirst();
                    throw CommandException.createInvalidArgument("line " + rejection.lineNumber() + ": "
                            + rejection.error().detail());
                }
                window.batches().stream()
                        .filter(batch -> batch.target().customerId().equals(customerId))
                        .forEachOrdered(consumer);
            }
        }
    }

    private String describeOutcome(Exception failure) {
        String advice = ("copy this customer's lines from line %d on, if any, into a new file and 'import' that file;"
                        + " importing the whole export would overwrite the newer records of every customer in it")
                .formatted(nextLineNumber);
        if (isReplaced) {
            return "the restore is incomplete: " + advice;
        }
        return failure instanceof DomicileException e && e.getCode() == ErrorCode.OUTCOME_UNKNOWN
                ? "the restore may have taken effect, so repeat the command; if the customer is then intact, " + advice
                : "nothing was changed";
    }

    private void addBatch(ImportWindow.Batch batch) {
        List<Operation> puts = batch.operations();
        hasLine = true;
        recordCount += puts.size();
        pendingBytes += batch.countBytes();
        if (!isReplaced
                && pendingBytes <= Limits.MAX_TRANSACTION_BYTES
                && pendingPuts.size() + puts.size() <= Limits.MAX_RESTORED_RECORDS) {
            pendingPuts.addAll(puts);
        } else if (!puts.isEmpty()) {
            replaceRecords();
            transactionSender.accept(batch);
        }
        nextLineNumber = batch.lineNumbers().getLast() + 1;
    }

    private void replaceRecords() {
        if (!isReplaced) {
            restoreSender.accept(pendingPuts);
            isReplaced = true;
        }
    }
}
