package io.domicile.bench.load;

import io.domicile.bench.check.CheckedRequest;
import io.domicile.bench.check.Customer;
import io.domicile.bench.check.Residence;
import io.domicile.bench.check.TransferRequest;
import io.domicile.bench.check.Violation;
import io.domicile.bench.report.RequestPath;
import io.domicile.bench.report.RequestStatistics;
import io.domicile.bench.report.WindowRecorder;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.RequestTrace;
import io.domicile.client.ResultListener;
import io.domicile.client.ResultView;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs one worker's requests as an application would: it retries, follows hints, and records each outcome. */
final class RequestRunner {
    /** A request that has no final answer this long after its scheduled time is a miss. */
    static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long FIRST_OVERLOAD_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);
    private static final int MAX_BACKOFF_DOUBLINGS = 4;

    /** The longest chain of hints outside a cutover: a third jurisdiction, the issuer, and a former residence. */
    private static final int MAX_IMMEDIATE_HOPS = 3;

    private final RunContext context;
    private final RegionMap regions;
    private final FaultHistory faults;
    private final TaskQueue tasks;
    private final WindowRecorder recorder;
    private final int maxOutstandingPerJurisdiction;
    private final int[] outstandingCounts;
    private int totalOutstandingCount;

    /** The one that finished last is still in the CPU cache. */
    private final ArrayDeque<Execution> freeExecutions = new ArrayDeque<>();

    private final long readLimitNanos;
    private final long writeLimitNanos;

    /** The outstanding requests by stream and home region: reads at index 0, and writes at index 1. */
    private final int[][][] outstandingCells;

    RequestRunner(RunContext context, TaskQueue tasks, WindowRecorder recorder, int maxOutstandingPerJurisdiction) {
        this.context = context;
        this.tasks = tasks;
        this.recorder = recorder;
        this.maxOutstandingPerJurisdiction = maxOutstandingPerJurisdiction;
        regions = context.regions();
        faults = context.faults();
        readLimitNanos = RunClock.toNanos(context.workload().limits().readP99Millis() / 1e3);
        writeLimitNanos = RunClock.toNanos(context.workload().limits().writeP99Millis() / 1e3);
        outstandingCells = new int[context.workload().streams().size() + 1]
                [regions.getRegionNames().size()][2];
        outstandingCounts = new int[regions.getJurisdictionNames().size()];
    }

    int getOutstandingCount() {
        return totalOutstandingCount;
    }

    /** The limit is per jurisdiction, so that an outage in one does not drop the requests of another. */
    boolean hasCapacity(Customer customer) {
        return outstandingCounts[customer.getResidence().getJurisdiction()] < maxOutstandingPerJurisdiction;
    }

    /** Counts a request of the workload toward the offered load, whatever becomes of it. */
    void countOffer(Customer customer, int stream, long scheduledNanos) {
        recorder.countOffer(scheduledNanos, stream, getHomeRegion(customer));
    }

    /** Records a request that was due but is not sent, as a miss. */
    void dropRequest(Customer customer, int stream, boolean isWrite, long scheduledNanos, long nowNanos) {
        RequestStatistics statistics = recorder.getStatistics(nowNanos, stream, getHomeRegion(customer));
        long jurisdictionMask = 1L << customer.getResidence().getJurisdiction();
        if (faults.possibleQuorumLosses().overlapsSpan(jurisdictionMask, scheduledNanos, nowNanos)) {
            statistics.countExemption();
        } else {
            statistics.recordDrop(isWrite, REQUEST_TIMEOUT_NANOS);
        }
    }

    /** Records the requests that are still outstanding when the worker stops, as misses. */
    void abandonRequests(long nowNanos) {
        for (int stream = 0; stream < outstandingCells.length; stream++) {
            for (int region = 0; region < outstandingCells[stream].length; region++) {
                int[] counts = outstandingCells[stream][region];
                for (int index = 0; index < counts[0] + counts[1]; index++) {
                    recorder.getStatistics(nowNanos, stream, region)
                            .recordMiss(index >= counts[0], REQUEST_TIMEOUT_NANOS);
                }
            }
        }
    }

    /** Starts a request from {@code entryRegion}. {@code onFinished} receives its latency in nanoseconds. */
    void startRequest(CheckedRequest request, Arrival arrival, long nowNanos, LongConsumer onFinished) {
        Execution execution = freeExecutions.isEmpty() ? new Execution() : freeExecutions.pop();
        execution.beginRequest(request, arrival, nowNanos, onFinished);
        execution.addOutstanding(1);
        execution.sendAttempt();
    }

    static int getHomeRegion(Customer customer) {
        return RegionMap.getRegion(
                customer.getResidence().getJurisdiction(),
                customer.getResidence().getHome());
    }

    /** One request at a time. The client's thread checks a result, and the worker's does everything else. */
    // beginRequest sets the fields, and the customer stays the same until the request has finished.
    @SuppressWarnings({"NullAway.Init", "SynchronizeOnNonFinalField"})
    private final class Execution implements ResultListener, Runnable {
        private CheckedRequest request;
        private Customer customer;
        private Residence residence;
        private boolean isWrite;
        private boolean isSentLate;
        private int stream;
        private int homeRegion;
        private long scheduledNanos;
        private LongConsumer onFinished;
        private int changeStamp;
        private int clientSelector;
        private int clientRegion;
        private long servingMask;

        /** The customer's jurisdiction at the start, and those of all attempts. */
        private long jurisdictionMask;

        private long refusalNanos;
        private int retryCount;
        private int hopCount;

        // The outcome of the last attempt.
        private long outcomeNanos;
        private @Nullable DomicileException failure;
        private RequestTrace resultTrace;
        private int resultJurisdiction;

        void beginRequest(CheckedRequest request, Arrival arrival, long nowNanos, LongConsumer onFinished) {
            this.request = request;
            customer = arrival.customer();
            stream = arrival.stream();
            scheduledNanos = arrival.scheduledNanos();
            isWrite = request.isWrite();
            isSentLate = nowNanos - scheduledNanos > RequestPath.MAX_LAG_NANOS;
            refusalNanos = 0;
            retryCount = 0;
            hopCount = 0;
            this.onFinished = onFinished;
            residence = customer.getResidence();
            // In this order, a home that is outdated comes with a stamp that is outdated too.
            changeStamp = residence.getChangeStamp();
            homeRegion = getHomeRegion(customer);
            clientRegion = arrival.entryRegion();
            clientSelector = arrival.clientSelector();
            jurisdictionMask = 1L << residence.getJurisdiction();
        }

        void addOutstanding(int delta) {
            outstandingCounts[RegionMap.getJurisdiction(homeRegion)] += delta;
            outstandingCells[stream][homeRegion][isWrite ? 1 : 0] += delta;
            totalOutstandingCount += delta;
        }

        void sendAttempt() {
            clientRegion = regions.findLiveRegion(clientRegion);
            servingMask = residence.getServingMask();
            jurisdictionMask |= 1L << RegionMap.getJurisdiction(clientRegion);
            context.clients().sendAttempt(clientRegion, clientSelector, request, this);
        }

        @Override
        public void handleResult(ResultView result) {
            outcomeNanos = context.clock().getNanos();
            try {
                synchronized (customer) {
                    addResult(request.checkResult(result));
                }
                if (request.isWrite()) {
                    context.writeListener().accept(customer, result.getVersion());
                }
                failure = null;
                resultTrace = result.getTrace();
                resultJurisdiction = regions.getJurisdictionNames().indexOf(result.getJurisdiction());
                tasks.addResponse(this);
            } catch (RuntimeException e) {
                // The client would only log it.
                tasks.addResponse(() -> {
                    throw e;
                });
            }
        }

        @Override
        public void handleError(DomicileException error) {
            outcomeNanos = context.clock().getNanos();
            failure = error;
            tasks.addResponse(this);
        }

        @Override
        public void run() {
            if (failure != null) {
                handleFailure(failure, outcomeNanos);
                return;
            }
            if (isWrite) {
                checkAcknowledgement(resultJurisdiction, outcomeNanos);
            }
            finishServed(resultJurisdiction, resultTrace, outcomeNanos);
        }

        private void handleFailure(DomicileException error, long receivedNanos) {
            ErrorCode code = error.getCode();
            if (code == ErrorCode.CONDITION_FAILED) {
                synchronized (customer) {
                    addResult(request.checkFailedCondition(
                            error.getOperationIndex().orElse(-1)));
                }
                finishServed(RegionMap.getJurisdiction(clientRegion), error.getTrace(), receivedNanos);
                return;
            }
            if (code == ErrorCode.OUTCOME_UNKNOWN) {
                synchronized (customer) {
                    request.noteUnknownOutcome();
                }
            } else if (code == ErrorCode.WRONG_JURISDICTION) {
                followHint(error);
            } else if (code == ErrorCode.UNAVAILABLE
                    && (hopCount > 0 || error.getHintJurisdiction().isPresent())) {
                leaveUnavailableJurisdiction(error);
            } else if (!code.isRetryable()) {
                addResult(new Violation(Violation.Kind.UNEXPECTED_ERROR, String.valueOf(error.getMessage())));
                finishRejected(receivedNanos);
                return;
            }
            if (isLate(receivedNanos)) {
                finishRejected(receivedNanos);
            } else if (code == ErrorCode.WRONG_JURISDICTION && hopCount++ < MAX_IMMEDIATE_HOPS) {
                sendAttempt();
            } else {
                recorder.countRetry(receivedNanos, code.getCodeName());
                long backoffNanos = code == ErrorCode.OVERLOADED
                        ? FIRST_OVERLOAD_BACKOFF_NANOS << Math.min(retryCount++, MAX_BACKOFF_DOUBLINGS / 2)
                        : FIRST_BACKOFF_NANOS << Math.min(retryCount++, MAX_BACKOFF_DOUBLINGS);
                tasks.scheduleTask(
                        ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos), this::sendAttempt);
            }
        }

        /** The hop between two application tiers is not emulated, so it adds to neither the latency nor the floor. */
        private void followHint(DomicileException error) {
            addResult(residence.checkRefused(servingMask, RegionMap.getJurisdiction(clientRegion)));
            if (hopCount == 0) {
                refusalNanos = regions.computeRefusalNanos(clientRegion, error.getTrace());
            }
            enterHintedJurisdiction(error, customer.getIssuer());
        }

        /** The hint proves nothing, so it is not checked. Without one, an old hint may have led to this jurisdiction. */
        private void leaveUnavailableJurisdiction(DomicileException error) {
            int next = (RegionMap.getJurisdiction(clientRegion) + 1)
                    % regions.getJurisdictionNames().size();
            enterHintedJurisdiction(error, next);
        }

        private void enterHintedJurisdiction(DomicileException error, int defaultJurisdiction) {
            int hint = error.getHintJurisdiction()
                    .map(regions.getJurisdictionNames()::indexOf)
                    .filter(index -> index >= 0)
                    .orElse(defaultJurisdiction);
            clientRegion = RegionMap.getRegion(hint, residence.getHomeIn(hint));
        }

        private void checkAcknowledgement(int jurisdiction, long receivedNanos) {
            if (faults.certainQuorumLosses().containsSpan(jurisdiction, scheduledNanos, receivedNanos)) {
                addResult(new Violation(
                        Violation.Kind.WRITE_WITHOUT_QUORUM,
                        "jurisdiction number " + jurisdiction + " acknowledged a write with two regions stopped"));
            }
            if (isGoodput(receivedNanos)) {
                getStatistics(receivedNanos).countAcknowledgedWrite();
            }
        }

        private void finishServed(int jurisdiction, RequestTrace trace, long receivedNanos) {
            addResult(residence.checkServed(servingMask, jurisdiction));
            if (isLate(receivedNanos)) {
                finishMissed(receivedNanos);
                return;
            }
            long latencyNanos = receivedNanos - scheduledNanos;
            RequestStatistics statistics = getStatistics(receivedNanos);
            statistics.recordAnswer(isWrite, latencyNanos, isGoodput(receivedNanos));
            if (overlapsQuorumLoss(receivedNanos)) {
                if (!isGoodput(receivedNanos)) {
                    statistics.countExemption();
                }
            } else if (!residence.hasChangedSince(changeStamp)
                    && !faults.regionLosses().overlapsSpan(jurisdictionMask, scheduledNanos, receivedNanos)) {
                long floorNanos = regions.computeFloorNanos(clientRegion, homeRegion, trace, isWrite);
                if (request instanceof TransferRequest transfer && transfer.getPayeeTrace() != null) {
                    floorNanos += regions.computeFloorNanos(
                            clientRegion, getHomeRegion(transfer.getPayee()), transfer.getPayeeTrace(), true);
                }
                long excessNanos = latencyNanos - refusalNanos - floorNanos;
                statistics.recordExcess(isWrite, excessNanos);
                statistics.countPath(
                        isWrite, classifyPath(trace), excessNanos > (isWrite ? writeLimitNanos : readLimitNanos));
            }
            finishRequest(statistics, receivedNanos);
        }

        private RequestPath classifyPath(RequestTrace trace) {
            if (hopCount > 0) {
                return RequestPath.ABROAD;
            }
            if (!trace.redirectRegions().isEmpty()) {
                return RequestPath.REDIRECTED;
            }
            if (retryCount + trace.attemptCount() > 1) {
                return RequestPath.RETRIED;
            }
            if (trace.probeCount() > 0) {
                return RequestPath.PROBED;
            }
            if (isSentLate) {
                return RequestPath.SENT_LATE;
            }
            return clientRegion == homeRegion ? RequestPath.LOCAL : RequestPath.REMOTE;
        }

        private void finishRejected(long receivedNanos) {
            synchronized (customer) {
                addResult(request.reject());
            }
            finishMissed(receivedNanos);
        }

        private void finishMissed(long receivedNanos) {
            RequestStatistics statistics = getStatistics(receivedNanos);
            if (overlapsQuorumLoss(receivedNanos)) {
                statistics.countExemption();
            } else {
                statistics.recordMiss(isWrite, REQUEST_TIMEOUT_NANOS);
            }
            finishRequest(statistics, receivedNanos);
        }

        private void finishRequest(RequestStatistics statistics, long receivedNanos) {
            // An attempt that starts shortly before the timeout can outlast it, but the application has stopped
            // waiting.
            long waitNanos = Math.min(
                    REQUEST_TIMEOUT_NANOS,
                    faults.possibleQuorumLosses().findLongestGapNanos(jurisdictionMask, scheduledNanos, receivedNanos));
            if (isWrite) {
                statistics.recordWriteWait(residence.hasMovedSince(changeStamp), waitNanos);
            } else {
                statistics.recordReadWait(waitNanos);
            }
            addOutstanding(-1);
            onFinished.accept(receivedNanos - scheduledNanos);
            freeExecutions.push(this);
        }

        private boolean isLate(long receivedNanos) {
            return receivedNanos - scheduledNanos >= REQUEST_TIMEOUT_NANOS;
        }

        private boolean isGoodput(long receivedNanos) {
            return !isLate(receivedNanos) && recorder.isInOnePhase(scheduledNanos, receivedNanos);
        }

        private boolean overlapsQuorumLoss(long receivedNanos) {
            return faults.possibleQuorumLosses().overlapsSpan(jurisdictionMask, scheduledNanos, receivedNanos);
        }

        private RequestStatistics getStatistics(long receivedNanos) {
            return recorder.getStatistics(receivedNanos, stream, homeRegion);
        }

        private void addResult(@Nullable Violation violation) {
            context.violations().addResult(customer.getIndex(), violation);
        }
    }
}
