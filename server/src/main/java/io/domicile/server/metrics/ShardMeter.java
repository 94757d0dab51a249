package io.domicile.server.metrics;

import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.ShardStatusOrBuilder;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/** Divides the CPU time of a shard's thread between reads, writes and the fixed work of a cycle. */
public final class ShardMeter {
    /** The inclusive upper bounds of the buckets of commits and steps. The last one also counts longer durations. */
    static final long[] BUCKET_BOUNDS_MICROS = {
        100,
        200,
        300,
        400,
        500,
        750,
        1_000,
        1_500,
        2_000,
        3_000,
        5_000,
        7_500,
        10_000,
        20_000,
        50_000,
        100_000,
        1_000_000,
        60_000_000
    };
    /** Reading a thread's CPU time is a system call, so only one of this many cycles is timed. */
    static final int SAMPLE_INTERVAL = 7;

    private final LongSupplier cpuClock;
    private final StepTimer stepTimer;
    private final UtilizationMeter utilization;
    private final WriteStageTimer writeStageTimer = new WriteStageTimer();
    private final AtomicLongArray commitCounts = new AtomicLongArray(BUCKET_BOUNDS_MICROS.length);
    private long spinNanos;
    private long totalCpuNanos;
    private long cycleCount;
    private long phaseStartCpuNanos;
    private long requestCpuNanos;
    private long requestElapsedNanos;
    private long previousWriteElapsedNanos;
    private long readCpuNanos;
    private long writeCpuNanos;

    ShardMeter() {
        this(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    }

    ShardMeter(LongSupplier cpuClock) {
        this.cpuClock = cpuClock;
        stepTimer = new StepTimer(cpuClock);
        utilization = new UtilizationMeter(cpuClock, ProcessMeter::readCoreWaitNanosOfCurrentThread, System.nanoTime());
    }

    public StepTimer getStepTimer() {
        return stepTimer;
    }

    public WriteStageTimer getWriteStageTimer() {
        return writeStageTimer;
    }

    public void beginPhase() {
        measurePhase();
    }

    /** Ends a phase that ran client requests for {@code elapsedNanos}, and begins the next. */
    public void endRequests(long elapsedNanos) {
        requestCpuNanos += measurePhase();
        requestElapsedNanos += elapsedNanos;
    }

    /** Ends a phase that received peer frames or flushed the shard. */
    public void endReplication() {
        writeCpuNanos += measurePhase();
    }

    public void endCycle() {
        cycleCount++;
    }

    /** Sets the total time of spinning, which is no part of any cost. */
    public void setSpinNanos(long spinNanos) {
        this.spinNanos = spinNanos;
    }

    /** Adds time that elapsed in the shard's own code. */
    public void recordWork(long elapsedNanos) {
        utilization.recordWork(elapsedNanos);
    }

    /** Returns the percentage of the shard's capacity that its load has recently taken. */
    public int sampleUtilization(long nowNanos) {
        return utilization.samplePercent(nowNanos);
    }

    /** The only method that another thread than the shard's may call. */
    public void recordCommit(long durationNanos) {
        commitCounts.incrementAndGet(findBucket(durationNanos));
    }

    static int findBucket(long durationNanos) {
        long micros = TimeUnit.NANOSECONDS.toMicros(durationNanos);
        int index = 0;
        while (index < BUCKET_BOUNDS_MICROS.length - 1 && micros > BUCKET_BOUNDS_MICROS[index]) {
            index++;
        }
        return index;
    }

    ShardCosts computeCosts(ShardStatusOrBuilder status) {
        long writeElapsedNanos = status.getCountersOrDefault("write_execution_nanos", 0);
        double writeShare = Math.min(
                1, (double) (writeElapsedNanos - previousWriteElapsedNanos) / Math.max(1, requestElapsedNanos));
        long writeNanos = Math.round((double) requestCpuNanos * writeShare);
        writeCpuNanos += writeNanos;
        readCpuNanos += requestCpuNanos - writeNanos;
        previousWriteElapsedNanos = writeElapsedNanos;
        requestCpuNanos = 0;
        requestElapsedNanos = 0;
        long writeCount = status.getCountersOrDefault("writes_executed", 0);
        // The spin time includes preemptions, so the difference alone could decrease.
        totalCpuNanos = Math.max(totalCpuNanos, cpuClock.getAsLong() - spinNanos);
        ShardCosts.Builder costs = ShardCosts.newBuilder()
                .setReadCount(Math.max(0, status.getCountersOrDefault("requests", 0) - writeCount))
                .setWriteCount(writeCount)
                .setCycleCount(cycleCount)
                .setReadCpuNanos(readCpuNanos)
                .setWriteCpuNanos(writeCpuNanos)
                .setTotalCpuNanos(totalCpuNanos)
                .setCoreWaitNanos(ProcessMeter.readCoreWaitNanosOfCurrentThread());
        for (int index = 0; index < BUCKET_BOUNDS_MICROS.length; index++) {
            costs.addCommitBoundsMicros(BUCKET_BOUNDS_MICROS[index]).addCommitCounts(commitCounts.get(index));
        }
        stepTimer.addHistograms(costs);
        writeStageTimer.addHistograms(costs);
        return costs.build();
    }

    private long measurePhase() {
        if (cycleCount % SAMPLE_INTERVAL != 0) {
            return 0;
        }
        long startNanos = phaseStartCpuNanos;
        phaseStartCpuNanos = cpuClock.getAsLong();
        return (phaseStartCpuNanos - startNanos) * SAMPLE_INTERVAL;
    }
}
