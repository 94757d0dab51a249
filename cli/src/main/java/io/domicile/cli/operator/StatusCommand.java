package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.protocol.Role;
import io.domicile.server.admin.BackupHealth;
import io.domicile.server.admin.ClusterStatus;
import io.domicile.server.admin.ClusterStatus.ListedMove;
import io.domicile.server.admin.JurisdictionHealth;
import io.domicile.server.admin.NodeHealth;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** The {@code status} command. */
@Command(
        name = "status",
        description = "Show whether each jurisdiction can survive a region loss now, and what moves wait for.",
        footer = {"", "The exit code is 1 if no node answers, or if a jurisdiction refuses the request."})
public final class StatusCommand implements Callable<Integer> {
    private static final int MAX_TEXT_MOVES = 20;

    private final Console console;

    @Mixin
    private ConnectionOptions connection;

    public StatusCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() {
        try (Router router = connection.connect(Role.ADMIN);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<ClusterStatus>> futures = router.listSelectedJurisdictions().stream()
                    .map(name -> CompletableFuture.supplyAsync(() -> fetchStatus(router, name), executor))
                    .toList();
            // A refusal says nothing about a jurisdiction's health, and must not hide the other jurisdictions.
            List<ClusterStatus> statuses = futures.stream()
                    .flatMap(future -> future.thenApply(Stream::of)
                            .exceptionally(_ -> Stream.empty())
                            .join())
                    .toList();
            if (!statuses.isEmpty()) {
                ClusterStatus result = ClusterStatus.mergeStatuses(statuses);
                console.printResult(result, () -> formatResult(result));
            }
            futures.forEach(CompletableFuture::join);
            if (statuses.stream()
                    .flatMap(status -> status.jurisdictions().stream())
                    .flatMap(health -> health.nodes().stream())
                    .allMatch(NodeHealth::isUnreachable)) {
                throw new CommandException(CommandException.UNAVAILABLE, "no node answered");
            }
        }
        return ExitCode.OK;
    }

    private ClusterStatus fetchStatus(Router router, String jurisdiction) {
        try {
            return router.getAdminClient(jurisdiction).fetchStatus();
        } catch (CommandException e) {
            if (!e.getCode().equals(CommandException.UNAVAILABLE)) {
                throw new CommandException(e.getCode(), "jurisdiction " + jurisdiction + ": " + e.getMessage(), e);
            }
            console.printProgress("warning: jurisdiction " + jurisdiction + ": " + e.getMessage());
            return ClusterStatus.create(router.getTopology(), jurisdiction, List.of());
        }
    }

    public static Table formatBackups(List<BackupHealth> agents) {
        Table table = new Table("BACKUP", "REGION", "LAG", "EARLIEST TIME", "RESTORE POINT", "SIZE", "STATE");
        for (BackupHealth agent : agents) {
            table.addRow(
                    agent.name(),
                    agent.region(),
                    agent.lagSeconds() == null ? "-" : agent.lagSeconds() + " s",
                    Objects.toString(agent.earliestTime(), "-"),
                    Objects.toString(agent.restorePoint(), "-"),
                    (agent.storedBytes() >> 20) + " MiB",
                    agent.state()
                            + (agent.unprovenTime() == null ? "" : ", unproven up to " + agent.unprovenTime())
                            + (agent.problem() == null ? "" : ": " + agent.problem()));
        }
        return table;
    }

    private static String formatResult(ClusterStatus result) {
        Table table = new Table("JURISDICTION", "SERVING", "SURVIVES REGION LOSS", "NODES UP", "PROBLEMS");
        for (JurisdictionHealth health : result.jurisdictions()) {
            table.addRow(
                    health.name(),
                    health.acceptsWrites() ? "yes" : health.serving() ? "READS ONLY" : "NO",
                    health.survivesRegionLoss() ? "yes" : "NO",
                    health.nodes().stream().filter(NodeHealth::isUp).count() + "/"
                            + health.nodes().size(),
                    String.join("; ", health.listProblems()));
        }
        List<ListedMove> moves = result.moves();
        int hiddenCount = moves.size() - MAX_TEXT_MOVES;
        return table + "\n\n"
                + (result.backups().isEmpty() ? "" : formatBackups(result.backups()) + "\n\n")
                + result.disksToRetire().stream()
                        .map(disk ->
                                "Moves and erasures wait for a former disk. Once it is destroyed, run 'disk retire %s %s'.\n"
                                        .formatted(disk.node(), disk.diskId()))
                        .collect(Collectors.joining())
                + MoveCommand.formatMoves(moves.stream().limit(MAX_TEXT_MOVES).toList())
                + (hiddenCount > 0 ? "\n... and " + hiddenCount + " more; see 'move list'" : "");
    }
}
