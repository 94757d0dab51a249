package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.HybridTimeConverter;
import io.domicile.protocol.Role;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code transaction} commands. */
@Command(name = "transaction", description = "Check transactions across customers after a recovery.")
public final class TransactionAuditCommand {
    private final Console console;

    public TransactionAuditCommand(Console console) {
        this.console = console;
    }

    @Command(
            name = "check",
            description =
                    "List the transactions of which 'region recover' has kept only some parts. That command runs this check itself.")
    void checkTransactions(
            @Option(
                            names = "--since",
                            required = true,
                            paramLabel = "TIME",
                            converter = HybridTimeConverter.class,
                            description = "Check those after this time, such as 2027-01-31T12:00:00Z.")
                    long sinceMicros,
            @Option(names = "--quarantine", description = "Also quarantine their customers.") boolean quarantines,
            @Mixin ConnectionOptions connection) {
        Instant since = Instant.EPOCH.plus(sinceMicros, ChronoUnit.MICROS);
        CommandException.requireArgument(
                !since.isBefore(Instant.EPOCH) && !since.isAfter(Instant.now()),
                "--since must be between 1970 and now");
        try (Router router = connection.connect(Role.ADMIN)) {
            TransactionCheck.Result result = router.listSelectedJurisdictions().stream()
                    .map(name -> new TransactionCheck(router.getClient(name), console)
                            .checkTransactions(sinceMicros, quarantines))
                    .reduce(TransactionCheck.Result.EMPTY, TransactionCheck.Result::mergeWith);
            console.printResult(
                    result,
                    () -> Stream.concat(
                                    result.partialTransactions().isEmpty()
                                            ? Stream.of("No partial transaction was found.")
                                            : Stream.empty(),
                                    result.formatLines().stream())
                            .collect(Collectors.joining("\n")));
            result.requireAllChecked();
        }
    }
}
