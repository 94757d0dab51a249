package io.domicile.server.metrics;

import io.domicile.protocol.wire.ShardCosts;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the steps of a shard's loop by wall and CPU time, and logs slow ones. Only the shard's thread calls it. */
public final class StepTimer {
    /**
     * Reading the CPU clock is a system call, so readings are at least this far apart. A step's CPU time can therefore
     * include this much of earlier steps, but never exceeds its wall time.
     */
    static final long CPU_SAMPLE_INTERVAL_NANOS = 500_000;

    static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long SLOW_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long SLOW_WALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final Logger LOG = LoggerFactory.getLogger(StepTimer.class);

    private record Step(String name, long wallNanos, long cpuNanos) {
        String describeStep() {
            return name + " (" + TimeUnit.NANOSECONDS.toMillis(wallNanos) + " ms, CPU "
                    + TimeUnit.NANOSECONDS.toMillis(cpuNanos) + " ms)";
        }
    }

    private final LongSupplier wallClock;
    private final LongSupplier cpuClock;
    private final Consumer<String> logger;
    private final long[] wallCounts = new long[ShardMeter.BUCKET_BOUNDS_MICROS.length];
    private final long[] cpuCounts = new long[ShardMeter.BUCKET_BOUNDS_MICROS.length];
    private final String[] lastNamesByCpuBucket = new String[ShardMeter.BUCKET_BOUNDS_MICROS.length];
    private long startNanos;
    private long sampleWallNanos;
    private long sampleCpuNanos = Long.MAX_VALUE;
    private long nextLogNanos;

    // The slow steps since the last log line.
    private int slowCount;
    private @Nullable Step longestByWall;
    private @Nullable Step longestByCpu;

    StepTimer(LongSupplier cpuClock) {
        this(System::nanoTime, cpuClock, LOG::info);
    }

    StepTimer(LongSupplier wallClock, LongSupplier cpuClock, Consumer<String> logger) {
        this.wallClock = wallClock;
        this.cpuClock = cpuClock;
        this.logger = logger;
        Arrays.fill(lastNamesByCpuBucket, "");
        startNanos = wallClock.getAsLong();
        sampleWallNanos = startNanos - CPU_SAMPLE_INTERVAL_NANOS;
        nextLogNanos = startNanos;
    }

    /** Begins a step or a poll after the loop has waited or served its sockets. Only much CPU time makes a step of that. */
    public void beginStep() {
        long cpuNanos = measureCpuNanos(wallClock.getAsLong());
        if (cpuNanos > 2 * CPU_SAMPLE_INTERVAL_NANOS) {
            recordStep("sockets", cpuNanos, cpuNanos);
        }
    }

    /** Ends a step, begins the next, and returns the wall time of the former. */
    public long endStep(String name) {
        long nowNanos = wallClock.getAsLong();
        long wallNanos = nowNanos - startNanos;
        recordStep(name, wallNanos, measureCpuNanos(nowNanos));
        return wallNanos;
    }

    void addHistograms(ShardCosts.Builder costs) {
        for (int index = 0; index < wallCounts.length; index++) {
            costs.addStepBoundsMicros(ShardMeter.BUCKET_BOUNDS_MICROS[index])
                    .addStepCounts(wallCounts[index])
                    .addStepCpuCounts(cpuCounts[index])
                    .addLastStepNames(lastNamesByCpuBucket[index]);
        }
    }

    /** Returns an upper bound of the CPU time since the previous call, or 0 at the first, which follows the replay. */
    private long measureCpuNanos(long nowNanos) {
        long wallNanos = nowNanos - startNanos;
        startNanos = nowNanos;
        if (nowNanos - sampleWallNanos < CPU_SAMPLE_INTERVAL_NANOS) {
            return wallNanos;
        }
        long previousCpuNanos = sampleCpuNanos;
        sampleCpuNanos = cpuClock.getAsLong();
        sampleWallNanos = nowNanos;
        return Math.clamp(sampleCpuNanos - previousCpuNanos, 0, wallNanos);
    }

    private void recordStep(String name, long wallNanos, long cpuNanos) {
        wallCounts[ShardMeter.findBucket(wallNanos)]++;
        int cpuBucket = ShardMeter.findBucket(cpuNanos);
        cpuCounts[cpuBucket]++;
        lastNamesByCpuBucket[cpuBucket] = name;
        if (cpuNanos >= SLOW_CPU_NANOS || wallNanos >= SLOW_WALL_NANOS) {
            Step step = new Step(name, wallNanos, cpuNanos);
            slowCount++;
            longestByWall = longestByWall == null || wallNanos > longestByWall.wallNanos ? step : longestByWall;
            longestByCpu = longestByCpu == null || cpuNanos > longestByCpu.cpuNanos ? step : longestByCpu;
        }
        if (longestByWall != null && longestByCpu != null && startNanos - nextLogNanos >= 0) {
            logger.accept("Slow steps of the loop: " + slowCount + "; longest: " + longestByWall.describeStep()
                    + "; most CPU time: " + longestByCpu.describeStep());
            nextLogNanos = startNanos + LOG_INTERVAL_NANOS;
            slowCount = 0;
            longestByWall = null;
            longestByCpu = null;
        }
    }
}
