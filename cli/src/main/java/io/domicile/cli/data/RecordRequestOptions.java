package io.domicile.cli.data;

import io.domicile.client.BlockingClient;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The options of a command that reads or writes one customer's records. A picocli mixin. */
final class RecordRequestOptions {
    @Parameters(index = "0", paramLabel = "CUSTOMER", description = "The customer id, such as eu:12345.")
    String id;

    @Mixin
    private RecordConnection connection;

    <T> T sendRequest(Function<BlockingClient, T> request) {
        return connection.sendRequest(id, request);
    }
}
