package io.domicile.cli.data;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.client.BlockingClient;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The customer that a command addresses, and the way to it. A picocli mixin. */
final class CustomerOptions {
    @Parameters(index = "0", paramLabel = "CUSTOMER", description = "The customer id, such as eu:12345.")
    String id;

    @Mixin
    ConnectionOptions connection;

    /** Connects with role app, and sends one request that carries contents. */
    <T> T sendRequest(Function<BlockingClient, T> request) {
        try (Router router = connection.connectForContents(UnaryOperator.identity())) {
            return router.route(id, request);
        }
    }
}
