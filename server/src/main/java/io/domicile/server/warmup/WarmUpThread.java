package io.domicile.server.warmup;

import io.domicile.protocol.wire.Response;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link WarmUp} on half a core until the compilers are quiet. Real requests take paths that it lacks, so for a
 * while afterwards the process counts as warming up whenever the compilers are busy again.
 */
public final class WarmUpThread {
    /** The log omits what the core reports on this thread. */
    public static final String THREAD_NAME = "warm-up";

    private static final String OPTIMIZING_COMPILER_THREAD_NAME = "C2 CompilerThre";
    private static final long MAX_WARM_UP_MILLIS = 30_000;
    private static final int PROFILING_ROUND_COUNT = 1;
    private static final long MAX_MONITORED_MILLIS = 90_000;
    private static final long MIN_PAUSE_NANOS = 100_000;
    private static final long MAX_PAUSE_NANOS = 1_000_000;
    private static final int MIN_PROCESSOR_COUNT = 2;
    private static final long MIN_HEAP_BYTES = 1 << 30;
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private final CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    private final CompilerMonitor monitor = new CompilerMonitor(compilers::getTotalCompilationTime, 0);
    private final long startNanos = System.nanoTime();

    private WarmUpThread() {}

    /**
     * Starts the warm-up of a process that is about to take its groups back. It waits for {@code startup}, since the first
     * elections and the log's entries need the cores and the compilers more.
     */
    public static void startWarmUp(CompletableFuture<?> startup, Consumer<Boolean> warmingUpListener) {
        if (hasSpareResources()) {
            warmingUpListener.accept(true);
            Thread.ofPlatform().name(THREAD_NAME).daemon().start(() -> {
                try {
                    startup.join();
                    WarmUpThread thread = new WarmUpThread();
                    thread.runUntilCompiled(Integer.MAX_VALUE);
                    thread.monitorCompilers(warmingUpListener);
                } finally {
                    warmingUpListener.accept(false);
                }
            });
        }
    }

    /**
     * Starts a short run in a process that already serves. The compiler omits the branches that have never run, so the
     * first real takeover would otherwise discard the code of the request path, and the first rebuild of a peer would link its
     * code on the loop.
     */
    public static void startProfiling() {
        if (hasSpareResources()) {
            Thread.ofPlatform().name(THREAD_NAME).daemon().start(() -> {
                new WarmUpThread().runUntilCompiled(PROFILING_ROUND_COUNT);
                runRebuild();
            });
        }
    }

    /**
     * Runs a rebuild and the move of a replica in memory, and waits for them. The first steps of a real one would otherwise link and interpret their
     * code, and stop a shard's loop for tens of milliseconds each.
     */
    public static void prepareRebuild() {
        if (hasSpareResources()) {
            CompletableFuture.runAsync(
                            WarmUpThread::runRebuild,
                            Thread.ofPlatform().name(THREAD_NAME).daemon()::start)
                    .join();
        }
    }

    private static void runRebuild() {
        try (WarmUp warmUp = new WarmUp()) {
            warmUp.runRebuild();
            warmUp.runReplicaMove();
        } catch (RuntimeException e) {
            LOG.warn("The warm-up failed, so the first steps of the rebuild may be slow", e);
        }
    }

    private static boolean hasSpareResources() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.availableProcessors() >= MIN_PROCESSOR_COUNT && runtime.maxMemory() >= MIN_HEAP_BYTES;
    }

    private void runUntilCompiled(int maxRoundCount) {
        try (WarmUp warmUp = new WarmUp()) {
            ThreadPriorities.lowerPriorities(Set.of(THREAD_NAME, OPTIMIZING_COMPILER_THREAD_NAME));
            for (long cycleCount = 1; getElapsedMillis() < MAX_WARM_UP_MILLIS; cycleCount++) {
                long cycleStartNanos = System.nanoTime();
                warmUp.runCycle();
                LockSupport.parkNanos(
                        Math.clamp(System.nanoTime() - cycleStartNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS));
                if (cycleCount % WarmUp.CYCLES_PER_ROUND == 0
                        && (cycleCount / WarmUp.CYCLES_PER_ROUND == maxRoundCount
                                || !monitor.checkBusy(getElapsedMillis()))) {
                    break;
                }
            }
            LOG.info(
                    "Warmed up in {} ms, with {} synthetic transactions and {} ms of compilation",
                    getElapsedMillis(),
                    warmUp.getResultCount(Response.ResultCase.TRANSACTION),
                    compilers.getTotalCompilationTime());
        } catch (IOException | RuntimeException e) {
            LOG.warn("The warm-up failed, so the first requests may be slow", e);
        }
    }

    private void monitorCompilers(Consumer<Boolean> warmingUpListener) {
        while (getElapsedMillis() < MAX_MONITORED_MILLIS) {
            warmingUpListener.accept(monitor.checkBusy(getElapsedMillis()));
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CompilerMonitor.SAMPLE_MILLIS));
        }
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
