package io.domicile.bench.load;

import io.domicile.bench.check.Customer;
import io.domicile.bench.report.PlacementStatistics;
import io.domicile.bench.report.StatisticsCollector;
import io.domicile.bench.report.WindowRecorder;
import io.domicile.bench.workload.RequestStream;
import io.domicile.bench.workload.WeightedSampler;
import io.domicile.bench.workload.Workload;
import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs once per cycle of an event loop. It draws the arrivals and placement changes of some customers, and sends and
 * checks the requests that enter at the clients of its loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The scheduled task reports a failure through completion.
final class Worker {
    /** A closed loop runs after each batch of responses, and otherwise only for its timers. */
    private static final long CLOSED_LOOP_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Requests are dropped once those of this many seconds at the peak rate are outstanding in one jurisdiction. */
    private static final double MAX_BACKLOG_SECONDS = 2.5;

    /** Arrivals are drawn this early, so that one for another worker is there when it is due, even if this one is delayed. */
    private static final long LOOKAHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Those of about a millisecond are drawn together. It is a power of two. */
    private static final long DRAW_INTERVAL_NANOS = 1 << 20;

    /** Lets a worker of an open loop handle responses while it is behind its schedule. */
    private static final int MAX_BATCHES_PER_CYCLE = 16;

    private static final int MIN_OUTSTANDING_LIMIT = 4096;
    private static final double WARMUP_RAMP_FRACTION = 0.75;

    private final EventLoop loop;
    private final int thread;
    private final ArrivalExchange exchange;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final RunClock clock;
    private final RandomGenerator random;
    private final long startNanos;
    private final long endNanos;
    private final TaskQueue tasks;
    private final WindowRecorder recorder;
    private final RequestRunner runner;
    private final PlacementDriver placements;
    private final List<StreamGenerator> streams = new ArrayList<>();
    private final WeightedSampler streamSampler;
    private final List<ArrivalProcess> arrivals = new ArrayList<>();
    private final RequestBatcher batcher;
    private final boolean isOpenLoop;
    private boolean isDrawing = true;
    private int idleLoopCount;
    private boolean isCycleQueued;
    private volatile int unfinishedChangeCount;
    private volatile boolean isStopped;

    /** One worker's customers: a slice per stream, then the slice for placement changes if the workload has any. */
    record Assignment(List<Population.Slice> slices, Population population) {
        static Assignment create(Workload workload, Population population, Predicate<Customer> isOwned) {
            List<Population.Slice> slices = new ArrayList<>();
            for (RequestStream stream : workload.streams()) {
                slices.add(population.createSlice(stream.cohort(), stream.zipf(), isOwned));
            }
            Workload.PlacementRates placement = workload.placement();
            if (placement != null) {
                slices.add(population.createSlice(placement.cohort(), 0, isOwned));
            }
            return new Assignment(slices, population);
        }
    }

    Worker(
            EventLoop loop,
            int thread,
            ArrivalExchange exchange,
            RunContext context,
            Assignment assignment,
            StatisticsCollector collector,
            MoveSampler moveSampler,
            RandomGenerator random) {
        Workload workload = context.workload();
        this.loop = loop;
        this.thread = thread;
        this.exchange = exchange;
        this.random = random;
        clock = context.clock();
        startNanos = -RunClock.toNanos(workload.warmupSeconds());
        endNanos = RunClock.toNanos(workload.durationSeconds());
        isOpenLoop = workload.concurrency() == 0;
        tasks = new TaskQueue(clock, isOpenLoop ? () -> {} : this::queueCycle);
        recorder = collector.createRecorder();
        double totalWeight =
                workload.streams().stream().mapToDouble(RequestStream::weight).sum();
        double share = IntStream.range(0, workload.streams().size())
                        .mapToDouble(index -> workload.streams().get(index).weight()
                                * assignment.slices().get(index).share())
                        .sum()
                / totalWeight;
        double peakRate = workload.rate()
                * share
                * workload.streams().stream()
                        .mapToDouble(RequestStream::getPeakRateFactor)
                        .max()
                        .orElseThrow();
        int outstandingLimit = isOpenLoop
                ? Math.max(MIN_OUTSTANDING_LIMIT, (int) (peakRate * MAX_BACKLOG_SECONDS))
                : Integer.MAX_VALUE;
        runner = new RequestRunner(context, tasks, recorder, outstandingLimit);
        placements = new PlacementDriver(context, tasks, runner, moveSampler, random);
        IntStream.range(0, workload.streams().size())
                .forEach(index -> streams.add(new StreamGenerator(context, index, assignment, runner, random)));
        batcher = new RequestBatcher(thread, exchange, streams, clock, recorder);
        streamSampler = WeightedSampler.create(streams, StreamGenerator::getWeight);
        idleLoopCount = (int) Math.round(workload.concurrency() * share);
        for (StreamGenerator generator : streams) {
            RequestStream stream = generator.getStream();
            int streamIndex = streams.indexOf(generator);
            double peakFactor = stream.getPeakRateFactor();
            addArrivals(
                    workload.rate() * generator.getWeight() / totalWeight * peakFactor,
                    seconds -> stream.getRateFactor(seconds) / peakFactor,
                    scheduledNanos -> batcher.addArrival(streamIndex, scheduledNanos));
        }
        Workload.PlacementRates rates = workload.placement();
        if (rates != null) {
            Population.Slice slice = assignment.slices().getLast();
            addArrivals(rates.rehomesPerSecond() * slice.share(), seconds -> 1, nanos -> placements.startRehome(slice));
            addArrivals(rates.movesPerSecond() * slice.share(), seconds -> 1, nanos -> placements.startMove(slice));
        }
    }

    /** Starts the worker. It runs until every request and placement change has finished, or until {@link #stop}. */
    CompletableFuture<Void> start() {
        loop.execute(this::runPeriodically);
        return completion;
    }

    /** Any thread may call it. */
    void stop() {
        isStopped = true;
    }

    /** Any thread may call it. */
    void setSpinning(boolean spinning) {
        loop.execute(() -> EventLoops.setSpinning(spinning && isOpenLoop && !completion.isDone()));
    }

    /** Returns the number of unfinished re-homes and moves. Any thread may call it. */
    int getUnfinishedChangeCount() {
        return unfinishedChangeCount;
    }

    /** May be called once the worker has finished. */
    PlacementStatistics getPlacementStatistics() {
        return placements.getStatistics();
    }

    private void runPeriodically() {
        runCycle();
        if (!completion.isDone()) {
            // The loop starts a scheduled task only after its next poll of the sockets, whose pace it sets itself.
            loop.schedule(this::runPeriodically, isOpenLoop ? 0 : CLOSED_LOOP_TIMER_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void queueCycle() {
        if (loop.inEventLoop() && !isCycleQueued) {
            isCycleQueued = true;
            loop.execute(() -> {
                isCycleQueued = false;
                runCycle();
            });
        }
    }

    private void runCycle() {
        try {
            if (!completion.isDone() && (isStopped || !processDueWork())) {
                runner.abandonRequests(clock.getNanos());
                placements.abandonChanges();
                recorder.publishWindow();
                EventLoops.setSpinning(false);
                completion.complete(null);
            }
        } catch (RuntimeException | Error e) {
            completion.completeExceptionally(e);
        }
    }

    /** Handles the responses, timers and arrivals that are due, and returns whether any work remains for later. */
    private boolean processDueWork() {
        tasks.runReadyTasks(clock.getNanos());
        long nowNanos = clock.getNanos();
        if (isDrawing) {
            drawArrivals(nowNanos);
        }
        LongConsumer onFinished = isOpenLoop ? _ -> {} : _ -> idleLoopCount++;
        boolean hasMore = true;
        for (int count = 0; hasMore && (count < MAX_BATCHES_PER_CYCLE || !isOpenLoop); count++) {
            hasMore = batcher.startDueRequests(nowNanos, onFinished);
        }
        recorder.publishProgress(nowNanos);
        if (unfinishedChangeCount != placements.getUnfinishedCount()) {
            unfinishedChangeCount = placements.getUnfinishedCount();
        }
        return isDrawing
                || !exchange.isDrained(thread)
                || runner.getOutstandingCount() > 0
                || placements.getUnfinishedCount() > 0;
    }

    private void drawArrivals(long nowNanos) {
        ArrivalProcess.pollArrivals(arrivals, (nowNanos + LOOKAHEAD_NANOS) & -DRAW_INTERVAL_NANOS);
        for (; idleLoopCount > 0 && nowNanos < endNanos; idleLoopCount--) {
            batcher.addArrival(streamSampler.sampleIndex(random.nextDouble()), nowNanos);
        }
        batcher.routeArrivals();
        if (nowNanos >= endNanos && arrivals.stream().allMatch(ArrivalProcess::isFinished)) {
            isDrawing = false;
            exchange.finishDrawing();
        }
    }

    private void addArrivals(double peakRate, DoubleUnaryOperator peakFraction, LongConsumer onArrival) {
        DoubleUnaryOperator rampedFraction = seconds -> peakFraction.applyAsDouble(seconds) * getWarmupFactor(seconds);
        if (peakRate > 0) {
            arrivals.add(new ArrivalProcess(peakRate, rampedFraction, startNanos, endNanos, random, onArrival));
        }
    }

    /** Rises from 0 to 1 early in the warm-up, so that code is compiled before it carries the whole load. */
    private double getWarmupFactor(double seconds) {
        return startNanos == 0 ? 1 : Math.min(1, (1 - seconds * 1e9 / startNanos) / WARMUP_RAMP_FRACTION);
    }
}
