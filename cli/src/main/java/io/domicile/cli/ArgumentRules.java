package io.domicile.cli;

import io.domicile.cli.console.CheckedOptions;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Makes every argument either take effect as it was typed, or fail the command before it does anything. */
final class ArgumentRules {
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;
    private static final String DASH_ADVICE = "to pass an argument that starts with '-', put the options first, then"
            + " '--', then the other arguments; for an option's value, write --option=VALUE";

    private ArgumentRules() {}

    /** Turns off the parser's features that reinterpret an argument. Call it after adding the subcommands. */
    static CommandLine configureParser(CommandLine commandLine) {
        return commandLine
                // A value may start with '@'.
                .setExpandAtFiles(false)
                // Otherwise '-hello' is '-h' with a remainder that nothing reads.
                .setPosixClusteredShortOptionsAllowed(false)
                .setCaseInsensitiveEnumValuesAllowed(true);
    }

    /** Checks what the parser accepted. */
    static void checkArguments(ParseResult result) {
        List<CommandLine> commands = result.asCommandLineList();
        CommandLine command = commands.getLast();
        List<String> arguments = result.originalArgs();
        // The JVM replaces bytes that it cannot decode, which would store a key or value other than the one given.
        if (arguments.stream().anyMatch(argument -> argument.indexOf(REPLACEMENT_CHARACTER) >= 0)) {
            throw new ParameterException(
                    command, "an argument is not valid text in this locale; pass binary values with --file");
        }
        for (CommandLine each : commands) {
            // The arguments must be the names of the subcommands, and then the one option.
            if ((each.isUsageHelpRequested() || each.isVersionHelpRequested())
                    && (!each.equals(command) || arguments.size() != commands.size())) {
                throw new ParameterException(
                        command,
                        "-h, --help, -V and --version take no other argument, so nothing was done; " + DASH_ADVICE);
            }
        }
        CommandSpec spec = command.getCommandSpec();
        Stream.concat(Stream.of(spec), spec.mixins().values().stream())
                .filter(each -> each.userObject() instanceof CheckedOptions && !command.isUsageHelpRequested())
                .flatMap(each -> ((CheckedOptions) each.userObject()).findConflict(command.getParseResult()).stream())
                .findFirst()
                .ifPresent(conflict -> {
                    throw new ParameterException(command, conflict);
                });
    }

    /** Returns the parser's message, and how to pass an argument that it may have taken for an option. */
    static String describeError(ParameterException error, String[] arguments) {
        String message = String.valueOf(error.getMessage());
        CommandSpec spec = error.getCommandLine().getCommandSpec();
        boolean mayBeValue = error instanceof UnmatchedArgumentException unmatched
                ? unmatched.isUnknownOption()
                : error instanceof CommandLine.MissingParameterException
                        && Stream.of(arguments).anyMatch(argument -> argument.matches("-[^-].*"));
        return mayBeValue && !spec.positionalParameters().isEmpty() ? message + "; " + DASH_ADVICE : message;
    }
}
