package io.domicile.cli.demo;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.ShutdownGuard;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.LocalOptions;
import io.domicile.cli.viewer.ConsoleViewer;
import io.domicile.protocol.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The {@code demo} command. */
@Command(
        name = "demo",
        description = "Run nine nodes for about a minute: bank traffic, a re-home, a region loss and a move abroad.")
public final class DemoCommand implements Callable<Integer> {
    static final String DETAIL_INDENT = "    ";

    private final Console console;

    @Option(names = "--keep", description = "Keep the stopped cluster's directory, with its logs.")
    private boolean keepDirectory;

    public DemoCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws Exception {
        DemoReport report = ShutdownGuard.callInterruptibly(this::runInTemporaryDirectory);
        console.printResult(
                report, () -> report.formatText() + "\n\nFor a cluster that stays: bin/domicile local start --dir DIR");
        if (!report.passed()) {
            throw new CommandException(CommandException.CHECK_FAILED, "a check failed; --keep keeps the nodes' logs");
        }
        return ExitCode.OK;
    }

    private DemoReport runInTemporaryDirectory() throws IOException, InterruptedException {
        Path root = Files.createTempDirectory("domicile-demo-");
        try {
            LocalCluster cluster = LocalCluster.create(
                    root, LocalOptions.createOnFreePorts(1, true), line -> console.printProgress(DETAIL_INDENT + line));
            try (Router router = Router.connectDirectory(
                            cluster.getDirectory(), null, Role.ADMIN, UnaryOperator.identity());
                    ConsoleViewer viewer = new ConsoleViewer(router, 0)) {
                console.printProgress("Watch the demo in a browser: " + viewer.getUrl());
                return new DemoScenario(cluster, console::printProgress).runSteps();
            } finally {
                // A pending interrupt would cut the clean-up short.
                Thread.interrupted();
                cluster.killAll();
            }
        } finally {
            if (keepDirectory) {
                console.printProgress("The cluster's files are in " + root);
            } else {
                CommandFiles.deleteRecursively(root);
            }
        }
    }
}
