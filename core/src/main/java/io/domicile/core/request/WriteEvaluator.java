package io.domicile.core.request;

import io.domicile.core.command.CommandEvaluator;
import io.domicile.core.command.Evaluation;
import io.domicile.core.customer.Failures;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Floors;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/**
 * The steps that all commands with a stored result share: the shard's limits, the replay of an earlier attempt, and the
 * storage of a failure. A write sees applied plus pending state, so writes to one record pipeline. Its response waits
 * until everything that it saw or wrote is committed.
 */
abstract class WriteEvaluator implements CommandEvaluator {
    private static final Response STALLED_PROPOSAL = Failures.create(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                    "the commit of an earlier attempt waits for a stalled disk")
            .build();
    private static final Failure VERSIONS_EXHAUSTED = Failures.create(
                    FailureCode.FAILURE_CODE_TOO_LARGE,
                    "the customer has used all versions of its range; copy its records to a new customer")
            .getFailure();

    final ResultStore results;

    /** The header of the change that is being evaluated. It starts as a copy of {@link OwnedCustomer#getNextHeader}. */
    final HeaderView header = new HeaderView();

    private final Counters counters;
    private final WriteLimits limits;

    WriteEvaluator(Counters counters, WriteLimits limits, ResultStore results) {
        this.counters = counters;
        this.limits = limits;
        this.results = results;
    }

    @Override
    public final Evaluation evaluate(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        try {
            Response.Builder refusal = limits.checkCapacity(customer, request, evaluation);
            if (refusal != null) {
                return shedRequest(refusal.build(), evaluation);
            } else if (limits.readsLargeValue(request)) {
                return shedRequest(WriteLimits.NO_RESULT_MEMORY, evaluation);
            }
            return evaluateAdmittedWrite(customer, request, evaluation);
        } finally {
            results.clear();
        }
    }

    @Override
    public final void tryReads(RequestView request) {
        tryRecordReads(request);
        results.tryReads(request);
    }

    /** Returns a retryable refusal that precedes even a stored result, or null. */
    Response.@Nullable Builder checkPreconditions(OwnedCustomer customer, RequestView request) {
        return null;
    }

    /** Evaluates a request that has no stored result. It may edit {@link #header}. */
    abstract Evaluation evaluateNewWrite(OwnedCustomer customer, RequestView request, Evaluation evaluation);

    /** Makes the reads of {@link #evaluateNewWrite} as a trial. */
    abstract void tryRecordReads(RequestView request);

    final Evaluation shedRequest(Response refusal, Evaluation evaluation) {
        counters.count(Counter.REQUESTS_SHED);
        return evaluation.refuse(refusal);
    }

    /** Returns whether the shard has no memory to retain the response. The caller then returns {@link #shedResult}. */
    final boolean exceedsResultMemory(Evaluation evaluation) {
        return !limits.admitsResult(evaluation.getResponse());
    }

    final Evaluation shedResult(Evaluation evaluation) {
        return shedRequest(WriteLimits.NO_RESULT_MEMORY, evaluation.discardResponse());
    }

    /** Makes {@code failure} definite: it stores it if another attempt may follow, and otherwise needs a quorum's confirmation. */
    final Evaluation reportFailure(
            OwnedCustomer customer, RequestView request, Failure failure, Evaluation evaluation) {
        ProtoWriter response = evaluation.getResponse();
        if (request.getCommandCase() == Request.CommandCase.CREATE_CUSTOMER && !customer.hasHeader()) {
            // Every attempt is refused for the same id, and a stored failure would mark that id as used.
            response.writeMessage(
                    Response.FAILURE_FIELD_NUMBER,
                    failure.toBuilder().setFenced(true).build());
            return replyAfterCommit(customer, evaluation);
        }
        if (ResultStore.isStoredUnderKey(request, failure)) {
            counters.count(Counter.FAILED_CONDITIONS_STORED);
        } else if (request.getAfterUnknownOutcome() && !WriteLimits.isLookup(request)) {
            // An earlier attempt may still arrive. Recording the failure makes it definite.
            counters.count(Counter.FAILURES_FENCED);
        } else if (customer.tryConfirmByQuorum()) {
            response.writeMessage(Response.FAILURE_FIELD_NUMBER, failure);
            return replyAfterCommit(customer, evaluation);
        } else {
            return evaluation.retry();
        }
        response.writeMessage(
                Response.FAILURE_FIELD_NUMBER,
                failure.toBuilder().setFenced(true).build());
        header.copyFrom(customer.getNextHeader());
        beginChange(customer, request, failure, evaluation);
        results.addFailureMarker(request, failure, header, evaluation.getChange());
        return replyAfterCommit(customer, evaluation);
    }

    /** Starts the change with {@link #header}, and with the present response as its stored result. Further mutations may follow. */
    final void beginChange(
            OwnedCustomer customer, RequestView request, @Nullable Failure failure, Evaluation evaluation) {
        RecordView result =
                results.encodeResult(request, evaluation.getResponse().getSlice(), failure, header);
        customer.beginChange(evaluation.getChange(), header);
        result.writeTo(evaluation.getChange(), Change.MUTATIONS_FIELD_NUMBER);
    }

    static Evaluation replyAfterCommit(OwnedCustomer customer, Evaluation evaluation) {
        return addLeaderState(customer, customer.getPlacement(), evaluation).replyAfterCommit();
    }

    /** Adds the fields of a response that a stored result does not have. */
    static Evaluation addLeaderState(OwnedCustomer customer, Placement placement, Evaluation evaluation) {
        evaluation
                .addResidence(placement)
                .getResponse()
                .writeFixed64(Response.CLOCK_READING_FIELD_NUMBER, customer.getClockReading());
        return evaluation;
    }

    private Evaluation evaluateAdmittedWrite(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        Response.Builder refusal = checkPreconditions(customer, request);
        Response.Builder answer = refusal == null ? results.findAnswer(customer, request) : null;
        if (answer != null) {
            return repeatAnswer(customer, request, answer.build(), evaluation);
        }
        refusal = refusal != null ? refusal : results.checkNewRequest(customer, request);
        if (refusal != null) {
            return addLeaderState(customer, customer.getPlacement(), evaluation).reply(refusal);
        }
        header.copyFrom(customer.getNextHeader());
        if (Floors.isVersionRangeExhausted(header.getVersion())
                && (request.hasTransaction() || request.hasRestoreRecords())) {
            return reportFailure(customer, request, VERSIONS_EXHAUSTED, evaluation);
        }
        return evaluateNewWrite(customer, request, evaluation);
    }

    private Evaluation repeatAnswer(
            OwnedCustomer customer, RequestView request, Response answer, Evaluation evaluation) {
        if (answer.getFailure().getCode() == FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH) {
            return reportFailure(customer, request, answer.getFailure(), evaluation);
        } else if (!customer.wasLastReadPending()) {
            // The result is committed, so no pending write can change it.
            return addLeaderState(customer, customer.getPlacement(), evaluation.addResponse(answer))
                    .reply();
        } else if (customer.getLeader().isBlockedByStall()) {
            // Each repeat would be retained until the stall ends.
            return shedRequest(STALLED_PROPOSAL, evaluation.addResidence(customer.getPlacement()));
        }
        evaluation.addResponse(answer);
        return exceedsResultMemory(evaluation) ? shedResult(evaluation) : replyAfterCommit(customer, evaluation);
    }
}
