package io.domicile.core.request;

import io.domicile.core.command.Evaluation;
import io.domicile.core.customer.Failures;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.LargePartLimiter;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counters;
import io.domicile.core.state.ChangeSizes;
import io.domicile.core.transaction.PartExecutor;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionPart;
import io.domicile.storage.LogPriority;
import io.domicile.storage.RecordStore;

/** Evaluates the prepare or the decide of a transaction across customers. */
final class PartEvaluator extends WriteEvaluator {
    private static final Response NO_LOG_SPACE = Failures.createUnavailable(
                    "too few replicas have free disk space for a large part")
            .build();
    private static final Response DRAINING = Failures.create(
                    FailureCode.FAILURE_CODE_MOVING, "the customer is about to be moved or erased")
            .build();

    private final RecordStore store;
    private final TransactionEvaluator operations;
    private final PartExecutor parts;
    private final LargePartLimiter largeParts;

    PartEvaluator(
            Counters counters,
            RecordStore store,
            WriteLimits limits,
            ResultStore results,
            TransactionEvaluator operations,
            PartExecutor parts,
            LargePartLimiter largeParts) {
        super(counters, limits, results);
        this.store = store;
        this.operations = operations;
        this.parts = parts;
        this.largeParts = largeParts;
    }

    @Override
    Evaluation evaluateNewWrite(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        TransactionPart part = request.getPart();
        if (!part.hasFailure() && customer.isDrainingTransactions()) {
            return shedRequest(DRAINING, evaluation.addResidence(customer.getPlacement()));
        } else if (PartExecutor.mustWait(customer, part)) {
            return evaluation.retry();
        }
        Failure failure = results.checkPartOrder(customer, request);
        Response.Builder replay = failure == null ? results.findMarkerAnswer(customer, request) : null;
        if (replay != null) {
            return replyAfterCommit(customer, evaluation.addResponse(replay));
        }
        failure = failure != null ? failure : parts.findFailure(customer, part);
        if (failure != null) {
            return reportFailure(customer, request, failure, evaluation);
        }
        try {
            return evaluateOperations(customer, request, evaluation);
        } finally {
            operations.clear();
            parts.getMutationWriter().clear();
        }
    }

    @Override
    void tryRecordReads(RequestView request) {
        TransactionEvaluator.tryReads(store, request);
    }

    private Evaluation evaluateOperations(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        long version = header.getVersion() + (request.hasMutation() ? 1 : 0);
        Failure failure =
                operations.evaluate(customer, request, customer::readLatestRecord, version, evaluation.getResponse());
        if (failure != null) {
            return reportFailure(customer, request, failure, evaluation);
        } else if (exceedsResultMemory(evaluation)) {
            return shedResult(evaluation);
        }
        long partBytes = estimatePartBytes(request, evaluation.getResponse());
        if (partBytes > ChangeSizes.MAX_SMALL_PART_BYTES) {
            if (!customer.admitsChange(LogPriority.LARGE_PART)) {
                return shedRequest(NO_LOG_SPACE, evaluation.discardResponse().addResidence(customer.getPlacement()));
            } else if (!largeParts.tryAdmitPart(customer, partBytes)) {
                return evaluation.retry();
            }
            evaluation.setLargePartBytes(partBytes);
        }
        header.setFirstDeadlineMillis(operations.getFirstDeadlineMillis());
        parts.updateHeader(customer, request.getPart(), version, header);
        encodePart(customer, request, evaluation);
        return replyAfterCommit(customer, evaluation);
    }

    /** Returns the size of the evaluated mutations, and of the result if the part stores it. */
    private long estimatePartBytes(RequestView request, ProtoWriter response) {
        long byteCount = ResultStore.usesKey(request) ? response.getLength() : 0;
        for (int index = 0; index < operations.getMutationCount(); index++) {
            RecordView mutation = operations.getMutation(index);
            byteCount += mutation.getKey().getLength() + mutation.getValue().getLength();
        }
        return byteCount;
    }

    private void encodePart(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        TransactionPart part = request.getPart();
        ProtoWriter response = evaluation.getResponse();
        operations.writeMutations(parts.getMutationWriter());
        results.addPartResults(request, response.getSlice(), header, parts.getMutationWriter());
        if (part.hasPrepare()) {
            parts.reserveLogSpace(customer, header);
        } else if (part.hasDecide()) {
            evaluation.markCommitTimed();
            evaluation.setReadDeadline(Deadlines.selectEarlier(
                    operations.getReadDeadlineMillis(), part.getDecide().getReadDeadlineMillis()));
        }
        response.writeFixed64(Response.PART_TIME_FIELD_NUMBER, header.getCommitTime());
        response.writeFixed64(Response.BALLOT_FIELD_NUMBER, PartExecutor.getBallot(header));
        response.writeVarint(Response.READ_DEADLINE_MILLIS_FIELD_NUMBER, operations.getReadDeadlineMillis());
        response.writeBool(Response.NEEDS_LINKS_FIELD_NUMBER, parts.needsLinks(part));
        beginChange(customer, request, null, evaluation);
        parts.finishChange(evaluation.getChange(), header, part, request.hasMutation());
    }
}
