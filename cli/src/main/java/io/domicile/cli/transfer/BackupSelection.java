package io.domicile.cli.transfer;

import io.domicile.cli.connection.AgentOption;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that select customers and an agent. A picocli mixin. */
final class BackupSelection {
    @Parameters(paramLabel = "CUSTOMER", arity = "0..*", description = "Customer ids.")
    private List<String> customerIds = new ArrayList<>();

    @Option(
            names = "--customers-from",
            paramLabel = "FILE",
            description = "Read the customer ids from a file, one per line, plain or as a JSON string; - for stdin.")
    private @Nullable Path customersFile;

    @Mixin
    private AgentOption agent;

    Set<String> readIds(Console console) throws IOException {
        CommandException.requireArgument(
                customerIds.isEmpty() == (customersFile != null), "give either customer ids or --customers-from");
        return customersFile != null
                ? CustomerIdFile.readIds(console, customersFile)
                : new LinkedHashSet<>(customerIds);
    }

    @Nullable
    String getAgentName() {
        return agent.name;
    }
}
