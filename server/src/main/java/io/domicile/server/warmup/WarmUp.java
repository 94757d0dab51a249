package io.domicile.server.warmup;

import io.domicile.core.Shard;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Response;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves synthetic requests on three shards in memory, through takeovers and failbacks. A follower never runs the request
 * path, so the first real requests of a restarted node would otherwise run in the interpreter.
 */
public final class WarmUp implements AutoCloseable {
    /** The log omits what the core reports on this thread. */
    public static final String THREAD_NAME = "warm-up";

    private static final long MAX_DURATION_MILLIS = 40_000;
    /** The warm-up ends after a round in which the compilers worked for less than this. */
    private static final long QUIET_COMPILATION_MILLIS = 1_500;

    private static final int MIN_PROCESSOR_COUNT = 3;
    private static final long MIN_HEAP_BYTES = 1 << 30;
    private static final String NAME = "synthetic";
    private static final int PARTITION_COUNT = 2;
    private static final int MAX_REQUESTS_PER_CYCLE = 48;
    private static final long MIN_PAUSE_NANOS = 200_000;
    private static final long OUTAGE_INTERVAL_MILLIS = 5_000;
    private static final long OUTAGE_MILLIS = 1_000;
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private final List<MemoryNode> nodes = new ArrayList<>();
    private final List<List<RequestView>> batches = new ArrayList<>();
    private final SyntheticTraffic traffic = new SyntheticTraffic(NAME);
    private final long startNanos = System.nanoTime();
    private long nextTickMillis;
    private long cycleCount;

    WarmUp() {
        List<Topology.Region> regions = IntStream.range(0, Topology.REGION_COUNT)
                .mapToObj(id -> new Topology.Region(
                        NAME + "-" + id, List.of(new Topology.Node(id, NAME + "-node-" + id, "", 0, 0, 0))))
                .toList();
        Topology topology =
                new Topology(NAME, PARTITION_COUNT, 1, List.of(new Topology.Jurisdiction(NAME, regions)), List.of());
        for (int id = 0; id < Topology.REGION_COUNT; id++) {
            nodes.add(new MemoryNode(topology, id, nodes));
            batches.add(new ArrayList<>());
        }
    }

    /** Starts a thread that uses half a core, unless the process has no core or memory to spare. */
    public static void startInBackground(Consumer<Boolean> runningListener) {
        Runtime runtime = Runtime.getRuntime();
        if (runtime.availableProcessors() >= MIN_PROCESSOR_COUNT && runtime.maxMemory() >= MIN_HEAP_BYTES) {
            runningListener.accept(true);
            Thread.ofPlatform().name(THREAD_NAME).daemon().start(() -> {
                try {
                    runUntilCompiled();
                } finally {
                    runningListener.accept(false);
                }
            });
        }
    }

    void runCycle() {
        long elapsedMillis = getElapsedMillis();
        boolean isTickDue = elapsedMillis >= nextTickMillis;
        nextTickMillis = isTickDue ? elapsedMillis + Shard.TICK_MILLIS : nextTickMillis;
        nodes.getFirst().setIsolated(elapsedMillis % OUTAGE_INTERVAL_MILLIS >= OUTAGE_INTERVAL_MILLIS - OUTAGE_MILLIS);
        for (long count = cycleCount++ % MAX_REQUESTS_PER_CYCLE; count > 0; count--) {
            traffic.addRequest(batches);
        }
        for (int id = 0; id < nodes.size(); id++) {
            nodes.get(id).runCycle(isTickDue, batches.get(id), traffic);
            batches.get(id).clear();
        }
    }

    int getResultCount(Response.ResultCase kind) {
        return traffic.getResultCount(kind);
    }

    long sumCounter(String name) {
        return nodes.stream()
                .mapToLong(node -> node.getStatus().getCountersOrThrow(name))
                .sum();
    }

    @Override
    public void close() {
        nodes.forEach(MemoryNode::close);
    }

    private static void runUntilCompiled() {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        try (WarmUp warmUp = new WarmUp()) {
            long startCompilationMillis;
            do {
                startCompilationMillis = compilers.getTotalCompilationTime();
                warmUp.runRound();
            } while (warmUp.getElapsedMillis() < MAX_DURATION_MILLIS
                    && compilers.getTotalCompilationTime() - startCompilationMillis >= QUIET_COMPILATION_MILLIS);
            LOG.info(
                    "Warmed up in {} ms, with {} synthetic transactions and {} ms of compilation",
                    warmUp.getElapsedMillis(),
                    warmUp.getResultCount(Response.ResultCase.TRANSACTION),
                    compilers.getTotalCompilationTime());
        } catch (RuntimeException e) {
            LOG.warn("The warm-up failed, so the first requests may be slow", e);
        }
    }

    /** Runs for the time between two outages, and pauses for half of it. */
    private void runRound() {
        for (long endMillis = getElapsedMillis() + OUTAGE_INTERVAL_MILLIS; getElapsedMillis() < endMillis; ) {
            long cycleStartNanos = System.nanoTime();
            runCycle();
            LockSupport.parkNanos(Math.clamp(
                    System.nanoTime() - cycleStartNanos,
                    MIN_PAUSE_NANOS,
                    TimeUnit.MILLISECONDS.toNanos(Shard.TICK_MILLIS)));
        }
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
