package io.domicile.bench.report;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.domicile.bench.FaultAction;
import io.domicile.bench.workload.RunLimits;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.protocol.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one generator measured. It holds histograms instead of percentiles, so the results of several generators merge
 * into the report that a single generator would have computed from all their requests.
 *
 * @param serverCpuSeconds 0 if the nodes are remote
 * @param stealCores null if the kernel does not report steal
 * @param windowStealFractions the fraction of its cores that the generator's host withheld in each window
 * @param deviceBytes null if the nodes are remote or on no block device
 * @param scale NaN for what did not finish
 * @param byteSearch null if the nodes are remote
 */
public record RunResult(
        int formatVersion,
        BenchReport.Settings settings,
        List<String> notes,
        Map<String, Long> violationCounts,
        List<String> violationExamples,
        double loadSeconds,
        double startEpochSeconds,
        double serverCpuSeconds,
        double generatorCpuSeconds,
        @Nullable Double stealCores,
        List<Double> windowStealFractions,
        @Nullable Long deviceBytes,
        @Nullable ServerCosts serverCosts,
        WriteStages writeStages,
        PlacementStatistics placements,
        BenchReport.MoveChecks moveChecks,
        BenchReport.Faults faults,
        Map<ScaleFigure, Double> scale,
        BenchReport.@Nullable ByteSearch byteSearch,
        TrafficStatistics traffic) {
    public static final int FORMAT_VERSION = 6;

    /** With more steal, the latencies of a run on one machine are those of its host. */
    private static final double MAX_STEAL_CORES = 0.5;

    private static final double MAX_STARVED_REQUEST_FRACTION = 0.2;

    private static final ObjectMapper MAPPER =
            Json.createMapper().setVisibility(PropertyAccessor.FIELD, Visibility.ANY);

    public RunResult {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException("format_version must be " + FORMAT_VERSION + ", not " + formatVersion);
        }
    }

    public static RunResult decodeResult(byte[] json) throws IOException {
        return MAPPER.readValue(json, RunResult.class);
    }

    public byte[] encodeResult() throws IOException {
        return MAPPER.writeValueAsBytes(this);
    }

    /** Merges the results of a run's generators, which are in the order of their indexes, and judges the run. */
    public static BenchReport createReport(List<RunResult> results, RunLimits limits, LatencyBaseline baseline) {
        List<GeneratorWindows> generatorWindows =
                results.stream().map(GeneratorWindows::new).toList();
        BenchReport.Traffic traffic = TrafficStatistics.mergeStatistics(generatorWindows.stream()
                        .map(GeneratorWindows::getJudgedTraffic)
                        .toList())
                .summarize();
        List<BenchReport.Generator> generators = IntStream.range(0, results.size())
                .mapToObj(index -> generatorWindows.get(index).summarize(index))
                .toList();
        BenchReport.Faults faults =
                mergeFaults(results.stream().map(RunResult::faults).toList());
        PlacementStatistics placements = new PlacementStatistics();
        Map<String, Long> violationCounts = new TreeMap<>();
        List<String> violationExamples = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            RunResult result = results.get(index);
            placements.addAll(result.placements);
            result.violationCounts.forEach((kind, count) -> violationCounts.merge(kind, count, Long::sum));
            String prefix = results.size() == 1 ? "" : "generator " + index + ": ";
            result.violationExamples.forEach(example -> violationExamples.add(prefix + example));
        }
        long violationCount =
                violationCounts.values().stream().mapToLong(Long::longValue).sum();
        BenchReport.Settings settings = results.getFirst().settings;
        BenchReport.Placements placementFigures = placements.summarize();
        BenchReport.ByteSearch byteSearch = mergeByteSearches(results);
        LimitCheck check = new LimitCheck(limits);
        check.checkTraffic(traffic, baseline);
        check.checkPlacements(placementFigures);
        check.checkFaults(faults);
        Map<ScaleFigure, Double> scale = mergeScaleFigures(results, faults.steps(), traffic.windows());
        check.checkScale(scale);
        if (byteSearch != null) {
            check.checkByteSearch(byteSearch, settings.customers());
        }
        Double stealCores = findMaximumOrNull(results, RunResult::stealCores);
        boolean hasHighSteal =
                results.getFirst().isOnOneMachine() && stealCores != null && stealCores > MAX_STEAL_CORES;
        long starvedCount = generators.stream()
                .mapToLong(BenchReport.Generator::starvedOfferedCount)
                .sum();
        boolean isStarved = starvedCount
                > MAX_STARVED_REQUEST_FRACTION * (starvedCount + traffic.total().offeredCount());
        boolean holds = violationCount == 0 && check.meetsLimitsApartFromLatency() && !isStarved;
        boolean hasPassed = holds && check.listFailures().isEmpty();
        List<String> notes = new ArrayList<>(results.stream()
                .flatMap(result -> result.notes.stream())
                .distinct()
                .toList());
        if (traffic.generatorLag().p99Millis() > limits.readP99Millis() / 2) {
            notes.add("The generator sent requests late, so the latencies include its own delay. Give it more cores.");
        }
        if (placementFigures.skippedCount() > 0) {
            notes.add("Some re-homes or moves were skipped, because nearly every customer already had one.");
        }
        // Generators on the machine of a local cluster all measure the same processes.
        double serverCpuSeconds =
                results.stream().mapToDouble(RunResult::serverCpuSeconds).max().orElseThrow();
        return new BenchReport(
                BenchReport.FORMAT_VERSION,
                hasPassed,
                holds,
                violationCount == 0 && (isStarved || (holds && !hasPassed && hasHighSteal)),
                traffic.total().goodputPerSecond(),
                violationCount,
                violationCounts,
                violationExamples,
                check.listFailures(),
                notes,
                settings,
                limits,
                results.stream().mapToDouble(RunResult::loadSeconds).max().orElseThrow(),
                results.getFirst().startEpochSeconds,
                serverCpuSeconds > 0 ? serverCpuSeconds : null,
                serverCpuSeconds > 0 ? traffic.total().answerCount() / serverCpuSeconds : null,
                results.stream().mapToDouble(RunResult::generatorCpuSeconds).sum(),
                stealCores,
                computeDeviceBytesPerWrite(results, traffic),
                results.getFirst().serverCosts,
                results.getFirst().writeStages,
                placementFigures,
                new BenchReport.MoveChecks(
                        results.stream()
                                .mapToLong(result -> result.moveChecks.verifiedReceiptCount())
                                .sum(),
                        results.stream()
                                .mapToLong(result -> result.moveChecks.searchedMoveCount())
                                .sum()),
                faults,
                scale,
                byteSearch,
                generators,
                traffic);
    }

    @JsonIgnore
    boolean isOnOneMachine() {
        return byteSearch != null;
    }

    private static Map<ScaleFigure, Double> mergeScaleFigures(
            List<RunResult> results, List<BenchReport.FaultStep> steps, List<BenchReport.Window> windows) {
        Map<ScaleFigure, Double> figures = new EnumMap<>(ScaleFigure.class);
        results.forEach(result -> result.scale.forEach((figure, value) -> figure.recordWorst(figures, value)));
        double durationSeconds = results.getFirst().settings.durationSeconds();
        for (int index = 0; index < steps.size(); index++) {
            if (steps.get(index).action() == FaultAction.SLOW) {
                double endSeconds =
                        index + 1 < steps.size() ? steps.get(index + 1).atSeconds() : durationSeconds;
                ScaleFigure.LATENCY_RECOVERY_SECONDS.recordWorst(
                        figures,
                        LatencyRecovery.findRecoverySeconds(
                                windows,
                                durationSeconds / windows.size(),
                                steps.get(index).atSeconds(),
                                endSeconds));
            }
        }
        figures.values().removeIf(value -> !Double.isFinite(value));
        return figures;
    }

    /** The payments that probe placement changes are no goodput, but the devices write them too. */
    private static @Nullable Double computeDeviceBytesPerWrite(List<RunResult> results, BenchReport.Traffic traffic) {
        Long deviceBytes = findMaximumOrNull(results, RunResult::deviceBytes);
        long writeCount = traffic.streams().values().stream()
                .mapToLong(BenchReport.Figures::acknowledgedWriteCount)
                .sum();
        return deviceBytes == null || writeCount == 0 ? null : (double) deviceBytes / writeCount;
    }

    private static <T extends Comparable<T>> @Nullable T findMaximumOrNull(
            List<RunResult> results, Function<RunResult, @Nullable T> figure) {
        return results.stream()
                .flatMap(result -> Stream.ofNullable(figure.apply(result)))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    /** Every generator observes the whole cluster, so this takes the worst observation instead of a sum. */
    private static BenchReport.Faults mergeFaults(List<BenchReport.Faults> observations) {
        BenchReport.Faults slowest = observations.stream()
                .max(Comparator.comparingDouble(faults -> faults.catchUps().stream()
                        .mapToDouble(BenchReport.CatchUp::seconds)
                        .max()
                        .orElse(0)))
                .orElseThrow();
        BenchReport.Elections elections = new BenchReport.Elections(
                findMaximum(observations, BenchReport.Elections::electionCount),
                findMaximum(observations, BenchReport.Elections::handoverCount),
                (int) findMaximum(observations, BenchReport.Elections::unreachableShardCount));
        return new BenchReport.Faults(slowest.steps(), slowest.catchUps(), elections);
    }

    private static long findMaximum(
            List<BenchReport.Faults> observations, ToLongFunction<BenchReport.Elections> counter) {
        return observations.stream()
                .map(BenchReport.Faults::withoutFault)
                .mapToLong(counter)
                .max()
                .orElseThrow();
    }

    /** Each generator searches the same files for its own customers. */
    private static BenchReport.@Nullable ByteSearch mergeByteSearches(List<RunResult> results) {
        return results.stream()
                .map(RunResult::byteSearch)
                .filter(Objects::nonNull)
                .reduce((first, next) -> new BenchReport.ByteSearch(
                        first.nodeCount(), first.byteCount(), first.residentsFound() + next.residentsFound()))
                .orElse(null);
    }
}
