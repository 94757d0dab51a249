package io.domicile.cli.data;

import io.domicile.cli.console.Console;
import io.domicile.client.WriteResult;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code delete} command. */
@Command(name = "delete", description = "Delete a record. Without a condition, a missing record is no error.")
public final class DeleteCommand implements Callable<Integer> {
    private final Console console;

    @Mixin
    private RecordRequestOptions customer;

    @Parameters(index = "1", paramLabel = "KEY", description = "The record key.")
    private String key;

    @Mixin
    private ConditionOptions condition;

    @Mixin
    private IdempotencyOption idempotency;

    public DeleteCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() {
        WriteResult result = customer.sendRequest(client ->
                client.delete(customer.id, key, condition.createCondition(), idempotency.createRequestOptions()));
        new WriteOutput(result.version()).print(console);
        return ExitCode.OK;
    }
}
