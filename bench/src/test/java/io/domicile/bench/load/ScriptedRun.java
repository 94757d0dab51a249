package io.domicile.bench.load;

import io.domicile.bench.FaultAction;
import io.domicile.bench.check.Account;
import io.domicile.bench.check.CheckedRequest;
import io.domicile.bench.check.ContentGenerator;
import io.domicile.bench.check.Customer;
import io.domicile.bench.check.FixedResult;
import io.domicile.bench.check.Residence;
import io.domicile.bench.check.Violation;
import io.domicile.bench.check.ViolationLog;
import io.domicile.bench.report.BenchReport;
import io.domicile.bench.report.LatencyBaseline;
import io.domicile.bench.report.RunResult;
import io.domicile.bench.report.StatisticsCollector;
import io.domicile.bench.report.WindowRecorder;
import io.domicile.bench.report.WriteStages;
import io.domicile.bench.workload.RunLimits;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.bench.workload.WeightedSampler;
import io.domicile.bench.workload.Workload;
import io.domicile.bench.workload.WorkloadReader;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.RequestTrace;
import io.domicile.client.ResultListener;
import io.domicile.client.ResultView;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * A run of 300 s with the streams of {@code bank}, in which a test plants each request and fault. The generator's own
 * classes process them on a manual clock, up to the verdict.
 */
final class ScriptedRun {
    static final int READS = 0;
    static final int WRITES = 1;
    static final int MERCHANT_PAYMENTS = 2;
    static final int PROBES = 3;
    static final int CUSTOMER_COUNT = 1000;

    private static final double TIMER_INTERVAL_SECONDS = 0.01;
    private static final double END_SECONDS = 400;

    final ManualClock clock = new ManualClock();
    final ScriptedCluster cluster = new ScriptedCluster(clock);
    final RegionMap regions = new RegionMap(ScriptedCluster.TOPOLOGY);
    RunLimits limits = RunLimits.DEFAULT;
    LatencyBaseline baseline = LatencyBaseline.NONE;
    BenchReport.ByteSearch byteSearch = new BenchReport.ByteSearch(9, 1, CUSTOMER_COUNT);
    double rate = 1000;
    double stealCores;
    List<Double> windowStealFractions = List.of();
    long deviceBytes;

    private final ContentGenerator contents = new ContentGenerator(1);
    private final Workload bank = WorkloadReader.readWorkload("bank");
    private final List<Workload.Fault> faults = new ArrayList<>();
    private final TaskQueue tasks = new TaskQueue(clock, () -> {});
    private RequestRunner runner;
    private PlacementDriver placements;
    private int customerCount;
    private boolean hasPlacementChange;

    /** The outcome of one attempt, which arrives after {@code latencyMillis}: {@code error}, or else {@code trace}. */
    record Reply(double latencyMillis, RequestTrace trace, DomicileException error) {
        static Reply createAnswer(double latencyMillis, String servedRegion, String... redirectRegions) {
            return new Reply(latencyMillis, new RequestTrace(servedRegion, null, 1, 0, List.of(redirectRegions)), null);
        }
    }

    /** A request whose answer is always right. Once its replies are used up, an attempt never completes. */
    final class Request implements CheckedRequest {
        private final boolean isWrite;
        private final Queue<Reply> replies;

        Request(boolean isWrite, List<Reply> replies) {
            this.isWrite = isWrite;
            this.replies = new ArrayDeque<>(replies);
        }

        @Override
        public void sendAttempt(DomicileClient client, ResultListener listener) {
            Reply reply = replies.poll();
            if (reply != null) {
                clock.scheduleAt(clock.getSeconds() + reply.latencyMillis() / 1e3, () -> {
                    if (reply.error() == null) {
                        listener.handleResult(new FixedResult(0, List.of(), false, reply.trace()));
                    } else {
                        listener.handleError(reply.error());
                    }
                    tasks.runReadyTasks(clock.getNanos());
                });
            }
        }

        @Override
        public boolean isWrite() {
            return isWrite;
        }

        @Override
        public Violation checkResult(ResultView result) {
            return null;
        }
    }

    ScriptedRun() throws IOException {}

    Customer createCustomer(String home) {
        int region = regions.findRegion(home);
        Residence residence = new Residence(RegionMap.getJurisdiction(region), region % 3);
        Customer customer =
                new Customer(contents, customerCount++, bank.getCohort("retail"), home.substring(0, 2), residence);
        customer.initializeAccount(1, Account.INITIAL_BALANCE);
        return customer;
    }

    void addFault(double atSeconds, FaultAction action, String target) {
        faults.add(new Workload.Fault(atSeconds, action, target));
    }

    /** Adds {@code count} requests that enter in the customer's home region and are answered there. */
    void addRequests(int count, double atSeconds, int stream, String home, double latencyMillis) {
        Customer customer = createCustomer(home);
        for (int index = 0; index < count; index++) {
            addRequest(atSeconds, stream, customer, home, Reply.createAnswer(latencyMillis, home));
        }
    }

    /** Adds a request, which is a write unless {@code stream} is {@link #READS}. */
    void addRequest(double atSeconds, int stream, Customer customer, String entryRegion, Reply... replies) {
        clock.scheduleAt(atSeconds, () -> {
            if (stream != PROBES) {
                runner.countOffer(customer, stream, clock.getNanos());
            }
            runner.startRequest(
                    new Request(stream != READS, List.of(replies)),
                    new Arrival(clock.getNanos(), stream, customer, regions.findRegion(entryRegion), 0),
                    clock.getNanos(),
                    _ -> {});
        });
    }

    void addDrop(double atSeconds, String home) {
        Customer customer = createCustomer(home);
        clock.scheduleAt(atSeconds, () -> {
            runner.countOffer(customer, READS, clock.getNanos());
            runner.dropRequest(customer, READS, false, clock.getNanos(), clock.getNanos());
        });
    }

    /** Answers each payment that probes a placement change. The answer has no balance, so it is a violation. */
    void setPaymentReply(Reply reply) {
        cluster.paymentHandler = listener -> new Request(true, List.of(reply)).sendAttempt(null, listener);
    }

    void addRehome(double atSeconds, Customer customer) {
        addChange(atSeconds, customer, slice -> placements.startRehome(slice));
    }

    void addMove(double atSeconds, Customer customer) {
        addChange(atSeconds, customer, slice -> placements.startMove(slice));
    }

    BenchReport execute() throws IOException, InterruptedException {
        Workload workload = new Workload(
                1,
                "bank",
                CUSTOMER_COUNT,
                rate,
                0,
                1,
                0,
                20,
                300,
                10,
                bank.cohorts(),
                bank.streams(),
                null,
                faults,
                limits);
        ViolationLog violations = new ViolationLog();
        RunContext context =
                new RunContext(workload, clock, regions, FaultHistory.createEmpty(), cluster, violations, (_, _) -> {});
        StatisticsCollector collector = new StatisticsCollector(workload, regions.getRegionNames());
        WindowRecorder recorder = collector.createRecorder();
        MoveSampler sampler = new MoveSampler(cluster, contents, context, Runnable::run);
        runner = new RequestRunner(context, tasks, recorder, Integer.MAX_VALUE);
        placements = new PlacementDriver(context, tasks, runner, sampler, new SplittableRandom(1));
        for (double seconds = clock.getSeconds(); seconds < END_SECONDS; seconds += TIMER_INTERVAL_SECONDS) {
            clock.scheduleAt(seconds, () -> tasks.runReadyTasks(clock.getNanos()));
        }
        FaultRunner faultRunner = new FaultRunner(cluster, context, _ -> {});
        faultRunner.playTimeline();
        clock.sleepUntil(RunClock.toNanos(END_SECONDS));
        placements.abandonChanges();
        // The cluster does not answer the payments that probe a change, so they are no misses.
        if (!hasPlacementChange) {
            runner.abandonRequests(clock.getNanos());
        }
        recorder.publishWindow();
        Map<ScaleFigure, Double> scaleFigures = new EnumMap<>(ScaleFigure.class);
        faultRunner.recordFigures(scaleFigures);
        RunResult result = new RunResult(
                RunResult.FORMAT_VERSION,
                new BenchReport.Settings("bank", CUSTOMER_COUNT, rate, 0, 20, 300, 1, 1, 1),
                List.of(),
                violations.getCounts(),
                violations.getExamples(),
                1,
                0,
                1,
                1,
                stealCores,
                windowStealFractions,
                deviceBytes,
                null,
                WriteStages.computeStages(List.of()),
                placements.getStatistics(),
                sampler.summarizeChecks(),
                faultRunner.summarizeFaults(),
                scaleFigures,
                byteSearch,
                collector.collectStatistics());
        return RunResult.createReport(List.of(result), limits, baseline);
    }

    private void addChange(double atSeconds, Customer customer, Consumer<Population.Slice> start) {
        hasPlacementChange = true;
        clock.scheduleAt(
                atSeconds, () -> start.accept(new Population.Slice(List.of(customer), new WeightedSampler(1), 1)));
    }
}
