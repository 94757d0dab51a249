package io.domicile.server.console;

import io.domicile.client.DomicileClient;
import io.domicile.client.Move;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.server.console.Sample.MoveRow;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples one jurisdiction on demand. All open pages share the samples, so they add no load. Thread-safe. */
final class Sampler {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_LISTED_MOVES = 10;
    private static final int MAX_WATCHED_MOVES = 2 * MAX_LISTED_MOVES;

    private final ArrayDeque<MoveRow> finishedMoves = new ArrayDeque<>();
    private final SequencedSet<String> watchedMoveIds = new LinkedHashSet<>();
    private @Nullable CompletableFuture<Sample> latestSample;
    private long latestStartNanos;

    synchronized CompletableFuture<Sample> takeSample(DomicileClient client) {
        if (latestSample == null
                || (latestSample.isDone() && System.nanoTime() - latestStartNanos >= MIN_INTERVAL_NANOS)) {
            latestStartNanos = System.nanoTime();
            long timeMillis = System.currentTimeMillis();
            // Parsing receipts and encoding JSON must not delay the client's I/O thread.
            latestSample =
                    client.getShardReports().thenApplyAsync(reports -> createSample(client, timeMillis, reports));
        }
        return latestSample;
    }

    private synchronized Sample createSample(DomicileClient client, long timeMillis, List<ShardReport> reports) {
        List<Move> moves = reports.stream()
                .flatMap(report -> report.moves().stream())
                .sorted(Comparator.comparingLong(Move::startedAtMillis))
                .toList();
        List<MoveRow> unfinishedMoves =
                moves.stream().limit(MAX_LISTED_MOVES).map(MoveRow::convertMove).toList();
        // Shards list only unfinished moves, and omit them during a change of leader. A result appears in a later
        // sample.
        for (String moveId : watchedMoveIds) {
            if (moves.stream().noneMatch(move -> move.moveId().equals(moveId))) {
                client.getMove(moveId).thenAcceptAsync(this::recordResult);
            }
        }
        unfinishedMoves.forEach(move -> watchedMoveIds.addLast(move.moveId()));
        while (watchedMoveIds.size() > MAX_WATCHED_MOVES) {
            watchedMoveIds.removeFirst();
        }
        Topology topology = client.getTopology();
        return new Sample(
                timeMillis,
                topology.partitionCount(),
                Sample.summarizeRegions(topology, client.getJurisdiction(), reports),
                moves.size(),
                Stream.concat(unfinishedMoves.stream(), finishedMoves.stream()).toList());
    }

    private synchronized void recordResult(Move move) {
        if (move.state().isFinished() && watchedMoveIds.remove(move.moveId())) {
            finishedMoves.addFirst(MoveRow.convertMove(move));
            if (finishedMoves.size() > MAX_LISTED_MOVES) {
                finishedMoves.removeLast();
            }
        }
    }
}
