package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileException;
import io.domicile.client.Move;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Role;
import io.domicile.server.admin.ClusterStatus;
import io.domicile.server.admin.ClusterStatus.ListedMove;
import io.domicile.server.pki.MoveJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code move} commands. {@code customer move} starts a move. */
@Command(name = "move", description = "Inspect and abort moves between jurisdictions, and erasures.")
public final class MoveCommand {
    private final Console console;

    private record Result(List<ListedMove> moves) {}

    private record FoundMove(BlockingClient source, Move move) {}

    public MoveCommand(Console console) {
        this.console = console;
    }

    static Object formatMoves(List<ListedMove> moves) {
        Table table = new Table("MOVE", "FROM", "TO", "STATE", "STARTED", "WAITING FOR");
        for (ListedMove listed : moves) {
            MoveJson move = listed.move();
            table.addRow(
                    move.moveId(),
                    listed.sourceJurisdiction(),
                    Objects.toString(
                            move.destinationHome(), Objects.toString(move.destinationJurisdiction(), "(erase)")),
                    move.state(),
                    Objects.toString(move.startedAt(), "-"),
                    String.join(", ", move.waitingFor()));
        }
        return moves.isEmpty() ? "No node reports an unfinished move." : table;
    }

    @Command(name = "list", description = "Show the unfinished moves (up to 1,000 per shard) and what they wait for.")
    void listMoves(@Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            List<ListedMove> moves = JurisdictionReports.fetchForListing(router, console).stream()
                    .flatMap(each ->
                            ClusterStatus.create(
                                    router.getTopology(), each.health().name(), each.reports())
                                    .moves()
                                    .stream())
                    .toList();
            console.printResult(new Result(moves), () -> formatMoves(moves));
        }
    }

    @Command(name = "show", description = "Show one move, finished or not.")
    void showMove(
            @Parameters(paramLabel = "MOVE", description = "The move id.") String moveId,
            @Mixin MoveOptions options,
            @Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            FoundMove found = findMove(router, moveId);
            options.printMove(console, found.source()::getMove, found.move());
        }
    }

    @Command(name = "abort", description = "Abort a move that has not cut over yet. The customer stays.")
    void abortMove(
            @Parameters(paramLabel = "MOVE", description = "The move id.") String moveId,
            @Mixin MoveOptions options,
            @Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            BlockingClient source = findMove(router, moveId).source();
            options.printMove(console, source::getMove, source.abortMove(moveId));
        }
    }

    /** Returns the status of a move whose source is unknown. */
    public static Move readMove(Router router, String moveId) {
        return findMove(router, moveId).move();
    }

    /** A move id does not name its source, and only the source knows the move. */
    private static FoundMove findMove(Router router, String moveId) {
        MoveId.parse(moveId);
        List<DomicileException> errors = new ArrayList<>();
        for (String jurisdiction : router.listJurisdictions()) {
            try {
                BlockingClient client = router.getClient(jurisdiction).asBlocking();
                return new FoundMove(client, client.getMove(moveId));
            } catch (DomicileException e) {
                errors.add(e);
            }
        }
        // The move may exist in a jurisdiction that did not answer.
        throw errors.stream().filter(DomicileException::isRetryable).findFirst().orElse(errors.getFirst());
    }
}
