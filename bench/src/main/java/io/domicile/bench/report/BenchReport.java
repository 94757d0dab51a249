package io.domicile.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.domicile.bench.FaultAction;
import io.domicile.bench.workload.RunLimits;
import io.domicile.bench.workload.ScaleFigure;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. Jackson maps it to JSON, and docs/benchmark.md describes the fields.
 *
 * @param passed there is no violation and no failed limit
 * @param holds the same, apart from the three latency percentiles
 * @param isVoid only latency limits failed, on one machine whose host withheld more than half a core; or starved
 *     generators had more than a fifth of the requests
 * @param violationCount the number of wrong answers and broken promises
 * @param startEpochSeconds the Unix time at which the measured time starts
 * @param serverCpuSeconds null if the nodes are remote
 * @param stealCores of the generator's machine; null if its kernel does not report steal
 * @param deviceBytesPerWrite null if the nodes are remote or on no block device, or no write was acknowledged
 * @param scale the figures that apply to the run, without those of what did not finish
 * @param byteSearch null if the nodes are remote
 */
public record BenchReport(
        int formatVersion,
        boolean passed,
        boolean holds,
        @JsonProperty("void") boolean isVoid,
        double goodputPerSecond,
        long violationCount,
        Map<String, Long> violationCounts,
        List<String> violationExamples,
        List<String> failedLimits,
        List<String> notes,
        Settings settings,
        RunLimits limits,
        double loadSeconds,
        double startEpochSeconds,
        @Nullable Double serverCpuSeconds,
        @Nullable Double operationsPerServerCpuSecond,
        double generatorCpuSeconds,
        @Nullable Double stealCores,
        @Nullable Double deviceBytesPerWrite,
        @Nullable ServerCosts serverCosts,
        WriteStages writeStages,
        Placements placements,
        MoveChecks moveChecks,
        Faults faults,
        Map<ScaleFigure, Double> scale,
        @Nullable ByteSearch byteSearch,
        List<Generator> generators,
        Traffic traffic) {
    public static final int FORMAT_VERSION = 1;

    /** The size of the whole run, after overrides and scaling. {@code workerCount} is per generator. */
    public record Settings(
            String workload,
            int customers,
            double rate,
            int concurrency,
            double warmupSeconds,
            double durationSeconds,
            int coreCount,
            int workerCount,
            int generatorCount) {}

    /** Percentiles of durations. All are 0 if {@code count} is 0. */
    public record Percentiles(long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {}

    /** The judged requests on one {@link RequestPath}, and those of them that exceeded the p99 limit. */
    public record PathFigures(long count, long slowCount) {}

    /**
     * The figures of a set of requests.
     *
     * @param offeredCount requests that were scheduled in the measured time
     * @param answerCount those of them that got a final answer within the timeout and the measured time
     * @param acknowledgedWriteCount the answers that acknowledge a write
     * @param exemptCount offered requests that are neither goodput nor a miss, because a fault took their quorum
     * @param missCount other requests without a final answer within the timeout, dropped ones included
     * @param dropCount requests that the generator did not send
     * @param readOverFloor latency minus the floor, without the requests that the outage and stall limits judge
     */
    public record Figures(
            double goodputPerSecond,
            long offeredCount,
            long answerCount,
            long acknowledgedWriteCount,
            long exemptCount,
            long missCount,
            long dropCount,
            Percentiles readLatency,
            Percentiles writeLatency,
            Percentiles readOverFloor,
            Percentiles writeOverFloor,
            Map<String, PathFigures> readPaths,
            Map<String, PathFigures> writePaths,
            double longestReadOutageMillis,
            double longestWriteOutageMillis,
            double longestMoveStallMillis) {}

    /** The requests that finished in one time window. The last window also has those that finished after the end. */
    public record Window(
            double startSeconds,
            double goodputPerSecond,
            Percentiles generatorLag,
            Figures total,
            Map<String, Figures> streams,
            Map<String, Figures> regions) {}

    /**
     * All measured requests.
     *
     * @param regions by the customer's home region
     * @param generatorLag the time from a request's scheduled time until the generator sent it
     * @param retryCounts the generator's retries by error code, without those inside the client
     */
    public record Traffic(
            Figures total,
            Map<String, Figures> streams,
            Map<String, Figures> regions,
            Percentiles generatorLag,
            Map<String, Long> retryCounts,
            List<Window> windows) {}

    /**
     * One generator's part of the run. The counts and percentiles omit its starved windows.
     *
     * @param starvedWindows the indexes of the windows in which its host withheld over a quarter of its cores, and of
     *     each following window
     */
    public record Generator(
            int index,
            double loadSeconds,
            double cpuSeconds,
            @Nullable Double stealCores,
            Percentiles lag,
            long offeredCount,
            long missCount,
            Percentiles readOverFloor,
            List<Integer> starvedWindows,
            long starvedOfferedCount,
            long starvedMissCount) {}

    /**
     * Re-homes and moves.
     *
     * @param skippedCount changes that were due while nearly every customer already had one
     * @param rehomeStallOutsideLoss without the first seconds after a loss in the jurisdiction, which show its outage
     * @param timeToDone of the moves whose holders were all up
     * @param timeToDoneByRegion the same, by the home region that the customer left
     */
    public record Placements(
            long rehomeCount,
            long failedRehomeCount,
            long doneMoveCount,
            long abortedMoveCount,
            long skippedCount,
            Percentiles rehomeStall,
            Percentiles rehomeStallOutsideLoss,
            Percentiles moveStall,
            Percentiles timeToDone,
            Map<String, Percentiles> timeToDoneByRegion,
            Percentiles timeToDoneUnderFault) {}

    /** The sampled moves whose receipt was verified, and whose source was searched, when they reported {@code done}. */
    public record MoveChecks(long verifiedReceiptCount, long searchedMoveCount) {}

    /** A step of the fault timeline, with the time at which it was taken. */
    public record FaultStep(double atSeconds, FaultAction action, String target) {}

    /**
     * The recovery after a resume or restart.
     *
     * @param seconds until the target had caught up, or until it was last polled
     * @param liveSeconds until it led its groups again; null if it did not during the run
     */
    public record CatchUp(
            String target,
            double seconds,
            boolean caughtUp,
            @Nullable Double liveSeconds,
            Map<String, NodeReturn> nodes) {}

    /** The seconds until one node answered, had caught up and led its groups. Each is null if it did not during the run. */
    public record NodeReturn(
            @Nullable Double answerSeconds,
            @Nullable Double caughtUpSeconds,
            @Nullable Double liveSeconds) {}

    /** What happened in the intervals in which no fault explains an election. */
    public record Elections(long electionCount, long handoverCount, int unreachableShardCount) {}

    /** The faults and the cluster's reactions. */
    public record Faults(List<FaultStep> steps, List<CatchUp> catchUps, Elections withoutFault) {}

    /** The extent of the search. {@code residentsFound} counts the customers that it found where they may be. */
    public record ByteSearch(int nodeCount, long byteCount, int residentsFound) {}

    public String renderText() {
        return new TextReport(this).render();
    }
}
