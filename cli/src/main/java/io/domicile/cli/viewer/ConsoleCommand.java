package io.domicile.cli.viewer;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.protocol.Role;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code console} command. */
@Command(name = "console", description = "Serve the read-only web console on 127.0.0.1 until interrupted.")
public final class ConsoleCommand implements Callable<Integer> {
    private static final int MAX_PORT = 65_535;

    private final Console console;

    @Option(names = "--port", paramLabel = "PORT", description = "Default: a free port.")
    private int port;

    @Mixin
    private ConnectionOptions connection;

    public ConsoleCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        CommandException.requireArgument(port >= 0 && port <= MAX_PORT, "--port must be from 0 to " + MAX_PORT);
        try (Router router = connection.connect(Role.ADMIN);
                ConsoleViewer viewer = new ConsoleViewer(router, port)) {
            if (connection.findDirectory().isEmpty()) {
                // Fails with permission_denied if --cert lacks role operator.
                router.getAdminClient(router.listJurisdictions().getFirst()).fetchStatus();
            }
            console.printResult(Map.of("url", viewer.getUrl()), viewer::getUrl);
            console.getOutput().flush();
            console.printProgress("Open this URL in a browser. It is the only credential. Ctrl-C stops the console.");
            Thread.currentThread().join();
        }
        return ExitCode.OK;
    }
}
