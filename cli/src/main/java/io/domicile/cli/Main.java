package io.domicile.cli;

import io.domicile.cli.audit.AuditCommand;
import io.domicile.cli.backup.BackupCommand;
import io.domicile.cli.bench.BenchCommand;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Problems;
import io.domicile.cli.data.CustomerCommand;
import io.domicile.cli.data.DeleteCommand;
import io.domicile.cli.data.GetCommand;
import io.domicile.cli.data.HoldCommand;
import io.domicile.cli.data.PutCommand;
import io.domicile.cli.data.ScanCommand;
import io.domicile.cli.data.TransactionCommand;
import io.domicile.cli.demo.DemoCommand;
import io.domicile.cli.deploy.CertCommand;
import io.domicile.cli.deploy.InitCommand;
import io.domicile.cli.deploy.ServerCommand;
import io.domicile.cli.feed.FeedCommand;
import io.domicile.cli.local.LocalCommand;
import io.domicile.cli.operator.DiskCommand;
import io.domicile.cli.operator.HistoryCommand;
import io.domicile.cli.operator.JurisdictionCommand;
import io.domicile.cli.operator.MoveCommand;
import io.domicile.cli.operator.NodeCommand;
import io.domicile.cli.operator.ReceiptCommand;
import io.domicile.cli.operator.RegionCommand;
import io.domicile.cli.operator.StatusCommand;
import io.domicile.cli.operator.TransactionAuditCommand;
import io.domicile.cli.operator.UpgradeCommand;
import io.domicile.cli.transfer.ExportCommand;
import io.domicile.cli.transfer.ImportCommand;
import io.domicile.cli.viewer.ConsoleCommand;
import io.domicile.server.json.ProblemJson;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code domicile} command. The exit code is 0 on success, 1 on a failure and 2 on a syntax error. */
@Command(
        name = "domicile",
        description = "A replicated record store that keeps each customer's data in one jurisdiction.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        abbreviateSynopsis = true,
        sortOptions = false,
        usageHelpWidth = 100)
public final class Main {
    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "domicile " + Objects.toString(Main.class.getPackage().getImplementationVersion(), "(not packaged)")
            };
        }
    }

    private Main() {}

    public static void main(String[] arguments) {
        // Results are UTF-8 in every locale.
        Console console = new Console(
                System.in,
                new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8),
                System.err);
        System.exit(runCommand(console, arguments));
    }

    /** Runs one command on the streams of {@code console}, and returns its exit code. */
    public static int runCommand(Console console, String... arguments) {
        CompletableFuture<Void> preloading = Preloader.preloadLibraries(arguments);
        CommandLine commandLine = new CommandLine(new Main()).addMixin("console", console);
        selectCommands(createCommands(console), arguments).forEach(commandLine::addSubcommand);
        // An annotation cannot pass the console to a nested command.
        Optional.ofNullable(commandLine.getSubcommands().get("customer"))
                .ifPresent(customer -> customer.addSubcommand(new HoldCommand(console)));
        int exitCode = ArgumentRules.configureParser(commandLine)
                .setOut(new PrintWriter(console.getOutput(), true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(console.getErrorOutput(), true, StandardCharsets.UTF_8))
                .setExecutionStrategy(parseResult -> {
                    ArgumentRules.checkArguments(parseResult);
                    preloading.join();
                    return new CommandLine.RunLast().execute(parseResult);
                })
                .setParameterExceptionHandler((error, _) -> reportSyntaxError(console, error, arguments))
                .setExecutionExceptionHandler((error, _, _) -> reportFailure(console, error))
                .execute(arguments);
        if (exitCode == ExitCode.OK && console.getOutput().checkError()) {
            console.printError(Problems.create("io_error", "cannot write to standard output"));
            return ExitCode.SOFTWARE;
        }
        return exitCode;
    }

    /** Returns only the command that the first argument names, if any: picocli inspects each one by reflection. */
    private static List<Object> selectCommands(List<Object> commands, String[] arguments) {
        for (Object command : commands) {
            if (arguments.length > 0
                    && command.getClass().getAnnotation(Command.class).name().equals(arguments[0])) {
                return List.of(command);
            }
        }
        return commands;
    }

    private static List<Object> createCommands(Console console) {
        return List.of(
                new DemoCommand(console),
                new LocalCommand(console),
                new InitCommand(console),
                new ServerCommand(),
                new CertCommand(console),
                new CustomerCommand(console),
                new GetCommand(console),
                new PutCommand(console),
                new DeleteCommand(console),
                new ScanCommand(console),
                new TransactionCommand(console),
                new ImportCommand(console),
                new ExportCommand(console),
                new FeedCommand(console),
                new BackupCommand(console),
                new StatusCommand(console),
                new HistoryCommand(console),
                new ConsoleCommand(console),
                new NodeCommand(console),
                new RegionCommand(console),
                new JurisdictionCommand(console),
                new UpgradeCommand(console),
                new TransactionAuditCommand(console),
                new DiskCommand(console),
                new MoveCommand(console),
                new ReceiptCommand(console),
                new AuditCommand(console),
                new BenchCommand(console));
    }

    private static int reportSyntaxError(Console console, ParameterException error, String[] arguments) {
        CommandLine command = error.getCommandLine();
        console.printError(
                Problems.create(CommandException.INVALID_ARGUMENT, ArgumentRules.describeError(error, arguments)));
        if (!console.isJson() && !UnmatchedArgumentException.printSuggestions(error, command.getErr())) {
            if (command.getSubcommands().isEmpty()) {
                console.printProgress("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
            } else {
                command.usage(command.getErr());
            }
        }
        return ExitCode.USAGE;
    }

    private static int reportFailure(Console console, Exception error) {
        ProblemJson problem = Problems.create(error);
        console.printError(problem);
        if (problem.code().equals(Problems.INTERNAL)) {
            error.printStackTrace(console.getErrorOutput());
        }
        return ExitCode.SOFTWARE;
    }
}
