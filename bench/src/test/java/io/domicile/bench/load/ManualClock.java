package io.domicile.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** A clock that advances only when it sleeps, and meanwhile runs the actions that are due. */
final class ManualClock implements RunClock {
    private final TreeMap<Long, List<Runnable>> actions = new TreeMap<>();
    private long nowNanos = RunClock.toNanos(-20);

    void scheduleAt(double seconds, Runnable action) {
        actions.computeIfAbsent(Math.round(seconds * 1e9), _ -> new ArrayList<>())
                .add(action);
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    double getSeconds() {
        return nowNanos / 1e9;
    }

    @Override
    public void sleepUntil(long nanos) {
        while (!actions.isEmpty() && actions.firstKey() <= nanos) {
            nowNanos = Math.max(nowNanos, actions.firstKey());
            actions.pollFirstEntry().getValue().forEach(Runnable::run);
        }
        nowNanos = Math.max(nowNanos, nanos);
    }
}
