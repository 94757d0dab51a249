package io.domicile.core.recovery;

import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.core.runtime.Incarnations;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.RecoveryStatus;
import io.domicile.protocol.wire.SearchState;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Decides from which time a recovery searches for partial transactions, and whether that search is pending. */
public final class SearchPlanner {
    private static final Duration MAX_SEARCHED_DURATION =
            Duration.of(Limits.MIN_LINK_LIFETIME_MICROS, ChronoUnit.MICROS);

    /** Covers the differences between the nodes' clocks. */
    private static final long MARGIN_MILLIS = 60_000;

    private SearchPlanner() {}

    /** Returns the search that some shard awaits, with the newest incarnation and the earliest start. */
    public static Optional<SearchState> findPendingSearch(List<Report> reports) {
        return reports.stream()
                .map(report -> report.getRecovery().getSearch())
                .filter(Incarnations::isPending)
                .reduce((first, second) -> first.toBuilder()
                        .setIncarnation(Math.max(first.getIncarnation(), second.getIncarnation()))
                        .setStartTime(Math.min(first.getStartTime(), second.getStartTime()))
                        .build());
    }

    /** Returns the search of the last recovery, unless release 0.4.0 has run that. */
    public static Optional<SearchState> findCurrentSearch(List<Report> reports) {
        return reports.stream()
                .map(Report::getRecovery)
                .filter(status ->
                        status.getIncarnation() > 0 && status.getSearch().getIncarnation() == status.getIncarnation())
                .map(RecoveryStatus::getSearch)
                .findFirst();
    }

    /** Returns the order that lets the shards serve, once the quarantines of {@code search} are committed. */
    public static ForcedRebuild createEndOrder(SearchState search) {
        return ForcedRebuild.newBuilder()
                .setIncarnation(search.getIncarnation())
                .setStart(true)
                .setEndsSearch(true)
                .build();
    }

    /**
     * Returns the search of a new recovery, without its incarnation.
     *
     * @param writeTimes for each partition that can have lost writes, the time in milliseconds up to which it has them, or 0
     * @throws AttestationCheck.RefusedException if links may have expired, unless {@code acceptsPartialTransactions}
     */
    static SearchState.Builder planSearch(
            List<Long> writeTimes, List<RecoveryStatus> statuses, long wallMillis, boolean acceptsPartialTransactions) {
        long newestMillis = statuses.stream()
                .mapToLong(RecoveryStatus::getNewestWriteMillis)
                .filter(millis -> millis > 0)
                .max()
                .orElse(wallMillis);
        long earliestMillis = Math.max(0, newestMillis - MAX_SEARCHED_DURATION.toMillis());
        long oldestKnownMillis =
                writeTimes.stream().filter(millis -> millis > 0).reduce(newestMillis, Math::min);
        if (oldestKnownMillis < earliestMillis && !acceptsPartialTransactions) {
            throw new AttestationCheck.RefusedException(
                    ("nothing was changed, because the disks have the writes until %s in one partition and until %s in"
                                    + " another. Customers keep the evidence of a transaction across customers for %d hours,"
                                    + " so half of an earlier one could be served: use disks of the same age, or add"
                                    + " --accept-partial-transactions.")
                            .formatted(
                                    Instant.ofEpochMilli(oldestKnownMillis),
                                    Instant.ofEpochMilli(newestMillis),
                                    MAX_SEARCHED_DURATION.toHours()));
        }
        long lossMillis = Math.max(earliestMillis, writeTimes.stream().reduce(newestMillis, Math::min) - MARGIN_MILLIS);
        // The quarantines of a search that ended in the lost time may be lost too.
        long startTime = statuses.stream()
                .map(RecoveryStatus::getSearch)
                .filter(earlier -> Incarnations.isPending(earlier) || earlier.getEndMillis() > lossMillis)
                .mapToLong(SearchState::getStartTime)
                .reduce(TimeUnit.MILLISECONDS.toMicros(lossMillis), Math::min);
        return SearchState.newBuilder().setStartTime(startTime);
    }
}
