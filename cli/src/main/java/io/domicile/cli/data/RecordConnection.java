package io.domicile.cli.data;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.client.BlockingClient;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The way to a customer's records. A picocli mixin. */
final class RecordConnection {
    @Mixin
    private ConnectionOptions connection;

    @Option(names = "--keep-home", description = "For batch jobs: do not count this request toward a re-home.")
    private boolean keepHome;

    /** Connects with role app, and sends one request that carries contents. */
    <T> T sendRequest(String customerId, Function<BlockingClient, T> request) {
        try (Router router = connection.connectForContents(builder -> builder.setKeepHome(keepHome))) {
            return router.route(customerId, request);
        }
    }
}
