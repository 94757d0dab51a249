package io.domicile.core.request;

import io.domicile.core.command.Evaluation;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Failure;
import io.domicile.storage.RecordStore;

/** Evaluates a transaction that changes the records of one customer. */
final class RecordWriteEvaluator extends WriteEvaluator {
    private final LocalShard localShard;
    private final RecordStore store;
    private final TransactionEvaluator operations;

    RecordWriteEvaluator(
            LocalShard localShard,
            Counters counters,
            RecordStore store,
            WriteLimits limits,
            ResultStore results,
            TransactionEvaluator operations) {
        super(counters, limits, results);
        this.localShard = localShard;
        this.store = store;
        this.operations = operations;
    }

    @Override
    Evaluation evaluateNewWrite(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        try {
            return evaluateTransaction(customer, request, evaluation);
        } finally {
            operations.clear();
        }
    }

    @Override
    void tryRecordReads(RequestView request) {
        TransactionEvaluator.tryReads(store, request);
        ImportRuns.findFailure(
                (key, target) -> store.readRecord(request.getDigestHigh(), request.getDigestLow(), key, target),
                request);
    }

    private Evaluation evaluateTransaction(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        header.setVersion(header.getVersion() + 1);
        Failure failure = ImportRuns.findFailure(customer::readLatestRecord, request);
        failure = failure != null
                ? failure
                : operations.evaluate(
                        customer, request, customer::readLatestRecord, header.getVersion(), evaluation.getResponse());
        if (failure != null) {
            return reportFailure(customer, request, failure, evaluation);
        } else if (exceedsResultMemory(evaluation)) {
            return shedResult(evaluation);
        }
        header.setFirstDeadlineMillis(operations.getFirstDeadlineMillis());
        beginChange(customer, request, null, evaluation);
        operations.writeMutations(evaluation.getChange());
        if (localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
            ImportRuns.writeRecords(request, header, evaluation.getChange());
        }
        return replyAfterCommit(customer, evaluation.setReadDeadline(operations.getReadDeadlineMillis()));
    }
}
