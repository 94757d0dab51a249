package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.HybridTimeConverter;
import io.domicile.protocol.Role;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code transaction} commands. */
@Command(name = "transaction", description = "Check transactions across customers after a recovery.")
public final class TransactionAuditCommand {
    private final Console console;

    record Result(List<TransactionCheck.Finding> partialTransactions) {}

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
            List<TransactionCheck.Finding> findings = router.listSelectedJurisdictions().stream()
                    .flatMap(name -> new TransactionCheck(router.getClient(name), console)
                            .checkTransactions(since, quarantines).stream())
                    .toList();
            console.printResult(
                    new Result(findings),
                    () -> findings.isEmpty()
                            ? "No partial transaction was found."
                            : findings.stream()
                                    .map(TransactionCheck.Finding::formatLine)
                                    .collect(Collectors.joining("\n")));
        }
    }
}
