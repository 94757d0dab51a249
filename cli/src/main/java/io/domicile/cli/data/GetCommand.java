package io.domicile.cli.data;

import io.domicile.cli.console.Console;
import io.domicile.client.Contents;
import io.domicile.client.GetResult;
import io.domicile.client.RequestOptions;
import java.util.Base64;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code get} command. */
@Command(name = "get", description = "Print a record's value, byte for byte. With --output json, also its version.")
public final class GetCommand implements Callable<Integer> {
    private final Console console;

    @Mixin
    private RecordRequestOptions customer;

    @Parameters(index = "1", paramLabel = "KEY", description = "The record key.")
    private String key;

    @Mixin
    private ConsistencyOption consistency;

    /** {@code value} is present if the bytes are UTF-8 text. */
    private record Result(
            String key, long version, @Nullable String value, String valueBase64, String jurisdiction) {}

    public GetCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() {
        GetResult result = customer.sendRequest(
                client -> client.get(customer.id, key, consistency.applyTo(RequestOptions.DEFAULT)));
        Contents value = result.value();
        if (console.isJson()) {
            console.printJson(new Result(
                    key,
                    result.version(),
                    value.toByteString().isValidUtf8() ? value.decodeUtf8() : null,
                    Base64.getEncoder().encodeToString(value.toByteArray()),
                    result.jurisdiction()));
        } else {
            console.printBytes(value.toByteArray());
        }
        return ExitCode.OK;
    }
}
