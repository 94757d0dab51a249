package io.domicile.cli.data;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.client.PartResults;
import io.domicile.client.RequestOptions;
import io.domicile.client.TransactionResult;
import io.domicile.protocol.Limits;
import io.domicile.server.json.PartsJson;
import io.domicile.server.json.StrictJson;
import io.domicile.server.json.TransactionJson;
import io.domicile.server.json.TransactionResultJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code txn} command. */
@Command(
        name = "txn",
        description = "Apply operations atomically, to one customer or to several.",
        footer = {
            "",
            "The JSON is that of the HTTP API. The operations are get, check, put, delete and add:",
            "  {\"operations\": [",
            "    {\"op\": \"add\", \"key\": \"balance\", \"amount\": -500, \"min\": 0},",
            "    {\"op\": \"put\", \"key\": \"ledger/1\", \"value\": \"coffee\", \"if_absent\": true}]}",
            "With --parts, put the busiest customer last:",
            "  {\"parts\": [",
            "    {\"customer\": \"eu:ada\", \"operations\": [...]},",
            "    {\"customer\": \"eu:shop\", \"operations\": [...]}]}"
        })
public final class TransactionCommand implements Callable<Integer> {
    /** The largest transaction fits even if every byte is a six-character escape. */
    private static final int MAX_JSON_BYTES = 7 * Limits.MAX_TRANSACTION_BYTES;

    private final Console console;

    @Parameters(
            index = "0",
            arity = "0..1",
            paramLabel = "CUSTOMER",
            description = "The customer id, such as eu:12345.")
    private @Nullable String customerId;

    @Mixin
    private RecordConnection connection;

    @Parameters(index = "1", arity = "0..1", paramLabel = "JSON", description = "The transaction.")
    private @Nullable String json;

    @Option(
            names = "--parts",
            arity = "0..1",
            fallbackValue = "",
            paramLabel = "JSON",
            description = "A transaction across 2 to 8 customers of one jurisdiction, in place of CUSTOMER and JSON.")
    private @Nullable String partsJson;

    @Option(names = "--file", paramLabel = "FILE", description = "Take the transaction from a file; - for stdin.")
    private @Nullable Path jsonFile;

    @Mixin
    private IdempotencyOption idempotency;

    @Mixin
    private ConsistencyOption consistency;

    public TransactionCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        String id = customerId;
        if (partsJson != null && id == null) {
            transactAcross(StrictJson.parse(readJson(partsJson.isEmpty() ? null : partsJson), PartsJson.class));
            return ExitCode.OK;
        }
        if (partsJson != null || id == null) {
            throw CommandException.createInvalidArgument("give either CUSTOMER or --parts");
        }
        TransactionJson transaction = StrictJson.parse(readJson(json), TransactionJson.class);
        RequestOptions options = consistency.applyTo(idempotency.createRequestOptions());
        List<Operation> operations = transaction.convertToOperations();
        TransactionResult result = connection.sendRequest(id, client -> client.transact(id, operations, options));
        console.printResult(TransactionResultJson.of(transaction, result), () -> formatResult(transaction, result));
        return ExitCode.OK;
    }

    private void transactAcross(PartsJson transaction) {
        List<Part> parts = transaction.convertToParts();
        CommandException.requireArgument(
                !parts.isEmpty(), "a transaction across customers needs at least 2 parts, not 0");
        RequestOptions options = idempotency.createRequestOptions();
        PartResults results =
                connection.sendRequest(parts.getFirst().customerId(), client -> client.transactAcross(parts, options));
        console.printResult(
                transaction.convertResults(results),
                () -> results.parts().isEmpty()
                        ? "replayed; the result was erased with the first customer"
                        : IntStream.range(0, results.parts().size())
                                .mapToObj(index -> "part " + index + (results.replayed() ? " (replayed), " : ", ")
                                        + formatResult(
                                                transaction.parts().get(index).toTransaction(),
                                                results.parts().get(index)))
                                .collect(Collectors.joining("\n")));
    }

    private byte[] readJson(@Nullable String text) throws IOException {
        if (text != null && jsonFile == null) {
            return text.getBytes(StandardCharsets.UTF_8);
        }
        if (text == null && jsonFile != null) {
            return console.readInput(jsonFile, MAX_JSON_BYTES);
        }
        throw CommandException.createInvalidArgument("give either JSON or --file");
    }

    private static String formatResult(TransactionJson transaction, TransactionResult result) {
        Table table = new Table("OP", "KEY", "VERSION", "VALUE");
        for (int index = 0; index < result.results().size(); index++) {
            var operation = transaction.operations().get(index);
            var outcome = result.results().get(index);
            table.addRow(
                    operation.op(),
                    operation.key(),
                    outcome.exists() ? outcome.version() : "absent",
                    ScanCommand.formatValue(outcome.value()));
        }
        return "version " + result.version() + "\n" + table;
    }
}
