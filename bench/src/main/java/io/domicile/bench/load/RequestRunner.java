package io.domicile.bench.load;

import io.domicile.bench.check.CheckedRequest;
import io.domicile.bench.check.Customer;
import io.domicile.bench.check.Residence;
import io.domicile.bench.check.Violation;
import io.domicile.bench.report.RequestStatistics;
import io.domicile.bench.report.WindowRecorder;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.RequestTrace;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs one worker's requests as an application would: it retries, follows hints, and records each outcome. */
final class RequestRunner {
    /** A request that has no final answer this long after its scheduled time is a miss. */
    static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int MAX_BACKOFF_DOUBLINGS = 4;

    /** The longest chain of hints outside a cutover: a third jurisdiction, the issuer, and a former residence. */
    private static final int MAX_IMMEDIATE_HOPS = 3;

    private final RunContext context;
    private final RegionMap regions;
    private final TaskQueue tasks;
    private final WindowRecorder recorder;
    private final int maxOutstandingPerJurisdiction;
    private final int[] outstandingCounts;
    private int totalOutstandingCount;

    RequestRunner(RunContext context, TaskQueue tasks, WindowRecorder recorder, int maxOutstandingPerJurisdiction) {
        this.context = context;
        this.tasks = tasks;
        this.recorder = recorder;
        this.maxOutstandingPerJurisdiction = maxOutstandingPerJurisdiction;
        regions = context.regions();
        outstandingCounts = new int[regions.getJurisdictionNames().size()];
    }

    int getOutstandingCount() {
        return totalOutstandingCount;
    }

    /** The limit is per jurisdiction, so that an outage in one does not drop the requests of another. */
    boolean hasCapacity(Customer customer) {
        return outstandingCounts[customer.getResidence().getJurisdiction()] < maxOutstandingPerJurisdiction;
    }

    /** Records a request that was due but is not sent, as a miss. */
    void dropRequest(Customer customer, int stream, boolean isWrite, long nowNanos) {
        recorder.getStatistics(nowNanos, stream, getHomeRegion(customer)).recordDrop(isWrite, REQUEST_TIMEOUT_NANOS);
    }

    /** Starts a request from {@code entryRegion}. {@code onFinished} receives its latency in nanoseconds. */
    <T> void startRequest(
            CheckedRequest<T> request,
            Customer customer,
            int stream,
            int entryRegion,
            long scheduledNanos,
            LongConsumer onFinished) {
        Execution<T> execution = new Execution<>(request, customer, stream, entryRegion, scheduledNanos, onFinished);
        outstandingCounts[RegionMap.getJurisdiction(execution.homeRegion)]++;
        totalOutstandingCount++;
        execution.sendAttempt();
    }

    static int getHomeRegion(Customer customer) {
        return RegionMap.getRegion(
                customer.getResidence().getJurisdiction(),
                customer.getResidence().getHome());
    }

    private final class Execution<T> implements TaskQueue.ResponseHandler<T> {
        private final CheckedRequest<T> request;
        private final Customer customer;
        private final Residence residence;
        private final int stream;
        private final int homeRegion;
        private final long scheduledNanos;
        private final LongConsumer onFinished;
        private final int changeStamp;
        private int clientRegion;
        private long servingMask;
        private long floorNanos;
        private int retryCount;
        private int hopCount;

        Execution(
                CheckedRequest<T> request,
                Customer customer,
                int stream,
                int entryRegion,
                long scheduledNanos,
                LongConsumer onFinished) {
            this.request = request;
            this.customer = customer;
            this.stream = stream;
            this.scheduledNanos = scheduledNanos;
            this.onFinished = onFinished;
            residence = customer.getResidence();
            homeRegion = getHomeRegion(customer);
            changeStamp = residence.getChangeStamp();
            clientRegion = entryRegion;
        }

        void sendAttempt() {
            clientRegion = regions.findLiveRegion(clientRegion);
            servingMask = residence.getServingMask();
            tasks.awaitResponse(request.sendAttempt(context.clients().getAppClient(clientRegion)), this);
        }

        @Override
        public void handleResult(T result, long receivedNanos) {
            addResult(request.checkResult(result));
            int jurisdiction = regions.getJurisdictionNames().indexOf(request.getJurisdiction(result));
            finishServed(jurisdiction, request.getTrace(result), receivedNanos);
        }

        @Override
        public void handleError(DomicileException error, long receivedNanos) {
            ErrorCode code = error.getCode();
            if (code == ErrorCode.CONDITION_FAILED) {
                addResult(request.checkFailedCondition(error.getOperationIndex().orElse(-1)));
                finishServed(RegionMap.getJurisdiction(clientRegion), error.getTrace(), receivedNanos);
                return;
            }
            if (code == ErrorCode.OUTCOME_UNKNOWN) {
                request.noteUnknownOutcome();
            } else if (code == ErrorCode.WRONG_JURISDICTION) {
                followHint(error);
            } else if (code == ErrorCode.UNAVAILABLE
                    && (hopCount > 0 || error.getHintJurisdiction().isPresent())) {
                leaveUnavailableJurisdiction(error);
            } else if (!code.isRetryable()) {
                addResult(new Violation(Violation.Kind.UNEXPECTED_ERROR, String.valueOf(error.getMessage())));
                finishMissed(receivedNanos);
                return;
            }
            if (receivedNanos - scheduledNanos >= REQUEST_TIMEOUT_NANOS) {
                finishMissed(receivedNanos);
            } else if (code == ErrorCode.WRONG_JURISDICTION && hopCount++ < MAX_IMMEDIATE_HOPS) {
                sendAttempt();
            } else {
                recorder.countRetry(receivedNanos, code.getCodeName());
                long backoffNanos = FIRST_BACKOFF_NANOS << Math.min(retryCount++, MAX_BACKOFF_DOUBLINGS);
                tasks.scheduleTask(
                        ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos), this::sendAttempt);
            }
        }

        /** The hop between two application tiers is not emulated, so it adds to neither the latency nor the floor. */
        private void followHint(DomicileException error) {
            addResult(residence.checkRefused(servingMask, RegionMap.getJurisdiction(clientRegion)));
            floorNanos += regions.computeFloorNanos(clientRegion, error.getTrace(), false);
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

        private void finishServed(int jurisdiction, RequestTrace trace, long receivedNanos) {
            addResult(residence.checkServed(servingMask, jurisdiction));
            long latencyNanos = receivedNanos - scheduledNanos;
            floorNanos += regions.computeFloorNanos(clientRegion, trace, request.isWrite());
            RequestStatistics statistics = recorder.getStatistics(receivedNanos, stream, homeRegion);
            boolean isExempt = residence.hasChangedSince(changeStamp)
                    || regions.overlapsLoss(jurisdiction, scheduledNanos, receivedNanos);
            statistics.recordAnswer(request.isWrite(), latencyNanos, recorder.isMeasured(receivedNanos));
            if (!isExempt) {
                statistics.recordExcess(request.isWrite(), latencyNanos - floorNanos);
            }
            finishRequest(statistics, latencyNanos);
        }

        private void finishMissed(long receivedNanos) {
            addResult(request.reject());
            RequestStatistics statistics = recorder.getStatistics(receivedNanos, stream, homeRegion);
            statistics.recordMiss(request.isWrite(), REQUEST_TIMEOUT_NANOS);
            finishRequest(statistics, receivedNanos - scheduledNanos);
        }

        private void finishRequest(RequestStatistics statistics, long latencyNanos) {
            if (request.isWrite()) {
                statistics.recordWriteWait(residence.hasMovedSince(changeStamp), latencyNanos);
            }
            outstandingCounts[RegionMap.getJurisdiction(homeRegion)]--;
            totalOutstandingCount--;
            onFinished.accept(latencyNanos);
        }

        private void addResult(@Nullable Violation violation) {
            context.violations().addResult(customer.getIndex(), violation);
        }
    }
}
