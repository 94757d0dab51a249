package io.domicile.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Separates the windows in which the host of a generator on its own machine starved it. Their requests measure that host
 * and not the cluster, so no limit judges them.
 */
final class GeneratorWindows {
    /** A window is starved if the host withheld more than this fraction of its cores. */
    private static final double MAX_STEAL_FRACTION = 0.25;

    private final RunResult result;
    private final List<Integer> starvedWindows;

    GeneratorWindows(RunResult result) {
        this.result = result;
        // The backlog of a starved window is answered in the next one.
        starvedWindows = IntStream.range(0, result.traffic().windows().size())
                .filter(window -> hasHighSteal(window) || hasHighSteal(window - 1))
                .boxed()
                .toList();
    }

    /** Returns the generator's statistics, with empty windows in place of the starved ones. */
    TrafficStatistics getJudgedTraffic() {
        return selectWindows(false);
    }

    BenchReport.Generator summarize(int index) {
        BenchReport.Traffic judged = getJudgedTraffic().summarize();
        BenchReport.Figures starved = selectWindows(true).summarize().total();
        return new BenchReport.Generator(
                index,
                result.loadSeconds(),
                result.generatorCpuSeconds(),
                result.stealCores(),
                judged.generatorLag(),
                judged.total().offeredCount(),
                judged.total().missCount(),
                judged.total().readOverFloor(),
                starvedWindows,
                starved.offeredCount(),
                starved.missCount());
    }

    private boolean hasHighSteal(int window) {
        List<Double> fractions = result.windowStealFractions();
        return !result.isOnOneMachine()
                && window >= 0
                && window < fractions.size()
                && fractions.get(window) > MAX_STEAL_FRACTION;
    }

    private TrafficStatistics selectWindows(boolean isStarved) {
        TrafficStatistics traffic = result.traffic();
        List<WindowStatistics> windows = new ArrayList<>();
        for (WindowStatistics window : traffic.windows()) {
            windows.add(starvedWindows.contains(windows.size()) == isStarved ? window : WindowStatistics.createEmpty());
        }
        return new TrafficStatistics(
                traffic.streamNames(), traffic.regionNames(), traffic.endNanos(), windows, traffic.retryCounts());
    }
}
