package io.domicile.core.request;

import io.domicile.core.command.Blocker;
import io.domicile.core.command.ChangeProposer;
import io.domicile.core.command.CommandAdmission;
import io.domicile.core.command.CommandSpec;
import io.domicile.core.command.Evaluation;
import io.domicile.core.command.ResponseWriter;
import io.domicile.core.customer.ExpiredRecordException;
import io.domicile.core.customer.Failures;
import io.domicile.core.expiry.RecordExpirer;
import io.domicile.core.host.Responder;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.UndecidedClockException;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.RecordStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a request at the customer's accepting home, in three steps: admission, evaluation and proposal. */
public final class CommandDispatcher {
    private static final Response SEARCH_PENDING = Failures.createUnavailable(
                    "'region recover' has not finished its search for partial transactions; if it was"
                            + " interrupted, an operator must repeat it")
            .build();

    private final LocalClock clock;
    private final Counters counters;
    private final RecordStore store;
    private final Incarnations incarnations;
    private final CommandEvaluators evaluators;
    private final ResponseWriter responses;
    private final ChangeProposer proposer;
    private final HomeAdvisor homeAdvisor;
    private final RecordExpirer expirer;

    public CommandDispatcher(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            RecordStore store,
            Incarnations incarnations,
            CommandEvaluators evaluators,
            ResponseWriter responses) {
        this.clock = clock;
        this.counters = counters;
        this.store = store;
        this.incarnations = incarnations;
        this.evaluators = evaluators;
        this.responses = responses;
        proposer = new ChangeProposer(clock, responses, evaluators.getLargeParts());
        homeAdvisor = new HomeAdvisor(localShard, settings, clock, counters, evaluators.getPlacements());
        expirer = new RecordExpirer(store, counters);
    }

    Response.@Nullable Builder checkClientStep(OwnedCustomer customer, TransactionControl control) {
        return evaluators.getControls().checkClientStep(customer, control);
    }

    void prefetchBatch(List<RequestView> batch) {
        homeAdvisor.prefetchStreaks(batch);
        store.prefetchRequests(batch);
    }

    void tick(boolean isFailingBack) {
        evaluators.getReads().trimExportSessions();
        homeAdvisor.setFailingBack(isFailingBack);
    }

    /** Returns the size of the records that all requests have read. */
    long getReadByteCount() {
        return evaluators.getReadByteCount();
    }

    long getLargeBlockByteCount() {
        return store.getLargeBlockByteCount();
    }

    /** Answers a probe for a resident customer. */
    void confirmResidence(Placement placement, RequestView request, Responder responder) {
        evaluators.getReads().writePlacement(placement, request, responses.beginResponse());
        responses.markResidence(placement);
        responses.sendResponse(responder, request.getCallId());
    }

    /** Makes the reads that {@link #execute} will probably make, and ignores their results. */
    void tryReads(RequestView request) {
        if (awaitsDeletion(request)) {
            return;
        }
        evaluators.getEvaluator(CommandSpec.classifyRequest(request)).tryReads(request);
        if (request.isAwaitingExpiry() && request.getScan().isExport()) {
            expirer.tryFirstReads(new Digest(request.getDigestHigh(), request.getDigestLow()), clock.getWallMillis());
        }
    }

    /** Answers {@code request}, now or later, or returns false if it must wait for the customer's next change. */
    boolean execute(OwnedCustomer customer, RequestView request, Responder responder) {
        if (awaitsDeletion(request)) {
            return false;
        }
        try {
            return request.computeReadLimit() > 0
                    ? executeWithReadLimit(customer, request, responder)
                    : executeCommand(customer, request, responder);
        } catch (ExpiredRecordException e) {
            boolean hasFullBatch = e.getKeys().size() >= RecordExpirer.MAX_BATCH_SIZE;
            if (e.getKeys().isEmpty()) {
                hasFullBatch = expirer.deleteFirstRecords(customer, ReadEvaluator.getMaxBatchCount(request));
            } else {
                expirer.deleteRecords(customer, e.getKeys());
            }
            if (!customer.getMedianClock().isDecided() && !customer.hasProposals()) {
                return refuseForClocks(request, responder);
            }
            if (request.hasScan() && hasFullBatch) {
                request.markAwaitingExpiry();
                expirer.trackDeletion(customer);
            }
            return false;
        } catch (UndecidedClockException _) {
            return refuseForClocks(request, responder);
        }
    }

    /** Each change wakes all scans and exports of the customer. Once one has found a whole batch expired, the others need not repeat its reads. */
    private boolean awaitsDeletion(RequestView request) {
        return request.isAwaitingExpiry()
                && expirer.hasTrackedDeletion(new Digest(request.getDigestHigh(), request.getDigestLow()));
    }

    private boolean refuseForClocks(RequestView request, Responder responder) {
        counters.count(Counter.OPERATIONS_REFUSED);
        responses.sendResponse(
                responder,
                request.getCallId(),
                Failures.createUnavailable(
                        "the request depends on a deadline, but one region is unreachable and the wall clocks of the"
                                + " other two disagree"));
        return true;
    }

    private boolean executeWithReadLimit(OwnedCustomer customer, RequestView request, Responder responder) {
        store.setReadLimit(request.computeReadLimit());
        try {
            return executeCommand(customer, request, responder);
        } catch (ReadLimitException _) {
            // A request reads before it proposes or answers, so it has had no effect.
            if (request.isWrite() && !customer.tryConfirmByQuorum()) {
                return false;
            }
            counters.count(Counter.READ_LIMITS_EXCEEDED);
            responses.sendResponse(
                    responder,
                    request.getCallId(),
                    Failures.create(
                            FailureCode.FAILURE_CODE_TOO_LARGE,
                            "the request would read more than its limit of " + request.computeReadLimit() + " bytes"));
            return true;
        } finally {
            store.setReadLimit(0);
        }
    }

    private boolean executeCommand(OwnedCustomer customer, RequestView request, Responder responder) {
        CommandSpec spec = CommandSpec.classifyRequest(request);
        Blocker blocker = CommandAdmission.findBlocker(spec, request, customer, incarnations.isSearchPending());
        Change.Builder rehome = blocker == null && spec.isBlockedBy(Blocker.ABSENT)
                ? homeAdvisor.followTraffic(customer, request)
                : null;
        boolean isAdmitted = blocker == null && rehome == null;
        boolean isTimed = isAdmitted && request.isWrite();
        long startNanos = isTimed ? clock.getNowNanos() : 0;
        Evaluation evaluation = proposer.beginEvaluation();
        try {
            if (rehome != null) {
                // The request waits for the change, and is then redirected.
                evaluation.setChange(rehome).retry();
            } else if (blocker != null) {
                evaluateBlockedCommand(blocker, customer, request, evaluation);
            } else {
                evaluators.getEvaluator(spec).evaluate(customer, request, evaluation);
            }
            if (!proposer.performEvaluation(customer, evaluation, responder, request.getCallId())) {
                return false;
            }
            if (evaluation.getOutcome() == Evaluation.Outcome.REFUSAL) {
                counters.count(Counter.OPERATIONS_REFUSED, request.isDataOperation() ? 1 : 0);
            } else if (isAdmitted && request.isDataOperation()) {
                counters.count(Counter.OPERATIONS_SERVED);
            }
        } finally {
            evaluation.clear();
        }
        if (isTimed) {
            counters.count(Counter.WRITES_EXECUTED);
            counters.count(Counter.WRITE_EXECUTION_NANOS, clock.getNowNanos() - startNanos);
        }
        return true;
    }

    private Evaluation evaluateBlockedCommand(
            Blocker blocker, OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        return switch (blocker) {
            case SEARCH_PENDING, ROLLBACK_NOT_SEARCHED -> evaluation.refuse(SEARCH_PENDING);
            case UNUSED_ID, LOST, ABSENT -> evaluators.getAbsences().evaluate(customer, request, evaluation);
            case QUARANTINED ->
                evaluation.refuse(
                        Refusals.describeQuarantine(customer.getPlacement()).build());
            case ROLLED_BACK -> acceptRollback(customer, evaluation);
            case PREPARED,
                    REPAIR_PENDING,
                    ROLLED_BACK_AND_LOCKED,
                    LOCKED_FOR_READS,
                    OVERDUE_WRITE,
                    LOCKED_FOR_WRITES,
                    OPEN_TRANSACTIONS,
                    FROZEN,
                    VERSION_LIMIT -> evaluation.retry();
        };
    }

    /**
     * Separates the writes that were evaluated on the lost state from those that follow. The request waits for it. An intent
     * is such a write, so it was resolved first: its commit sets {@code has_gap}.
     */
    private static Evaluation acceptRollback(OwnedCustomer customer, Evaluation evaluation) {
        if (customer.getLeader().isServing()) {
            Placement placement = customer.getPlacement();
            Change.Builder change = customer.createChange().setAcceptedSequence(placement.getIntactSequence());
            change.getHeaderBuilder().setPlacement(placement.toBuilder().clearIntactSequence());
            evaluation.setChange(change);
        }
        return evaluation.retry();
    }
}
