package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.cli.health.JurisdictionHealth;
import io.domicile.cli.health.NodeHealth;
import io.domicile.cli.operator.MoveCommand.ListedMove;
import io.domicile.protocol.Role;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** The {@code status} command. */
@Command(
        name = "status",
        description = "Show whether each jurisdiction can survive a region loss now, and what moves wait for.",
        footer = {"", "The exit code is 1 if no node answers."})
public final class StatusCommand implements Callable<Integer> {
    private static final int MAX_TEXT_MOVES = 20;

    private final Console console;

    @Mixin
    private ConnectionOptions connection;

    private record Result(
            String clusterId,
            List<JurisdictionHealth> jurisdictions,
            List<ListedMove> moves,
            List<Disk> disksToRetire) {}

    public StatusCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() {
        try (Router router = connection.connect(Role.ADMIN)) {
            List<JurisdictionReports> reports = JurisdictionReports.fetchAll(router);
            Result result = new Result(
                    router.getTopology().clusterId(),
                    reports.stream().map(JurisdictionReports::health).toList(),
                    MoveCommand.collectMoves(reports),
                    reports.stream()
                            .flatMap(each -> Disk.listDisksToRetire(router.getTopology(), each.reports()).stream())
                            .toList());
            console.printResult(result, () -> formatResult(result));
            JurisdictionReports.requireAnswer(reports, console);
        }
        return ExitCode.OK;
    }

    private static String formatResult(Result result) {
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
                + result.disksToRetire().stream()
                        .map(disk ->
                                "Moves and erasures wait for a former disk. Once it is destroyed, run 'disk retire %s %s'.\n"
                                        .formatted(disk.node(), disk.diskId()))
                        .collect(Collectors.joining())
                + MoveCommand.formatMoves(moves.stream().limit(MAX_TEXT_MOVES).toList())
                + (hiddenCount > 0 ? "\n... and " + hiddenCount + " more; see 'move list'" : "");
    }
}
