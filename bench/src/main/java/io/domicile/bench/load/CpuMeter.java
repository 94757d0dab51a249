package io.domicile.bench.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums the CPU time that processes use after the first sample. A process that ends loses its time since the last. */
final class CpuMeter {
    private final Map<Long, Duration> latestTimes = new HashMap<>();
    private Duration totalTime = Duration.ZERO;
    private boolean hasBaseline;

    void sampleProcesses(List<Long> pids) {
        for (long pid : pids) {
            ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .ifPresent(time -> {
                        Duration previous = latestTimes.put(pid, time);
                        if (hasBaseline) {
                            totalTime = totalTime.plus(previous == null ? time : time.minus(previous));
                        }
                    });
        }
        hasBaseline = true;
    }

    double getSeconds() {
        return totalTime.toNanos() / 1e9;
    }
}
