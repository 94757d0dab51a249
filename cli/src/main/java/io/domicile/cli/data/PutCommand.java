package io.domicile.cli.data;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.client.Contents;
import io.domicile.client.Operation;
import io.domicile.client.TransactionResult;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code put} command. */
@Command(name = "put", description = "Write a record.")
public final class PutCommand implements Callable<Integer> {
    private final Console console;

    @Mixin
    private RecordRequestOptions customer;

    @Parameters(index = "1", paramLabel = "KEY", description = "The record key.")
    private String key;

    @Parameters(index = "2", arity = "0..1", paramLabel = "VALUE", description = "The value, as text.")
    private @Nullable String text;

    @Option(names = "--file", paramLabel = "FILE", description = "Take the value's bytes from a file; - for stdin.")
    private @Nullable Path valueFile;

    @Option(names = "--ttl", paramLabel = "SECONDS", description = "Delete the record after this time.")
    private @Nullable Long ttlSeconds;

    @Mixin
    private ConditionOptions condition;

    @Mixin
    private IdempotencyOption idempotency;

    public PutCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        Operation put = Operation.put(key, readValue()).withCondition(condition.createCondition());
        List<Operation> operations =
                List.of(ttlSeconds == null ? put : put.withTimeToLive(Duration.ofSeconds(ttlSeconds)));
        TransactionResult result = customer.sendRequest(
                client -> client.transact(customer.id, operations, idempotency.createRequestOptions()));
        new WriteOutput(result.version()).print(console);
        return ExitCode.OK;
    }

    private Contents readValue() throws IOException {
        if (text != null && valueFile == null) {
            return Contents.ofUtf8(text);
        }
        if (text == null && valueFile != null) {
            return Contents.copyOf(console.readInput(valueFile, Limits.MAX_VALUE_BYTES));
        }
        throw CommandException.createInvalidArgument("give either VALUE or --file");
    }
}
