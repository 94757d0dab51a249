package io.domicile.cli.data;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CheckedOptions;
import io.domicile.cli.console.Console;
import io.domicile.cli.operator.MoveOptions;
import io.domicile.cli.transfer.CustomerIdFile;
import io.domicile.client.Contents;
import io.domicile.client.PlacementOptions;
import io.domicile.protocol.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;

/** The {@code customer move} command. A picocli mixin. */
final class CustomerMoveCommand implements CheckedOptions {
    @Parameters(arity = "0..1", paramLabel = "CUSTOMER", description = "The customer id, such as eu:12345.")
    private @Nullable String customerId;

    @Option(names = "--home", required = true, paramLabel = "REGION", description = "The new home, abroad.")
    private String home;

    @Option(
            names = "--from",
            paramLabel = "FILE",
            description = "Move the customers of this file, one id per line, and wait for them; - for stdin.")
    private @Nullable Path idFile;

    @Option(
            names = "--receipts",
            paramLabel = "DIR",
            description = "With --from: write each receipt here. A repeat with the same DIR resumes.")
    private @Nullable Path receiptDirectory;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private PlacementCommandOptions placement;

    @Override
    public Optional<String> findConflict(ParseResult arguments) {
        if ((customerId == null) == (idFile == null) || (idFile == null) != (receiptDirectory == null)) {
            return Optional.of("give either CUSTOMER, or both --from FILE and --receipts DIR");
        }
        return Stream.of("--receipt", "--idempotency-key", "--expected-epoch")
                .filter(option -> idFile != null && arguments.hasMatchedOption(option))
                .findFirst()
                .map(option -> option + " cannot be combined with --from");
    }

    void moveCustomers(Console console, MoveOptions options) throws IOException, InterruptedException {
        Set<String> customerIds = idFile == null ? Set.of() : CustomerIdFile.readIds(console, idFile);
        PlacementOptions placementOptions = placement.createPlacementOptions();
        String id = customerId;
        try (Router router = connection.connect(Role.ADMIN)) {
            if (id == null) {
                new BulkMover(console, router, home, Objects.requireNonNull(receiptDirectory), options.getTimeout())
                        .moveCustomers(customerIds);
            } else if (placementOptions.idempotencyKey().equals(Contents.EMPTY)) {
                StartedMove started = StartedMove.startAtSource(router, id, home, placementOptions);
                options.printStartedMove(console, started.source()::getMove, started.move());
            } else {
                StartedMove started = router.route(
                        id, client -> new StartedMove(client, client.startMove(id, home, placementOptions)));
                options.printStartedMove(console, _ -> started.readMove(router), started.move());
            }
        }
    }
}
