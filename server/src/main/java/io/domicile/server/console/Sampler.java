package io.domicile.server.console;

import io.domicile.client.DomicileClient;
import io.domicile.client.Move;
import io.domicile.server.admin.ClusterStatus;
import io.domicile.server.admin.Surveyor;
import io.domicile.server.json.StrictJson;
import io.domicile.server.pki.MoveJson;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples the node's jurisdiction on demand. All open pages share the samples, so they add no load. Thread-safe. */
public final class Sampler implements ConsoleSite.DataSource {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_LISTED_MOVES = 10;
    private static final int MAX_WATCHED_MOVES = 2 * MAX_LISTED_MOVES;

    private final String nodeName;
    private final Surveyor surveyor;
    private final DomicileClient client;
    private final ArrayDeque<MoveJson> finishedMoves = new ArrayDeque<>();
    private final SequencedSet<String> watchedMoveIds = new LinkedHashSet<>();
    private @Nullable CompletableFuture<byte[]> latestSample;
    private long latestStartNanos;

    public Sampler(String nodeName, Surveyor surveyor, DomicileClient client) {
        this.nodeName = nodeName;
        this.surveyor = surveyor;
        this.client = client;
    }

    @Override
    public synchronized CompletableFuture<byte[]> fetchSample(String jurisdiction) {
        if (latestSample == null
                || (latestSample.isDone() && System.nanoTime() - latestStartNanos >= MIN_INTERVAL_NANOS)) {
            latestStartNanos = System.nanoTime();
            latestSample = surveyor.surveyShards().thenApplyAsync(survey -> StrictJson.encode(createSample(survey)));
        }
        return latestSample;
    }

    @Override
    public CompletableFuture<byte[]> fetchMove(String jurisdiction, String moveId) {
        return client.getMove(moveId).thenApplyAsync(move -> StrictJson.encode(MoveJson.of(move)));
    }

    private synchronized Sample createSample(Surveyor.Survey survey) {
        List<MoveJson> moves = survey.status().moves().stream()
                .map(ClusterStatus.ListedMove::move)
                .toList();
        List<MoveJson> unfinishedMoves = moves.stream().limit(MAX_LISTED_MOVES).toList();
        // Shards list only unfinished moves, and omit them during a change of leader. A later sample has the result.
        for (String moveId : watchedMoveIds) {
            if (moves.stream().noneMatch(move -> move.moveId().equals(moveId))) {
                client.getMove(moveId).thenAcceptAsync(this::recordResult);
            }
        }
        unfinishedMoves.forEach(move -> watchedMoveIds.addLast(move.moveId()));
        while (watchedMoveIds.size() > MAX_WATCHED_MOVES) {
            watchedMoveIds.removeFirst();
        }
        return new Sample(
                nodeName,
                survey.timeMillis(),
                survey.getHealth(),
                survey.status().disksToRetire(),
                survey.topology().partitionCount(),
                Sample.summarizeRegions(survey.topology(), client.getJurisdiction(), survey.reports()),
                moves.size(),
                Stream.concat(unfinishedMoves.stream(), finishedMoves.stream()).toList());
    }

    private synchronized void recordResult(Move move) {
        if (move.state().isFinished() && watchedMoveIds.remove(move.moveId())) {
            finishedMoves.addFirst(MoveJson.of(move));
            if (finishedMoves.size() > MAX_LISTED_MOVES) {
                finishedMoves.removeLast();
            }
        }
    }
}
