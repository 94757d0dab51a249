package io.domicile.bench.load;

/**
 * The times in which the injected faults change the pass rules. {@link FaultRunner} writes them, and the workers read them.
 *
 * @param regionLosses the first seconds after each loss, in which the latency limits do not apply
 * @param missingHolders from a loss until every node of the jurisdiction has caught up
 * @param possibleQuorumLosses nodes of two regions may be stopped, the time of the injections included; requests are exempt
 * @param certainQuorumLosses all nodes of two regions are stopped, the time of the injections excluded; no write may succeed
 */
record FaultHistory(
        IntervalLog regionLosses,
        IntervalLog missingHolders,
        IntervalLog possibleQuorumLosses,
        IntervalLog certainQuorumLosses) {
    static FaultHistory createEmpty() {
        return new FaultHistory(new IntervalLog(), new IntervalLog(), new IntervalLog(), new IntervalLog());
    }
}
