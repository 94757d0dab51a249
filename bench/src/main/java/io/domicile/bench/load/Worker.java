package io.domicile.bench.load;

import io.domicile.bench.report.PlacementStatistics;
import io.domicile.bench.report.StatisticsCollector;
import io.domicile.bench.report.WindowRecorder;
import io.domicile.bench.workload.RequestStream;
import io.domicile.bench.workload.WeightedSampler;
import io.domicile.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One generator thread. It sends all requests of its customers and checks their answers. */
final class Worker implements Runnable {
    private static final long IDLE_PARK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    /** An open loop sends the requests that are due in batches. The wait counts toward their latency. */
    private static final long BATCH_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private static final int MIN_OUTSTANDING_LIMIT = 4096;
    private static final double WARMUP_RAMP_FRACTION = 0.75;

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
    private final boolean isOpenLoop;
    private int idleLoopCount;
    private volatile int unfinishedChangeCount;
    private volatile boolean isStopped;

    /** One worker's customers: a slice per stream, then the slice for placement changes if the workload has any. {@code totalWorkerCount} covers all generators. */
    record Assignment(List<Population.Slice> slices, int totalWorkerCount) {
        static Assignment create(
                Workload workload, Population population, int workerIndex, int workerCount, int generatorCount) {
            List<Population.Slice> slices = new ArrayList<>();
            for (RequestStream stream : workload.streams()) {
                slices.add(population.createSlice(stream.cohort(), stream.zipf(), workerIndex, workerCount));
            }
            Workload.PlacementRates placement = workload.placement();
            if (placement != null) {
                slices.add(population.createSlice(placement.cohort(), 0, workerIndex, workerCount));
            }
            return new Assignment(slices, workerCount * generatorCount);
        }
    }

    Worker(
            RunContext context,
            Assignment assignment,
            StatisticsCollector collector,
            MoveSampler moveSampler,
            RandomGenerator random) {
        Workload workload = context.workload();
        this.random = random;
        clock = context.clock();
        startNanos = -RunClock.toNanos(workload.warmupSeconds());
        endNanos = RunClock.toNanos(workload.durationSeconds());
        isOpenLoop = workload.concurrency() == 0;
        tasks = new TaskQueue(clock);
        recorder = collector.createRecorder();
        // One second of all traffic covers an outage of 2.5 s in a jurisdiction with 40% of the customers.
        int outstandingLimit = workload.concurrency() > 0
                ? Integer.MAX_VALUE
                : Math.max(MIN_OUTSTANDING_LIMIT, (int) (workload.rate() / assignment.totalWorkerCount()));
        runner = new RequestRunner(context, tasks, recorder, outstandingLimit);
        placements = new PlacementDriver(context, tasks, runner, moveSampler, random);
        IntStream.range(0, workload.streams().size())
                .forEach(index -> streams.add(
                        new StreamGenerator(context, index, assignment.slices().get(index), runner, random)));
        streamSampler = WeightedSampler.create(streams, StreamGenerator::getWeight);
        double totalWeight =
                workload.streams().stream().mapToDouble(RequestStream::weight).sum();
        idleLoopCount = (int) Math.round(workload.concurrency() * streamSampler.getTotalWeight() / totalWeight);
        for (StreamGenerator generator : streams) {
            RequestStream stream = generator.getStream();
            double peakFactor = stream.getPeakRateFactor();
            addArrivals(
                    workload.rate() * generator.getWeight() / totalWeight * peakFactor,
                    seconds -> stream.getRateFactor(seconds) / peakFactor,
                    scheduledNanos -> startScheduledRequest(generator, scheduledNanos));
        }
        Workload.PlacementRates rates = workload.placement();
        if (rates != null) {
            Population.Slice slice = assignment.slices().getLast();
            addArrivals(rates.rehomesPerSecond() * slice.share(), seconds -> 1, nanos -> placements.startRehome(slice));
            addArrivals(rates.movesPerSecond() * slice.share(), seconds -> 1, nanos -> placements.startMove(slice));
        }
    }

    /** Runs until every request and placement change has finished, or until {@link #stop}. */
    @Override
    public void run() {
        while (!isStopped) {
            long nowNanos = clock.getNanos();
            boolean isBusy = tasks.runReadyTasks(nowNanos);
            isBusy |= ArrivalProcess.pollArrivals(arrivals, nowNanos);
            boolean hasArrivals = nowNanos < endNanos || !arrivals.stream().allMatch(ArrivalProcess::isFinished);
            for (; idleLoopCount > 0 && nowNanos < endNanos; idleLoopCount--) {
                long sendNanos = clock.getNanos();
                streams.get(streamSampler.sampleIndex(random.nextDouble()))
                        .startRequest(sendNanos, sendNanos, latencyNanos -> idleLoopCount++);
            }
            recorder.publishProgress(nowNanos);
            if (unfinishedChangeCount != placements.getUnfinishedCount()) {
                unfinishedChangeCount = placements.getUnfinishedCount();
            }
            if (!hasArrivals && runner.getOutstandingCount() == 0 && placements.getUnfinishedCount() == 0) {
                break;
            }
            if (isOpenLoop) {
                LockSupport.parkNanos(nowNanos + BATCH_INTERVAL_NANOS - clock.getNanos());
            } else if (!isBusy) {
                LockSupport.parkNanos(IDLE_PARK_NANOS);
            }
        }
        runner.abandonRequests(clock.getNanos());
        placements.abandonChanges();
        recorder.publishWindow();
    }

    /** Any thread may call it. */
    void stop() {
        isStopped = true;
    }

    /** Returns the number of unfinished re-homes and moves. Any thread may call it. */
    int getUnfinishedChangeCount() {
        return unfinishedChangeCount;
    }

    /** May be called once {@link #run} has returned. */
    PlacementStatistics getPlacementStatistics() {
        return placements.getStatistics();
    }

    private void addArrivals(double peakRate, DoubleUnaryOperator peakFraction, LongConsumer onArrival) {
        DoubleUnaryOperator rampedFraction = seconds -> peakFraction.applyAsDouble(seconds) * getWarmupFactor(seconds);
        if (peakRate > 0) {
            arrivals.add(new ArrivalProcess(peakRate, rampedFraction, startNanos, endNanos, random, onArrival));
        }
    }

    /** Rises from 0 to 1 early in the warm-up, so that code is compiled before it carries the whole load. */
    private double getWarmupFactor(double seconds) {
        return seconds >= 0 ? 1 : Math.min(1, (1 - seconds * 1e9 / startNanos) / WARMUP_RAMP_FRACTION);
    }

    private void startScheduledRequest(StreamGenerator generator, long scheduledNanos) {
        long nowNanos = clock.getNanos();
        recorder.recordLag(nowNanos, nowNanos - scheduledNanos);
        generator.startRequest(scheduledNanos, nowNanos, latencyNanos -> {});
    }
}
