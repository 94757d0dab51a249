package io.domicile.core.request;

import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.OperationView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Request;
import io.domicile.storage.RecordStore;

/** Reads the records that a request will need, so that the store can tell which of them it must load first. */
final class TrialReads {
    private TrialReads() {}

    static void readRecords(RecordStore store, RequestView view) {
        RecordView record = new RecordView();
        HeaderView header = new HeaderView();
        boolean hasTimers = view.hasMutation()
                && store.readHeader(view.getDigestHigh(), view.getDigestLow(), header)
                && header.getFirstDeadlineMillis() != 0;
        for (int index = 0; index < view.getOperationCount(); index++) {
            OperationView operation = view.getOperation(index);
            if (operation.needsRecord() || hasTimers) {
                store.readRecord(
                        view.getDigestHigh(),
                        view.getDigestLow(),
                        operation.getKey(),
                        record.setNeedsValue(operation.needsValue()));
            }
        }
        ImportRuns.findFailure(
                (key, target) -> store.readRecord(view.getDigestHigh(), view.getDigestLow(), key, target), view);
        if (view.getCommandCase() == Request.CommandCase.START_MOVE) {
            store.getRecord(Requests.getDigest(view.toMessage()), SystemKeys.CREATION);
        }
    }
}
