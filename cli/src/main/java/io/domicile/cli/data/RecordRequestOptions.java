package io.domicile.cli.data;

import io.domicile.cli.connection.Router;
import io.domicile.client.BlockingClient;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The options of every command that reads or writes a customer's records. A picocli mixin. */
final class RecordRequestOptions extends CustomerOptions {
    @Option(names = "--keep-home", description = "For batch jobs: do not count this request toward a re-home.")
    private boolean keepHome;

    /** Connects with role app, and sends one request that carries contents. */
    <T> T sendRequest(Function<BlockingClient, T> request) {
        try (Router router = connection.connectForContents(builder -> builder.setKeepHome(keepHome))) {
            return router.route(id, request);
        }
    }
}
